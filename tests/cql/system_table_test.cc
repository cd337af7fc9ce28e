// The system tables whose rows depend on more than the shard's view.
#include "tests/cql/server_fixture.h"

namespace tabletdb::cql {
namespace {

class TruncatedTableListing : public Server {
 protected:
  static bool lists_table(SimulatedClient& reader) {
    const auto has_text = [&](std::string_view query, std::string_view text) {
      const CqlResult<Bytes> result = reader.run_query(query);
      EXPECT_THAT(result, SucceedsWithSuffix("")) << query;
      return result && result->contains(text);
    };
    const bool is_described = has_text("DESCRIBE KEYSPACE k", "CREATE TABLE k.t");
    EXPECT_EQ(has_text("SELECT table_name FROM system_schema.tables WHERE keyspace_name = 'k'",
                       encode_long_string("t")),
              is_described);
    EXPECT_EQ(has_text("SELECT type FROM system_schema.columns WHERE keyspace_name = 'k'", "blob"),
              is_described);
    return is_described;
  }

  SimulatedClient reader{cluster, 2};
};

TEST_F(TruncatedTableListing, HasTheTableAtANodeWithoutEtcd) {
  cluster.set_metadata_reachable(2, false);
  for (int round = 0; round < 2; ++round) {
    run_statement("TRUNCATE k.t");
    ASSERT_EQ(cluster.get_shard(2).view.get_snapshot()->find_table("k", "t"), nullptr);
    EXPECT_TRUE(lists_table(reader));
  }
  run_statement("DROP TABLE k.t");
  EXPECT_FALSE(lists_table(reader));
}

TEST_F(TruncatedTableListing, FailsAtANodeThatHasNeverHadTheDefinition) {
  cluster.set_metadata_reachable(2, false);
  run_statement("CREATE TABLE k.u (p int PRIMARY KEY) WITH tablets = {'initial_count': 1}");
  run_statement("TRUNCATE k.u");
  for (const char* query : {"DESCRIBE KEYSPACE k", "SELECT * FROM system_schema.tables"}) {
    EXPECT_THAT(reader.run_query(query), FailsWithCql(CqlErrorCode::unavailable, "a truncated table"));
  }
  cluster.set_metadata_reachable(2, true);
  simulation.run_for(10s);
  EXPECT_THAT(reader.run_query("DESCRIBE KEYSPACE k").value_or(""), testing::HasSubstr("CREATE TABLE k.u"));
}

class SizeEstimates : public Server {
 protected:
  struct Totals {
    std::map<Token, Token> range_ends;
    std::int64_t partition_count = 0;
    std::int64_t stored_bytes = 0;
  };

  // Of all nodes.
  Totals read_totals(std::string_view selection) {
    Totals totals;
    for (std::size_t node_index = 0; node_index < 3; ++node_index) {
      SimulatedClient reader(cluster, node_index);
      const CqlResult<Bytes> result = reader.run_query(fmt::format(
          "SELECT range_start, range_end, partitions_count, mean_partition_size FROM system.{}", selection));
      EXPECT_THAT(result, SucceedsWithSuffix(""));
      const Bytes body = result.value_or("");
      const std::string_view last_column = "mean_partition_size";
      ByteReader rows(BytesView(body).substr(body.find(last_column) + last_column.size() + 2));
      const auto read_cell = [&] { return Bytes(rows.read_raw(rows.read_big_endian<std::int32_t>())); };
      const auto read_integer = [&] {
        const Bytes cell = read_cell();
        return ByteReader(cell).read_big_endian<std::int64_t>();
      };
      for (auto row_count = rows.read_big_endian<std::int32_t>(); row_count > 0; --row_count) {
        const Token start = std::stoll(read_cell());
        EXPECT_TRUE(totals.range_ends.emplace(start, std::stoll(read_cell())).second);
        const std::int64_t partition_count = read_integer();
        totals.partition_count += partition_count;
        totals.stored_bytes += partition_count * read_integer();
      }
    }
    return totals;
  }

  void insert_rows(int partition_count, int row_count) {
    run_statement("CREATE TABLE k.w (p int, c int, v blob, PRIMARY KEY (p, c))");
    for (int index = 0; index < partition_count * row_count; ++index) {
      run_statement(fmt::format("INSERT INTO k.w (p, c, v) VALUES ({}, {}, ?)", index / row_count, index),
                    {Bytes(value_bytes, 'x')});
    }
  }

  static constexpr int value_bytes = 1000;
};

TEST_F(SizeEstimates, CountTheWidePartitionsOfASmallTableExactly) {
  insert_rows(5, 150);
  const Totals totals = read_totals("size_estimates WHERE keyspace_name = 'k' AND table_name = 'w'");
  EXPECT_EQ(totals.partition_count, 5);
  EXPECT_EQ(read_totals("size_estimates WHERE keyspace_name = 'k' AND table_name = 't'").partition_count, 0);
}

TEST_F(SizeEstimates, CoverTheRingOnceAndExtrapolateFromASample) {
  constexpr int partition_count = 3000;
  insert_rows(partition_count, 1);
  for (const char* selection :
       {"size_estimates WHERE keyspace_name = 'k' AND table_name = 'w'",
        "table_estimates WHERE keyspace_name = 'k' AND table_name = 'w' AND range_type = 'primary'"}) {
    const Totals totals = read_totals(selection);
    Token token = min_token;
    for (const auto& [start, end] : totals.range_ends) {
      EXPECT_EQ(start, std::exchange(token, end));
    }
    EXPECT_EQ(token, max_token);
    EXPECT_NEAR(totals.partition_count, partition_count, 0.15 * partition_count);
    EXPECT_NEAR(totals.stored_bytes, partition_count * value_bytes, 0.5 * partition_count * value_bytes);
  }
}

}  // namespace
}  // namespace tabletdb::cql
