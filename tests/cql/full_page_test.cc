// Every page but the last has exactly the requested number of rows, or its request fails.
#include "cql/values/value.h"
#include "tests/cql/server_fixture.h"

namespace tabletdb::cql {
namespace {

class FullPages : public Server {
 protected:
  static constexpr std::int32_t page_size = 100;

  FullPages() : Server(512 * mebibyte) {}

  void insert_rows(int row_count, std::size_t value_bytes) {
    for (int key = 0; key < row_count; ++key) {
      run_statement("INSERT INTO k.t (p, v) VALUES (?, ?)",
                    {serialize_integer(key), Bytes(value_bytes, 'v')});
    }
  }

  // Each of the rows repeats a static value of 1 MiB.
  void create_large_rows(int row_count) {
    run_statement("CREATE TABLE k.large (p int, c int, s blob STATIC, PRIMARY KEY (p, c))");
    run_statement("UPDATE k.large SET s = ? WHERE p = 0", {Bytes(mebibyte, 's')});
    for (int index = 0; index < row_count; ++index) {
      run_statement(fmt::format("INSERT INTO k.large (p, c) VALUES (0, {})", index));
    }
  }

  // Node 1 runs for only 0.2 ms in every `pause`.
  void slow_down_replica(int step_count, Duration pause) {
    for (int step = 0; step < step_count; ++step) {
      cluster.get_process(1).set_paused(true);
      simulation.run_for(pause);
      cluster.get_process(1).set_paused(false);
      simulation.run_for(200us);
    }
  }

  // At ALL.
  static void send_paged_query(SimulatedClient& reader, std::string_view query, StreamId count = 1,
                               std::int32_t row_count = page_size) {
    reader.send_frames(Opcode::query,
                       encode_long_string(query) + "\x00\x05\x04"s + serialize_integer(row_count), count);
  }

  static bool has_more_pages(SimulatedClient& reader) {
    const CqlResult<Bytes> response = reader.receive_response();
    EXPECT_TRUE(response) << response.error().message;
    return response && (response->at(7) & 0x02) != 0;
  }
};

TEST_F(FullPages, SlowScanHasNoEmptyPage) {
  run_statement("CREATE TABLE k.u (p int PRIMARY KEY) WITH tablets = {'initial_count': 64}");
  send_paged_query(client, "SELECT * FROM k.u");
  slow_down_replica(30, 400ms);
  EXPECT_FALSE(has_more_pages(client));
}

TEST_F(FullPages, SlowScanHasNoShortPage) {
  run_statement("CREATE TABLE k.u (p int PRIMARY KEY) WITH tablets = {'initial_count': 64}");
  run_statement("INSERT INTO k.u (p) VALUES (1)");
  send_paged_query(client, "SELECT * FROM k.u WHERE token(p) >= token(1)");
  slow_down_replica(30, 400ms);
  EXPECT_FALSE(has_more_pages(client));
}

TEST_F(FullPages, PauseOfTheCoordinatorDoesNotEndAPage) {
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

TEST_F(FullPages, PageFailsAfterTwoMinutesUnlessItsTimeoutIsLonger) {
  run_statement("CREATE TABLE k.u (p int PRIMARY KEY) WITH tablets = {'initial_count': 256}");
  SimulatedClient second_client(cluster, 0);
  send_paged_query(client, "SELECT * FROM k.u");
  send_paged_query(second_client, "SELECT * FROM k.u USING TIMEOUT 10m");
  slow_down_replica(130, 1s);
  EXPECT_THAT(client.receive_response(), FailsWithCql(CqlErrorCode::read_timeout, "USING TIMEOUT"));
  EXPECT_FALSE(has_more_pages(second_client));
}

TEST_F(FullPages, PagesWaitForMemory) {
  constexpr StreamId request_count = 2000;
  insert_rows(10, 1);
  send_paged_query(client, "SELECT * FROM k.t WHERE p IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9)", request_count);
  int short_page_count = 0;
  for (StreamId index = 0; index < request_count; ++index) {
    short_page_count += has_more_pages(client) ? 1 : 0;
  }
  EXPECT_EQ(short_page_count, 0);
  EXPECT_GT(count_hits(0, "cql.select_waited_for_memory"), 0);
}

TEST_F(FullPages, PageOfLargeRowsIsFull) {
  insert_rows(page_size + 1, 32 * kibibyte);
  send_paged_query(client, "SELECT v FROM k.t");
  EXPECT_EQ(client.receive_response().value().size() / (32 * kibibyte), page_size);
}

TEST_F(FullPages, PageAboveTheSizeLimitFailsAndNamesThePageSize) {
  create_large_rows(200);
  send_paged_query(client, "SELECT * FROM k.large", 1, 5000);
  EXPECT_THAT(client.receive_response(),
              FailsWithCql(CqlErrorCode::invalid, "only 127 of the 5000 rows of a page fit"));
}

TEST_F(FullPages, SmallReadsGoOnWhileALargePageIsUnread) {
  create_large_rows(120);
  insert_rows(1, 1);
  SimulatedClient stalled(cluster, 0);
  send_paged_query(stalled, "SELECT * FROM k.large", 1, 5000);
  simulation.run_for(1s);
  const TimePoint start_time = simulation.get_executor().get_time();
  EXPECT_THAT(client.run_query("SELECT v FROM k.t WHERE p = 0"), SucceedsWithSuffix("v"));
  EXPECT_LT(simulation.get_executor().get_time() - start_time, 200ms);
}

}  // namespace
}  // namespace tabletdb::cql
