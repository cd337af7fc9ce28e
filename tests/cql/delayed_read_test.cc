// Reads of data that is refreshed before its TTL ends, through a coordinator that pauses.
#include "tests/cql/server_fixture.h"

namespace tabletdb::cql {
namespace {

class DelayedRead : public Server {
 protected:
  // Pauses node 0 at each point of `query`, `pause_count` times in a row, while node 1 runs `refresh`.
  std::vector<CqlResult<Bytes>> query_across_pauses(std::string_view refresh, std::string_view query,
                                                    int pause_count = 1) {
    SimulatedClient writer(cluster, 1);
    const Clock& clock = cluster.get_shard(1).runtime.executor;
    std::vector<CqlResult<Bytes>> responses;
    for (Duration delay = 50us; delay < 5ms; delay += delay / 4) {
      simulation.run_for(5s);
      run_statement(refresh);
      const std::size_t repetition_count = count_hits(0, "cql.select_repeated_round");
      const auto is_repeated = [&] { return count_hits(0, "cql.select_repeated_round") > repetition_count; };
      client.send_query(query);
      for (int pause_index = 0; pause_index < pause_count; ++pause_index) {
        if (pause_index > 0 && !simulation.run_until(is_repeated, 2s)) {
          break;
        }
        simulation.run_for(delay);
        cluster.get_process(0).set_paused(true);
        for (const TimePoint end_time = clock.get_time() + 3200ms; clock.get_time() < end_time;) {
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

TEST_F(DelayedRead, DISABLED_FindsARefreshedRowAfterTwoPauses) {
  for (const auto& response : query_across_pauses(refresh_row, "SELECT v FROM k.t WHERE p = 1", 2)) {
    EXPECT_TRUE(!response || response->ends_with("live")) << "the refreshed row is missing";
  }
}

}  // namespace
}  // namespace tabletdb::cql
