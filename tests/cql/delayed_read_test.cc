// Reads of data that is refreshed before its TTL ends, through a coordinator that pauses.
#include "tests/cql/server_fixture.h"

namespace tabletdb::cql {
namespace {

class DelayedRead : public Server {
 protected:
  // Pauses node 0 at each point of `query`, `pause_count` times in a row, while node 1 runs `refresh`.
  std::vector<CqlResult<Bytes>> query_across_pauses(std::string_view refresh, std::string_view query,
                                                    int pause_count = 1, Duration pause = 3200ms) {
    SimulatedClient writer(cluster, 1);
    const Clock& clock = cluster.get_shard(1).runtime.executor;
    std::vector<CqlResult<Bytes>> responses;
    for (Duration delay = 50us; delay < 5ms; delay += delay / 4) {
      simulation.run_for(5s);
      run_statement(refresh);
      const std::size_t repetition_count = count_hits(0, "coordinator.read.repeated_after_expiry");
      const auto is_repeated = [&] {
        return count_hits(0, "coordinator.read.repeated_after_expiry") > repetition_count;
      };
      client.send_query(query);
      for (int pause_index = 0; pause_index < pause_count; ++pause_index) {
        if (pause_index > 0 && !simulation.run_until(is_repeated, 2s)) {
          break;
        }
        simulation.run_for(delay);
        cluster.get_process(0).set_paused(true);
        for (const TimePoint end_time = clock.get_time() + pause; clock.get_time() < end_time;) {
          EXPECT_THAT(writer.run_query(refresh), SucceedsWithSuffix(""));
          simulation.run_for(200ms);
        }
        cluster.get_process(0).set_paused(false);
      }
      responses.push_back(client.receive_response());
    }
    return responses;
  }

  static constexpr std::string_view refresh_row = "INSERT INTO k.t (p, v) VALUES (1, 0x6c697665) USING TTL 3";
};

TEST_F(DelayedRead, FindsARefreshedRow) {
  for (const std::string_view query : {"SELECT v FROM k.t WHERE p = 1", "SELECT v FROM k.t"}) {
    EXPECT_THAT(query_across_pauses(refresh_row, query), testing::Each(SucceedsWithSuffix("live"))) << query;
  }
}

TEST_F(DelayedRead, FindsAnElementOfARefreshedList) {
  run_statement("CREATE TABLE k.lists (p int PRIMARY KEY, l list<int>)");
  EXPECT_THAT(query_across_pauses("UPDATE k.lists USING TTL 3 SET l = l + [1] WHERE p = 1",
                                  "UPDATE k.lists USING TTL 3 SET l[0] = 2 WHERE p = 1"),
              testing::Each(SucceedsWithSuffix("")));
}

TEST_F(DelayedRead, FindsARefreshedRowAfterTwoPauses) {
  EXPECT_THAT(query_across_pauses(refresh_row, "SELECT v FROM k.t WHERE p = 1 USING TIMEOUT 10s", 2),
              testing::Each(SucceedsWithSuffix("live")));
  EXPECT_GT(count_hits(0, "coordinator.read.repeated_after_expiry"), 1);
}

// Each read starts half a second before the end of the TTL, and ends 0.3 s after it.
TEST_F(DelayedRead, FindsARowThatIsRefreshedInItsLastSecond) {
  SimulatedClient writer(cluster, 1);
  run_statement("CREATE TABLE k.large (p int, c int, v blob, PRIMARY KEY (p, c))");
  for (int index = 0; index < 3; ++index) {
    run_statement(fmt::format("INSERT INTO k.large (p, c, v) VALUES (1, {}, ?)", index),
                  {Bytes(mebibyte, 'v')});
  }
  const Bytes row_count = serialize_integer<std::int64_t>(4);
  for (const auto& [refresh, query, suffix] :
       {std::tuple(refresh_row, "SELECT v FROM k.t WHERE p = 1", "live"s),
        std::tuple(std::string_view("INSERT INTO k.large (p, c) VALUES (1, 3) USING TTL 3"),
                   "SELECT count(*) FROM k.large WHERE p = 1", row_count)}) {
    for (Duration delay = 50us; delay < 50ms; delay += delay / 4) {
      const WallTime now = cluster.get_shard(0).runtime.cluster_clock.get_lower_bound();
      simulation.run_for(std::chrono::floor<std::chrono::seconds>(now) + 2100ms - now);
      run_statement(refresh);
      simulation.run_for(2400ms);
      client.send_query(query);
      simulation.run_for(delay);
      cluster.get_process(0).set_paused(true);
      EXPECT_THAT(writer.run_query(refresh), SucceedsWithSuffix(""));
      simulation.run_for(800ms);
      cluster.get_process(0).set_paused(false);
      EXPECT_THAT(client.receive_response(), SucceedsWithSuffix(suffix)) << query << ", " << delay / 1us;
    }
  }
}

TEST_F(DelayedRead, EndsAlthoughRowsExpireDuringEveryAttempt) {
  run_statement("CREATE TABLE k.u (p int, c int, PRIMARY KEY (p, c))");
  for (int ttl = 1; ttl < 60; ++ttl) {
    run_statement(fmt::format("INSERT INTO k.u (p, c) VALUES (1, {0}) USING TTL {0}", ttl));
  }
  for (const std::size_t node_index : {1, 2}) {
    simulation.set_link_delay(cluster.get_host(node_index), cluster.get_host(0), 1100ms);
  }
  simulation.run_for(20s);
  // The delays are random, so a single read can end within its first second.
  for (int index = 0; index < 10; ++index) {
    EXPECT_THAT(client.run_query("SELECT max(c) FROM k.u WHERE p = 1 USING TIMEOUT 20s"),
                SucceedsWithSuffix(serialize_integer(59)));
  }
  EXPECT_GT(count_hits(0, "coordinator.read.repeated_after_expiry"), 0);
}

}  // namespace
}  // namespace tabletdb::cql
