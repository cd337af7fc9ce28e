#include <ranges>

#include "cql/server/statement_cache.h"
#include "model/key_encoding.h"
#include "model/reconcile.h"
#include "tests/cql/schema_fixture.h"

namespace tabletdb::cql {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

class Analysis : public SchemaFixture {
 protected:
  Partition build_partition(std::string_view text, std::vector<ValueView> values = {}) const {
    WriteSet writes;
    add_mutations(text, writes, std::move(values));
    EXPECT_EQ(writes.get_mutations().size(), 1);
    return writes.get_mutations().empty() ? Partition{} : writes.get_mutations().front().partition;
  }

  const TableSchema& table = create_table(
      "CREATE TABLE t (p int, q int, c int, d int, s int STATIC, v blob, w int, PRIMARY KEY ((p, q), c, d)) "
      "WITH CLUSTERING ORDER BY (c DESC) AND default_time_to_live = 60");
};

TEST_F(Analysis, DescribesVariablesAndRoutingIndexes) {
  const auto list_variables = [](const StatementPointer& statement) {
    return statement->metadata.variables | std::views::transform([](const ColumnSpecification& variable) {
             return fmt::format("{} {}", variable.name, variable.type);
           }) |
           std::ranges::to<std::vector>();
  };
  const auto update = compile_text(
      "UPDATE t USING TTL ? AND TIMESTAMP ? SET v = :x WHERE q = ? AND p = ? AND c = 1 AND d IN ?");
  EXPECT_THAT(list_variables(update.value()),
              ElementsAre("[ttl] int", "[timestamp] bigint", "x blob", "q int", "p int", "in(d) list<int>"));
  EXPECT_THAT(update.value()->metadata.partition_key_indexes, ElementsAre(4, 3));
  const auto select =
      compile_text("SELECT * FROM t WHERE token(p, q) > ? AND token(p, q) < token(1, ?) LIMIT ?");
  EXPECT_THAT(list_variables(select.value()),
              ElementsAre("partition key token bigint", "arg1(system.token) int", "[limit] int"));
  EXPECT_THAT(select.value()->metadata.partition_key_indexes, ElementsAre());
}

TEST_F(Analysis, InsertWritesAMarkerAndDistinguishesNullFromUnset) {
  const Liveness expiring{default_timestamp, 60, now + 60s};
  const Partition partition =
      build_partition("INSERT INTO t (w, v, s, p, q, c, d) VALUES (?, null, 5, 1, 2, 3, 4)",
                      {ValueView(ValueView::State::unset)});
  EXPECT_EQ(partition.key, encode_partition_key(std::array{serialize_integer(1), serialize_integer(2)}));
  EXPECT_THAT(partition.static_cells, ElementsAre(Cell{table.find_column("s")->id, CellKind::value, expiring,
                                                       "", serialize_integer(5)}));
  const Cell deleted_cell{table.find_column("v")->id, CellKind::deleted, {default_timestamp, 0, now}};
  EXPECT_THAT(
      partition.rows,
      ElementsAre(Row{encode_clustering_key(table, std::array{serialize_integer(3), serialize_integer(4)}),
                      expiring,
                      {},
                      {deleted_cell}}));
}

TEST_F(Analysis, RangeDeletionFollowsTheDescendingOrder) {
  const auto encode_prefix = [&](int value) {
    return encode_clustering_key(table, std::array{serialize_integer(value)});
  };
  const Partition partition =
      build_partition("DELETE FROM t USING TIMESTAMP 5 WHERE p = 1 AND q = 1 AND c >= 2 AND c < 8");
  const ClusteringRange expected{get_bound_after(encode_prefix(8)), get_bound_after(encode_prefix(2))};
  EXPECT_THAT(partition.range_tombstones, ElementsAre(RangeTombstone{expected, {5, now}}));
}

TEST_F(Analysis, BatchHasOneMutationForEachPartition) {
  WriteSet writes;
  add_mutations("UPDATE t SET w = 1 WHERE p IN (1, 2, 1) AND q = 0 AND c IN (1, 2) AND d = 0", writes);
  add_mutations("UPDATE t SET w = 2 WHERE p = 2 AND q = 0 AND c IN (2, 3) AND d = 0", writes);
  writes.group_by_partition();
  std::vector<std::size_t> row_counts;
  for (const Mutation& mutation : writes.get_mutations()) {
    row_counts.push_back(mutation.partition.rows.size());
  }
  EXPECT_THAT(row_counts, testing::UnorderedElementsAre(2, 3));
}

TEST_F(Analysis, BatchOfOnePartitionIsTheMergeOfItsStatementsInAnyOrder) {
  std::vector<std::string> statements = {
      "DELETE FROM t USING TIMESTAMP 2 WHERE p = 1 AND q = 0 AND c >= 3",
      "UPDATE t USING TIMESTAMP 1 SET w = 1 WHERE p = 1 AND q = 0 AND c IN (2, 3) AND d = 0",
      "UPDATE t USING TIMESTAMP 3 SET s = 4, w = 4 WHERE p = 1 AND q = 0 AND c = 0 AND d = 0",
      "UPDATE t USING TIMESTAMP 3 SET w = 2 WHERE p = 1 AND q = 0 AND c = 2 AND d = 0",
      "UPDATE t USING TIMESTAMP 3 SET w = 3 WHERE p = 1 AND q = 0 AND c = 1 AND d = 0"};
  Partition expected = build_partition(statements.front());
  for (const std::string& statement : statements) {
    merge_partition(expected, build_partition(statement));
  }
  for (bool has_order = true; has_order; has_order = std::ranges::next_permutation(statements).found) {
    WriteSet writes;
    for (const std::string& statement : statements) {
      add_mutations(statement, writes);
    }
    writes.group_by_partition();
    ASSERT_EQ(writes.get_mutations().size(), 1);
    ASSERT_EQ(writes.get_mutations().front().partition, expected);
  }
}

TEST_F(Analysis, InListsCannotMultiplyAValueWithoutBound) {
  const Bytes value(mebibyte, 'x');
  const auto write_product = [&](std::size_t partition_count, std::size_t row_count) {
    const auto serialize_range = [](int count) {
      return serialize_list(std::views::iota(0, count) | std::views::transform(serialize_integer<int>) |
                            std::ranges::to<std::vector>());
    };
    return catch_cql_error([&] {
      WriteSet writes;
      add_mutations("UPDATE t SET v = ? WHERE p IN ? AND q IN (1, 2) AND c IN ? AND d = 0", writes,
                    {ValueView(value), ValueView(serialize_range(partition_count)),
                     ValueView(serialize_range(row_count))});
    });
  };
  EXPECT_TRUE(write_product(2, 4));
  EXPECT_THAT(write_product(5000, 1), FailsWithCql(CqlErrorCode::invalid, "limit of 33554432 bytes"));
  EXPECT_THAT(write_product(1, 5000), FailsWithCql(CqlErrorCode::invalid, "limit of 33554432 bytes"));
  EXPECT_THAT(write_product(5001, 1), FailsWithCql(CqlErrorCode::invalid, "select 10002 values"));
}

TEST_F(Analysis, OnlyUnknownUserNamesAskForASchemaRefresh) {
  for (const std::string_view text : {"USE other", "SELECT * FROM other", "SELECT other FROM t"}) {
    EXPECT_TRUE(compile_text(text).error().may_be_stale_schema) << text;
  }
  for (const std::string_view text : {"SELECT * FROM system.other", "SELECT other FROM system.local"}) {
    EXPECT_THAT(compile_text(text).error(),
                FieldsAre(CqlErrorCode::invalid, testing::_, "", false, false, false))
        << text;
  }
}

TEST_F(Analysis, PreparedStatementFollowsItsTableOnEveryShard) {
  PreparedStatementRegistry registry;
  StatementCache first_shard(view, system_tables, registry);
  StatementCache second_shard(view, system_tables, registry);
  const auto prepare_id = [&](std::string_view text, std::string_view keyspace) {
    return first_shard.prepare_statement(text, keyspace).value().body.substr(6, sizeof(PreparedId));
  };
  create_table("CREATE TABLE u (k int PRIMARY KEY)");
  EXPECT_EQ(prepare_id("SELECT * FROM fleet.u", "a"), prepare_id("SELECT * FROM fleet.u", "b"));
  const Bytes id = prepare_id("INSERT INTO u (k) VALUES (?)", "fleet");
  const auto resolve_id = [&] { return second_shard.resolve_statement({true, id}, "other"); };
  const StatementPointer original = resolve_id().value().statement;
  EXPECT_EQ(resolve_id().value().statement, original);

  const TableId new_table = create_table("CREATE TABLE u (k int PRIMARY KEY, v int)").id;
  EXPECT_EQ(resolve_id().value().statement->find_modification()->get_table().id, new_table);
  EXPECT_EQ(resolve_id().value().routing_table, new_table);

  create_table("CREATE TABLE u (k float PRIMARY KEY)");
  EXPECT_THAT(resolve_id(), FailsWithCql(CqlErrorCode::unprepared, "schema change"));
  const Bytes float_id = prepare_id("INSERT INTO u (k) VALUES (?)", "fleet");
  EXPECT_TRUE(second_shard.resolve_statement({true, float_id}, "other"));
  EXPECT_THAT(resolve_id(), FailsWithCql(CqlErrorCode::invalid, "have other types"));
  EXPECT_THAT(second_shard.resolve_statement({true, id}, "other", true),
              FailsWithCql(CqlErrorCode::unprepared, "schema change"));

  create_table("CREATE TABLE u (k int PRIMARY KEY)");
  EXPECT_EQ(prepare_id("INSERT INTO u (k) VALUES (?)", "fleet"), id);
  EXPECT_TRUE(resolve_id());
}

TEST(LruCache, EvictsTheLeastRecentlyUsedByWeight) {
  LruCache<int, int> cache(10);
  cache.insert_value(1, 10, 4);
  cache.insert_value(2, 20, 4);
  cache.insert_value(2, 21, 4);
  EXPECT_THAT(cache.find_value(2), testing::Pointee(21));
  EXPECT_THAT(cache.find_value(1), testing::Pointee(10));
  cache.insert_value(3, 30, 4);
  EXPECT_EQ(cache.find_value(2), nullptr);
  EXPECT_THAT(cache.find_value(1), testing::Pointee(10));
}

}  // namespace
}  // namespace tabletdb::cql
