// Clients that send schema statements with given timestamps.
#pragma once

#include "tests/cql/server_fixture.h"

namespace tabletdb::cql {

// NOLINTNEXTLINE(readability-identifier-naming): matchers follow GoogleTest's convention.
MATCHER(IsNotRun, "") {
  *result_listener << (arg ? "which succeeded" : arg.error().message);
  return !arg && arg.error().message.contains("The statement was not run");
}

class StatementOrderTest : public Server {
 protected:
  WallTime get_time() { return cluster.get_shard(0).runtime.cluster_clock.get_upper_bound(); }

  static Bytes encode_driver_startup(std::string_view driver_name) {
    return serialize_integer<std::uint16_t>(2) + encode_startup_body().substr(2) +
           encode_short_string("DRIVER_NAME") + encode_short_string(driver_name);
  }

  static void send_with_timestamp(SimulatedClient& sender, std::string_view text, WallTime time) {
    sender.send_frames(Opcode::query, encode_long_string(text) + Bytes("\x00\x01\x20", 3) +
                                          serialize_integer<std::int64_t>(time.time_since_epoch().count()));
  }

  static CqlResult<Bytes> run_with_timestamp(SimulatedClient& sender, std::string_view text, WallTime time) {
    send_with_timestamp(sender, text, time);
    return sender.receive_response();
  }

  // The request arrives now, and its client no longer waits for it.
  static CqlResult<Bytes> deliver_abandoned(SimulatedClient& sender, std::string_view text, WallTime time) {
    send_with_timestamp(sender, text, time);
    return sender.receive_without_retry();
  }

  void expect_row() {
    EXPECT_THAT(client.run_query("SELECT v FROM k.t"), SucceedsWithSuffix(encode_long_string("*")));
  }

  void expect_no_row() {
    EXPECT_THAT(client.run_query("SELECT count(*) FROM k.t"),
                SucceedsWithSuffix(serialize_integer<std::int64_t>(0)));
  }

  SyncPoints& hold_truncate(SimulatedClient& sender) {
    run_statement(insert);
    SyncPoints& points = cluster.get_shard(0).runtime.sync_points;
    points.hold("topology.tablets_written");
    sender.send_query("TRUNCATE k.t");
    EXPECT_TRUE(simulation.run_until([&] { return points.get_held_count("topology.tablets_written") > 0; }));
    return points;
  }

  static constexpr std::string_view insert = "INSERT INTO k.t (p, v) VALUES (1, 0x2a)";
  static constexpr std::string_view creation = "CREATE TABLE k.t (p int PRIMARY KEY, v blob)";
};

}  // namespace tabletdb::cql
