// The first writes to a table.
#include "tests/cql/server_fixture.h"

namespace tabletdb::cql {
namespace {

TEST(NewTable, SingleNodeTakesWritesIfEtcdStopsAfterTheStatement) {
  test::SimulatedCluster cluster({.node_count = 1});
  SimulatedClient client(cluster, 0);
  ASSERT_TRUE(client.run_query(
      "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}"));
  for (const char* text :
       {"CREATE TABLE k.t (p int PRIMARY KEY) WITH tablets = {'initial_count': 64}", "TRUNCATE k.t"}) {
    ASSERT_THAT(client.run_query(text), SucceedsWithSuffix(""));
    cluster.get_metadata_server().set_available(false);
    for (int key = 0; key < 32; ++key) {
      ASSERT_THAT(client.run_query(fmt::format("INSERT INTO k.t (p) VALUES ({})", key)),
                  SucceedsWithSuffix(""))
          << text;
    }
    cluster.get_metadata_server().set_available(true);
    cluster.get_simulation().run_for(5s);
  }
}

}  // namespace
}  // namespace tabletdb::cql
