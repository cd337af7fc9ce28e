#include "cql/execution/page_builder.h"

#include <ranges>

#include "model/key_encoding.h"
#include "model/reconcile.h"
#include "tests/cql/schema_fixture.h"

namespace tabletdb::cql {
namespace {

// The values of "SELECT p, c, s, v"; -1 is null.
using ResultRow = std::array<int, 4>;

struct ModelPartition {
  int key = 0;
  int static_value = -1;
  std::map<int, int, std::greater<>> rows;  // In the table's descending order.
};

struct ModelQuery {
  std::string text;
  std::vector<ResultRow> expected;
};

class Paging : public SchemaFixture {
 protected:
  int draw_number(int bound) { return static_cast<int>(random() % bound); }

  void write_statement(const std::string& text) {
    WriteSet writes;
    add_mutations(text, writes);
    const Partition& mutation = writes.get_mutations().front().partition;
    merge_partition(stored.try_emplace(mutation.key, mutation.key).first->second, mutation);
  }

  // Includes partitions with only a static cell, only dead rows, or both.
  void generate_data() {
    stored.clear();
    model.clear();
    for (int key = 0; key < 8; ++key) {
      ModelPartition& partition = model[compute_token(serialize_integer(key))] = {key};
      if (draw_number(2) == 0) {
        partition.static_value = draw_number(3);
        write_statement(fmt::format("UPDATE t SET s = {} WHERE p = {}", partition.static_value, key));
      }
      const int live_percent = draw_number(3) * 40;
      for (int position = draw_number(12); position < 10; ++position) {
        if (draw_number(100) < live_percent) {
          const int value = partition.rows[position] = draw_number(3);
          write_statement(fmt::format("UPDATE t SET v = {} WHERE p = {} AND c = {}", value, key, position));
        } else {
          write_statement(fmt::format("DELETE FROM t WHERE p = {} AND c = {}", key, position));
        }
      }
    }
  }

  ModelQuery generate_query() {
    const bool is_scan = draw_number(2) == 0;
    const bool is_reversed = !is_scan && draw_number(2) == 0;
    const int first_key = draw_number(8);
    const int last_key = is_reversed ? first_key : first_key + 2;
    const int min_position = draw_number(2) == 0 ? draw_number(10) : -1;
    const int value = draw_number(3) == 0 ? draw_number(3) : -1;
    const std::size_t limit = 1 + draw_number(40);
    ModelQuery query{"SELECT p, c, s, v FROM t WHERE "};
    query.text += is_scan
                      ? "token(p) <= 9223372036854775807"
                      : (is_reversed ? fmt::format("p = {}", first_key)
                                     : fmt::format("p IN ({}, {}, {})", last_key, first_key, first_key + 1));
    query.text += min_position >= 0 ? fmt::format(" AND c >= {}", min_position) : "";
    query.text += value >= 0 ? fmt::format(" AND v = {}", value) : "";
    query.text += fmt::format("{} LIMIT {} ALLOW FILTERING", is_reversed ? " ORDER BY c ASC" : "", limit);
    for (const auto& [key, static_value, rows] : model | std::views::values) {
      if (rows.empty() && static_value >= 0) {
        query.expected.push_back({key, -1, static_value, -1});
      }
      for (const auto& [position, row_value] : rows) {
        query.expected.push_back({key, position, static_value, row_value});
      }
    }
    std::erase_if(query.expected, [&](const ResultRow& row) {
      return (!is_scan && (row[0] < first_key || row[0] > last_key)) || row[1] < min_position ||
             (value >= 0 && row[3] != value);
    });
    if (!is_scan) {
      std::ranges::stable_sort(query.expected, {}, [&](const ResultRow& row) {
        return std::pair(row[0], is_reversed ? row[1] : 0);
      });
    }
    query.expected.resize(std::min(query.expected.size(), limit));
    return query;
  }

