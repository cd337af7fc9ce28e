#include "cql/execution/page_builder.h"

#include <ranges>

#include <fmt/ranges.h>

#include "model/key_encoding.h"
#include "model/reconcile.h"
#include "tests/cql/schema_fixture.h"

namespace tabletdb::cql {
namespace {

constexpr int null_value = -1;
using ResultRow = std::vector<int>;

// A row of t, or the row that stands for a partition with only a static cell.
struct ModelRow {
  int p = null_value;
  int c = null_value;
  int d = null_value;
  int s = null_value;
  int v = null_value;
};
using ModelRows = std::vector<ModelRow>;

enum class Selection : std::uint8_t { columns, distinct, aggregates };

struct ModelQuery {
  std::string where;
  std::string suffix;
  ModelRows rows;  // Those that the restrictions select, in the order of the read.
  bool is_scan = false;
  bool is_sorted = false;  // Across partitions, by c.
  bool is_reversed = false;
};

class Paging : public SchemaFixture {
 protected:
  Random yield_random{2};

  int draw_number(int bound) { return static_cast<int>(random() % bound); }
  bool draw_one_in(int bound) { return draw_number(bound) == 0; }

  void write_statement(const std::string& text) {
    WriteSet writes;
    add_mutations(text, writes);
    for (const auto& mutation : writes.get_mutations()) {
      const Partition& partition = mutation.partition;
      merge_partition(stored.try_emplace(partition.key, partition.key).first->second, partition);
    }
  }

  // Returns a relation on the clustering columns, and removes the rows for which it is `removed_outcome`.
  std::string generate_slice(ModelRows& rows, bool is_lower_bound, bool removed_outcome) {
    const bool is_inclusive = draw_one_in(2);
    const bool has_two_columns = !draw_one_in(3);
    const std::pair bound(draw_number(4), has_two_columns ? draw_number(4) : 0);
    std::erase_if(rows, [&](const ModelRow& row) {
      const std::pair key(row.c, has_two_columns ? row.d : 0);
      return (key == bound ? is_inclusive : (key > bound) == is_lower_bound) == removed_outcome;
    });
    const std::string comparison = fmt::format("{}{}", is_lower_bound ? '>' : '<', is_inclusive ? "=" : "");
    return has_two_columns ? fmt::format(" AND (c, d) {} ({}, {})", comparison, bound.first, bound.second)
                           : fmt::format(" AND c {} {}", comparison, bound.first);
  }

  // In the clustering order. Can have only a static cell, only dead rows, or both.
  ModelRows generate_partition(int key) {
    const int static_value = draw_one_in(2) ? draw_number(3) : null_value;
    if (static_value != null_value) {
      write_statement(fmt::format("UPDATE t SET s = {} WHERE p = {}", static_value, key));
    }
    ModelRows rows;
    const int live_percent = draw_number(3) * 40;
    for (int index = draw_number(18); index < 16; ++index) {
      const int c = is_c_descending ? 3 - (index / 4) : index / 4;
      const int d = is_d_descending ? 3 - (index % 4) : index % 4;
      const std::string where = fmt::format("WHERE p = {} AND (c, d) = ({}, {})", key, c, d);
      if (draw_number(100) < live_percent) {
        rows.push_back({key, c, d, static_value, draw_number(3)});
        write_statement(fmt::format("UPDATE t SET v = {} {}", rows.back().v, where));
      } else {
        write_statement("DELETE FROM t " + where);
      }
    }
    if (draw_one_in(3)) {
      write_statement(
          fmt::format("DELETE FROM t WHERE p = {}{}", key, generate_slice(rows, draw_one_in(2), true)));
    }
    if (rows.empty() && static_value != null_value) {
      rows.push_back({.p = key, .s = static_value});
    }
    return rows;
  }

