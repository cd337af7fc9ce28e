// Schema statements for a name that a restore has reserved.
#include "tests/cql/server_fixture.h"

namespace tabletdb::cql {
namespace {

TEST_F(Server, ConditionalCreationFailsUntilARestoredTableServes) {
  TableSchema schema = cluster.get_shard(0).view.get_snapshot()->find_table("k", "t")->schema;
  schema.name = "restored";
  const TableId id = test::require(cluster.run([&](server::Shard& shard) {
    return shard.catalog->create_table(schema, topology::TableState::restoring, {}, {});
  }));
  const std::string_view creation = "CREATE TABLE IF NOT EXISTS k.restored (p int PRIMARY KEY, v blob)";
  EXPECT_THAT(client.run_query(creation), FailsWithCql(CqlErrorCode::unavailable, "is being restored"));

  const auto set_serving = [](topology::TableRecord& table) {
    table.state = topology::TableState::serving;
    return Result<>();
  };
  test::require(
      cluster.run([&](server::Shard& shard) { return shard.catalog->update_table(id, set_serving, {}); }));
  run_statement(creation);
  run_statement("INSERT INTO k.restored (p) VALUES (1)");
}

}  // namespace
}  // namespace tabletdb::cql