  // The contract of Coordinator::read at its least convenient: it stops after any live or dead row.
  ReadResult read_stored(const ReadCommand& command) {
    ReadResult result;
    const auto is_unread = [&](const ReadPosition& position) {
      return !command.resume_after || is_before(*command.resume_after, position, command.is_reversed);
    };
    std::vector<ReadPosition> positions;
    for (auto [key, partition] : stored) {
      if (command.partition_key.value_or(key.bytes) != key.bytes || !is_unread({key.token, key.bytes})) {
        continue;
      }
      clip_partition(partition, command.clustering_ranges.at(0));
      std::erase_if(partition.rows, [&](const Row& row) {
        return !is_unread(get_position_after_row(key, row.clustering_key, command.is_reversed));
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
    std::erase_if(result.partitions, [&](Partition& partition) {
      remove_dead_data(partition, now);
      return partition.is_empty();
    });
    return result;
  }

  Page read_page(const SelectPlan& plan, const QueryOptions& options) {
    PageBuilder builder(plan, {{}, now}, options);
    while (!builder.is_complete()) {
      for (const ReadCommand& command : builder.plan_reads()) {
        if (!builder.add_result(read_stored(command), now)) {
          break;
        }
      }
      if (builder.can_end_early() && draw_number(4) == 0) {
        break;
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
      ByteReader reader(page.rows);
      for (std::uint32_t index = 0; index < page.row_count; ++index) {
        for (int& number : rows.emplace_back()) {
          const ValueView value = read_value(reader);
          number = value.is_null() ? -1 : ByteReader(value.bytes).read_big_endian<std::int32_t>();
        }
      }
    } while (page.paging_state);
    return rows;
  }

  const TableSchema& table = create_table(
      "CREATE TABLE t (p int, c int, s int STATIC, v int, PRIMARY KEY (p, c)) WITH CLUSTERING ORDER BY (c "
      "DESC)");
  Random random{1};
  std::map<PartitionKey, Partition> stored;
  std::map<Token, ModelPartition> model;
};

TEST_F(Paging, MatchesTheModelWhereverReadsAndPagesEnd) {
  std::size_t static_only_count = 0;
  for (int iteration = 0; iteration < 5000; ++iteration) {
    if (iteration % 25 == 0) {
      generate_data();
    }
    const ModelQuery query = generate_query();
    const auto page_size =
        draw_number(5) == 0 ? std::nullopt : std::optional<std::uint32_t>(1 + draw_number(6));
    ASSERT_EQ(read_all_pages(plan_select(query.text), page_size), query.expected) << query.text;
    static_only_count += std::ranges::count(query.expected, -1, [](const ResultRow& row) { return row[1]; });
  }
  EXPECT_GT(static_only_count, 500);
}

TEST_F(Paging, RejectsForeignAndDamagedStates) {
  const SelectPlan plan = plan_select("SELECT * FROM t WHERE p IN (1, 2)");
  const auto resume_from = [&](const Bytes& state) {
    return catch_cql_error([&] { return read_page(plan, {.page_size = 1, .paging_state = state}); });
  };
  const auto get_position = [](int key) {
    return ReadPosition{compute_token(serialize_integer(key)), serialize_integer(key), "bound"};
  };
  const Bytes valid_state = encode_paging_state({table.id, false, get_position(2)});
  EXPECT_TRUE(resume_from(valid_state));
  const std::vector<std::pair<PagingState, std::string_view>> cases{
      {{{9, 9}, false, get_position(2)}, "another table"},
      {{table.id, true, get_position(2)}, "another table or statement"},
      {{table.id, false, get_position(3)}, "outside the partitions"},
      {{table.id, false, {5}}, "outside the partitions"},
      {{table.id, false, {5, serialize_integer(2)}}, "inconsistent"}};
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
  for (int round = 0; round < 6; ++round) {
    const ReadCommand command = builder.plan_reads().front();
    row_limits.push_back(command.row_limit);
    builder.add_result({{}, ReadPosition{command.first_token, command.partition_key, "bound"}}, now);
  }
  EXPECT_THAT(row_limits, testing::ElementsAre(1, 8, 64, 512, 4096, 5000));
}

}  // namespace
}  // namespace tabletdb::cql