  void generate_data() {
    is_c_descending = draw_one_in(2);
    is_d_descending = draw_one_in(2);
    table_id =
        create_table(fmt::format("CREATE TABLE t (p int, c int, d int, s int STATIC, v int, PRIMARY KEY "
                                 "(p, c, d)) WITH CLUSTERING ORDER BY (c {}, d {})",
                                 is_c_descending ? "DESC" : "ASC", is_d_descending ? "DESC" : "ASC"))
            .id;
    stored.clear();
    model.clear();
    for (int key = 0; key < 8; ++key) {
      std::ranges::copy(generate_partition(key), std::back_inserter(model));
    }
  }

  ModelQuery generate_partition_restriction(bool is_distinct) {
    ModelQuery query{.rows = model, .is_scan = draw_one_in(2)};
    if (query.is_scan) {
      query.where = "token(p) <= 9223372036854775807";
      std::ranges::stable_sort(query.rows, {},
                               [](const ModelRow& row) { return compute_token(serialize_integer(row.p)); });
      return query;
    }
    const int first = draw_number(8);
    const int last = first + (2 * draw_number(2));
    query.where = first == last ? fmt::format("p = {}", first)
                                : fmt::format("p IN ({}, {}, {})", last, first, first + 1);
    std::erase_if(query.rows, [&](const ModelRow& row) { return row.p < first || row.p > last; });
    if (!is_distinct && draw_one_in(2)) {
      query.is_sorted = first != last;
      query.is_reversed = draw_one_in(2);
      query.suffix = query.is_reversed == is_c_descending ? " ORDER BY c ASC" : " ORDER BY c DESC";
    }
    if (query.is_reversed) {
      std::ranges::reverse(query.rows);
      std::ranges::stable_sort(query.rows, {}, &ModelRow::p);
    }
    return query;
  }

  void restrict_column(ModelQuery& query, std::string_view name, int ModelRow::* column) {
    const int value = draw_number(3);
    query.where += fmt::format(" AND {} = {}", name, value);
    std::erase_if(query.rows, [&](const ModelRow& row) { return row.*column != value; });
  }

  void restrict_rows(ModelQuery& query) {
    const int kind = draw_number(8);
    if (kind == 0 || kind == 1) {
      query.where += generate_slice(query.rows, true, false);
    }
    if (kind == 1 || kind == 2) {
      query.where += generate_slice(query.rows, false, false);
    }
    if (kind == 3) {
      const std::array keys{std::pair(draw_number(4), draw_number(4)),
                            std::pair(draw_number(4), draw_number(4))};
      query.where += fmt::format(" AND (c, d) IN ({})", fmt::join(keys, ", "));
      std::erase_if(query.rows, [&](const ModelRow& row) {
        return !std::ranges::contains(keys, std::pair(row.c, row.d));
      });
    }
    if (kind == 4) {
      restrict_column(query, "d", &ModelRow::d);
    }
    if (kind <= 4) {
      std::erase_if(query.rows, [](const ModelRow& row) { return row.c == null_value; });
    }
    if (draw_one_in(4)) {
      restrict_column(query, "v", &ModelRow::v);
    }
  }

  // `key_length` columns identify a group; with 0, all rows are one.
  static std::vector<ResultRow> compute_groups(const ModelRows& rows, std::size_t key_length,
                                               Selection selection) {
    std::vector<ResultRow> result;
    for (const ModelRow& row : rows) {
      const ResultRow first{row.p, row.c, row.d, row.s, row.v};
      if (result.empty() || !std::equal(first.data(), first.data() + key_length, result.back().begin())) {
        result.push_back(selection == Selection::aggregates ? ResultRow{row.p, row.c, row.d, 0, 0} : first);
      }
      if (selection == Selection::aggregates) {
        result.back()[3] += 1;
        result.back()[4] += std::max(row.v, 0);
      }
    }
    if (key_length == 0 && result.empty()) {
      result.push_back({null_value, null_value, null_value, 0, 0});
    }
    return result;
  }

