// What the metadata keeps of a dropped table.
#include "tests/cql/server_fixture.h"

namespace tabletdb::cql {
namespace {

TEST_F(Server, DroppedTableKeepsNoDefinition) {
  run_statement(fmt::format("ALTER TABLE k.t WITH comment = '{}'", std::string(1000, 'x')));
  for (int index = 0; index < 20; ++index) {
    run_statement(fmt::format("ALTER TABLE k.t ADD (kept_column_{0} int, dropped_column_{0} int)", index));
    run_statement(fmt::format("ALTER TABLE k.t DROP dropped_column_{}", index));
  }
  run_statement("TRUNCATE k.t");
  run_statement("INSERT INTO k.t (p, kept_column_19) VALUES (1, 1)");
  run_statement("DROP KEYSPACE k");
  const auto& tables = cluster.get_shard(2).view.get_snapshot()->get_tables();
  ASSERT_EQ(tables.size(), 2);
  for (const auto& [id, table] : tables) {
    EXPECT_LT(encode(*table).size(), 128);
  }
}

}  // namespace
}  // namespace tabletdb::cql
