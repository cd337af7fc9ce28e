// Responses that depend on the client's driver.
#include "tests/cql/server_fixture.h"

namespace tabletdb::cql {
namespace {

class DriverKinds : public Server {
 protected:
  SimulatedClient connect_driver(std::string_view name) {
    return {cluster, 0,
            "\x00\x02"s + encode_short_string("CQL_VERSION") + encode_short_string("3.0.0") +
                encode_short_string("DRIVER_NAME") + encode_short_string(name)};
  }

  void insert_rows(int row_count, std::size_t value_bytes) {
    for (int key = 0; key < row_count; ++key) {
      run_statement("INSERT INTO k.t (p, v) VALUES (?, ?)",
                    {serialize_integer(key), Bytes(value_bytes, 'v')});
    }
  }

  // Scans an empty table at ALL, for 8 s with a node that runs for only 0.2 ms in every 400 ms.
  bool has_more_pages_after_slow_scan(SimulatedClient& reader, std::string_view query = "SELECT * FROM k.u") {
    send_paged_query(reader, query);
    for (int step = 0; step < 20; ++step) {
      cluster.get_process(1).set_paused(true);
      simulation.run_for(400ms);
      cluster.get_process(1).set_paused(false);
      simulation.run_for(200us);
    }
    return has_more_pages(reader);
  }

  static void send_paged_query(SimulatedClient& reader, std::string_view query, StreamId count = 1) {
    reader.send_frames(Opcode::query, encode_long_string(query) + "\x00\x05\x04"s + serialize_integer(100),
                       count);
  }

  static bool has_more_pages(SimulatedClient& reader) {
    return (reader.receive_response().value().at(7) & 0x02) != 0;
  }
};

TEST_F(DriverKinds, JavaGetsNoEmptyPageBeforeTheLast) {
  run_statement("CREATE TABLE k.u (p int PRIMARY KEY) WITH tablets = {'initial_count': 64}");
  EXPECT_TRUE(has_more_pages_after_slow_scan(client));
  SimulatedClient java_client = connect_driver("Apache Cassandra Java Driver");
  EXPECT_FALSE(has_more_pages_after_slow_scan(java_client));
}

TEST_F(DriverKinds, NodeJsGetsNoEmptyPageBeforeTheLast) {
  run_statement("CREATE TABLE k.u (p int PRIMARY KEY) WITH tablets = {'initial_count': 64}");
  SimulatedClient node_js_client = connect_driver("Apache Cassandra Node.js Driver");
  EXPECT_FALSE(has_more_pages_after_slow_scan(node_js_client));
}

TEST_F(DriverKinds, NodeJsGetsNoShortPageAfterAPause) {
  insert_rows(50, 1);
  SimulatedClient node_js_client = connect_driver("Apache Cassandra Node.js Driver");
  for (SimulatedClient* reader : {&client, &node_js_client}) {
    cluster.get_process(1).set_paused(true);
    send_paged_query(*reader, "SELECT * FROM k.t");
    simulation.run_for(1200ms);
    cluster.get_process(1).set_paused(false);
    EXPECT_EQ(has_more_pages(*reader), reader == &client);
    simulation.run_for(5s);
  }
}

TEST_F(DriverKinds, NodeJsGetsNoShortPageWhileMemoryIsShort) {
  constexpr StreamId request_count = 2000;
  insert_rows(10, 1);
  SimulatedClient node_js_client = connect_driver("Apache Cassandra Node.js Driver");
  send_paged_query(node_js_client, "SELECT * FROM k.t WHERE p IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9)",
                   request_count);
  int short_page_count = 0;
  for (StreamId index = 0; index < request_count; ++index) {
    short_page_count += has_more_pages(node_js_client) ? 1 : 0;
  }
  EXPECT_EQ(short_page_count, 0);
  EXPECT_GT(count_hits(0, "cql.select_waited_for_memory"), 0);
}

TEST_F(DriverKinds, DISABLED_NodeJsGetsNoShortPageOfLargeRows) {
  insert_rows(50, 32 * kibibyte);
  SimulatedClient node_js_client = connect_driver("Apache Cassandra Node.js Driver");
  send_paged_query(node_js_client, "SELECT * FROM k.t");
  EXPECT_FALSE(has_more_pages(node_js_client)) << "the first page lacks rows";
}

TEST_F(DriverKinds, QueryForOneRowGetsNoEmptyPageBeforeTheLast) {
  run_statement("CREATE TABLE k.u (p int PRIMARY KEY) WITH tablets = {'initial_count': 64}");
  EXPECT_FALSE(has_more_pages_after_slow_scan(client, "SELECT * FROM k.u LIMIT 1"));
}

TEST_F(DriverKinds, OneLongPauseCausesNoEmptyPage) {
  run_statement("CREATE TABLE k.u (p int PRIMARY KEY) WITH tablets = {'initial_count': 64}");
  cluster.get_process(1).set_paused(true);
  send_paged_query(client, "SELECT * FROM k.u USING TIMEOUT 1m");
  simulation.run_for(100ms);
  cluster.get_process(0).set_paused(true);
  cluster.get_process(1).set_paused(false);
  simulation.run_for(6s);
  cluster.get_process(0).set_paused(false);
  EXPECT_FALSE(has_more_pages(client));
}

}  // namespace
}  // namespace tabletdb::cql