  // Returns the text, and sets `expected`.
  std::string finish_query(const ModelQuery& query, Selection selection, std::vector<ResultRow>& expected) {
    constexpr std::array<std::string_view, 4> groupings{"", " GROUP BY p", " GROUP BY p, c",
                                                        " GROUP BY p, c, d"};
    const bool is_distinct = selection == Selection::distinct;
    const int grouping = draw_one_in(2) ? 0 : draw_number(is_distinct ? 2 : 4);
    const bool is_single_group = grouping == 0 && selection == Selection::aggregates;
    const int key_length = is_distinct ? 1 : (grouping == 0 && !is_single_group ? 3 : grouping);
    expected = compute_groups(query.rows, key_length, selection);
    std::string text =
        fmt::format("SELECT {} FROM t WHERE {}{}{}",
                    std::array{"p, c, d, s, v", "DISTINCT p, s", "p, c, d, count(*), sum(v)"}.at(
                        std::to_underlying(selection)),
                    query.where, groupings.at(grouping), query.suffix);
    if (!is_distinct && !is_single_group && draw_one_in(2)) {
      const int limit = 1 + draw_number(4);
      text += fmt::format(" PER PARTITION LIMIT {}", limit);
      std::map<int, int> counts;
      std::erase_if(expected, [&](const ResultRow& row) { return ++counts[row[0]] > limit; });
    }
    if (query.is_sorted) {
      std::ranges::stable_sort(expected, {}, [&](const ResultRow& row) {
        const int rank = row[1] != null_value && is_c_descending ? 3 - row[1] : row[1];
        return query.is_reversed ? -rank : rank;
      });
    }
    const std::size_t limit = 1 + draw_number(40);
    expected.resize(std::min(expected.size(), limit));
    for (ResultRow& row : expected) {
      row = is_distinct ? ResultRow{row[0], row[3]} : row;
    }
    return fmt::format("{} LIMIT {} ALLOW FILTERING", text, limit);
  }

  // The contract of Coordinator::read at its least convenient: it stops after any live or dead row.
  ReadResult read_stored(const ReadCommand& command) {
    if (draw_one_in(20)) {
      return {.refused_bytes = 200 * kibibyte};
    }
    ReadResult result;
    const auto is_unread = [&](const ReadPosition& position) {
      return !command.resume_after || is_before(*command.resume_after, position, command.is_reversed);
    };
    std::vector<ReadPosition> positions;
    for (auto [key, partition] : stored) {
      if (command.partition_key.value_or(key.bytes) != key.bytes || !is_unread({key.token, key.bytes})) {
        continue;
      }
      std::erase_if(partition.rows, [&](const Row& row) {
        const auto has_row = [&](const ClusteringRange& range) { return range.contains(row.clustering_key); };
        return std::ranges::none_of(command.clustering_ranges, has_row) ||
               !is_unread(get_position_after_row(key, row.clustering_key, command.is_reversed));
      });
      for (const Row& row : partition.rows) {
        positions.push_back(get_position_after_row(key, row.clustering_key, command.is_reversed));
      }
      positions.push_back({key.token, key.bytes});
      positions.push_back({key.token});
      result.partitions.push_back(std::move(partition));
    }
    if (!positions.empty() && draw_number(4) > 0) {
      truncate_result(result, positions[draw_number(positions.size())], command.is_reversed);
    }
    std::erase_if(result.partitions, [](const Partition& partition) { return partition.is_empty(); });
    return result;
  }

  Page read_page(const SelectPlan& plan, const QueryOptions& options) {
    PageBuilder builder(plan, {{}, now}, options);
    while (!builder.is_complete()) {
      for (const ReadCommand& command :
           builder.plan_reads(std::max(mebibyte, builder.get_min_read_bytes()))) {
        const PackedResult result = pack_result(read_stored(command), command.is_reversed);
        bool needs_next = false;
        do {
          needs_next = builder.add_result(result, now, [&] { return yield_random() % 3 == 0; });
        } while (builder.is_suspended());
        if (!needs_next) {
          break;
        }
      }
    }
    return builder.finish_page();
  }

  std::vector<ResultRow> read_all_pages(const SelectPlan& plan, std::optional<std::uint32_t> page_size) {
    std::vector<ResultRow> rows;
    Page page;
    do {
      page = read_page(plan, {.page_size = page_size, .paging_state = page.paging_state});
      EXPECT_LE(page.row_count, page_size.value_or(page.row_count));
      EXPECT_TRUE(!page.paging_state || page.row_count == page_size);
      ByteReader reader(page.rows);
      for (std::uint32_t index = 0; index < page.row_count; ++index) {
        for (int& number : rows.emplace_back(plan.result_columns.size())) {
          const ValueView value = read_value(reader);
          number = value.is_null() ? null_value : value.bytes.back();
        }
      }
    } while (page.paging_state);
    return rows;
  }

  // Answers each read of a scan from the start of a partition without end.
  std::vector<std::uint32_t> scan_endless_partitions(std::string_view text, int read_count) {
    const SelectPlan plan = plan_select(text);
    PageBuilder builder(plan, {{}, now}, {});
    std::vector<std::uint32_t> row_limits;
    for (int key = 0; key < read_count; ++key) {
      const ReadCommand command = builder.plan_reads(mebibyte).front();
      EXPECT_FALSE(command.resume_after && command.resume_after->clustering_bound) << text;
      row_limits.push_back(command.row_limit);
      Partition partition{{key, serialize_integer(key)}};
      for (int index = 0; std::cmp_less(index, command.row_limit); ++index) {
        partition.rows.push_back(
            {encode_clustering_key(plan.table->schema,
                                   std::array{serialize_integer(index), serialize_integer(0)}),
             {.timestamp = 1}});
      }
      builder.add_result(
          pack_result({{partition},
                       get_position_after_row(partition.key, partition.rows.back().clustering_key, false)},
                      false),
          now);
    }
    return row_limits;
  }

  TableId table_id =
      create_table("CREATE TABLE t (p int, c int, d int, s int STATIC, v int, PRIMARY KEY (p, c, d))").id;
  bool is_c_descending = false;
  bool is_d_descending = false;
  Random random{1};
  std::map<PartitionKey, Partition> stored;
  ModelRows model;
};

TEST_F(Paging, MatchesTheModelWhereverReadsAndPagesEnd) {
  std::size_t static_only_count = 0;
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    if (iteration % 50 == 0) {
      generate_data();
    }
    const auto selection = std::array{Selection::columns, Selection::columns, Selection::aggregates,
                                      Selection::aggregates, Selection::distinct}
                               .at(draw_number(5));
    ModelQuery query = generate_partition_restriction(selection == Selection::distinct);
    if (selection != Selection::distinct) {
      restrict_rows(query);
    }
    if (draw_one_in(6)) {
      restrict_column(query, "s", &ModelRow::s);
    }
    std::vector<ResultRow> expected;
    const std::string text = finish_query(query, selection, expected);
    const auto page_size =
        query.is_sorted || draw_one_in(5) ? std::nullopt : std::optional<std::uint32_t>(1 + draw_number(6));
    ASSERT_EQ(read_all_pages(plan_select(text), page_size), expected) << text;
    static_only_count += std::ranges::count(query.rows, null_value, &ModelRow::c);
  }
  EXPECT_GT(static_only_count, 500);
}

TEST_F(Paging, LimitsOnAPartitionSkipItsRestAndShrinkTheReads) {
  using testing::ElementsAre;
  EXPECT_THAT(scan_endless_partitions("SELECT DISTINCT p FROM t", 3), ElementsAre(5000, 4, 4));
  EXPECT_THAT(scan_endless_partitions("SELECT * FROM t GROUP BY p", 3), ElementsAre(5000, 4, 4));
  EXPECT_THAT(scan_endless_partitions("SELECT * FROM t PER PARTITION LIMIT 9", 3), ElementsAre(5000, 20, 20));
  EXPECT_THAT(scan_endless_partitions("SELECT * FROM t WHERE s = 1 ALLOW FILTERING", 3),
              ElementsAre(5000, 2, 2));
}

TEST_F(Paging, RepeatedStaticValuesDoNotGrowAPageBeyondItsReservation) {
  create_table("CREATE TABLE t (p int, c int, s blob STATIC, PRIMARY KEY (p, c))");
  write_statement(fmt::format("UPDATE t SET s = 0x{:a<20000} WHERE p = 1", ""));
  for (int index = 0; index < 100; ++index) {
    write_statement(fmt::format("INSERT INTO t (p, c) VALUES (1, {})", index));
  }
  const SelectPlan plan = plan_select("SELECT * FROM t");
  PageBuilder builder(plan, {{}, now}, {});
  ASSERT_EQ(builder.plan_reads(32 * kibibyte).size(), 1);
  builder.add_result(pack_result({{stored.begin()->second}}, false), now);
  EXPECT_FALSE(builder.is_complete());
  EXPECT_LT(builder.get_memory_bytes(), 80 * kibibyte);
}

TEST_F(Paging, RejectsForeignAndDamagedStates) {
  const SelectPlan plan = plan_select("SELECT * FROM t WHERE p IN (1, 2)");
  const auto resume_from = [&](const Bytes& state) {
    return catch_cql_error([&] { return read_page(plan, {.page_size = 1, .paging_state = state}); });
  };
  const auto get_position = [](int key) {
    return ReadPosition{compute_token(serialize_integer(key)), serialize_integer(key), "bound"};
  };
  const Bytes valid_state = encode_paging_state({table_id, false, get_position(2)});
  EXPECT_TRUE(resume_from(valid_state));
  const std::vector<std::pair<PagingState, std::string_view>> cases{
      {{{9, 9}, false, get_position(2)}, "another table"},
      {{table_id, true, get_position(2)}, "another table or statement"},
      {{table_id, false, get_position(3)}, "outside the partitions"},
      {{table_id, false, {5}}, "outside the partitions"},
      {{table_id, false, {5, serialize_integer(2)}}, "inconsistent"}};
  for (const auto& [state, message] : cases) {
    EXPECT_THAT(resume_from(encode_paging_state(state)), FailsWithCql(CqlErrorCode::invalid, message));
  }
  for (int iteration = 0; iteration < 2000; ++iteration) {
    if (const Bytes state = mutate_bytes(valid_state, random); state != valid_state) {
      ASSERT_THAT(resume_from(state), FailsWithCql(CqlErrorCode::invalid, "paging state"));
    }
  }
}

TEST_F(Paging, ReadsGrowWhileTheyReturnOnlyDeadRows) {
  const SelectPlan plan = plan_select("SELECT * FROM t WHERE p = 1 LIMIT 1");
  PageBuilder builder(plan, {{}, now}, {});
  std::vector<std::uint32_t> row_limits;
  for (int round = 0; round < 9; ++round) {
    const ReadCommand command = builder.plan_reads(mebibyte).front();
    EXPECT_EQ(command.resume_after.has_value(), round == 8) << "only a snapshot is resumed";
    EXPECT_EQ(builder.needs_snapshot(), round >= 7);
    row_limits.push_back(command.row_limit);
    Partition partition{{command.first_token, *command.partition_key}};
    for (int index = 0; std::cmp_less(index, command.row_limit); ++index) {
      partition.rows.push_back({.clustering_key = serialize_integer(index), .deletion = {1}});
    }
    const ReadPosition end{command.first_token, command.partition_key, "bound"};
    builder.add_result(pack_result({{partition}, end}, false), now);
  }
  EXPECT_THAT(row_limits, testing::ElementsAre(1, 8, 64, 512, 4096, 32'768, 131'072, 131'072, 5000));
}

}  // namespace
}  // namespace tabletdb::cql
