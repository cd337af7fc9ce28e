// Fairness and shedding, as the clients of a simulated cluster see them.
#include <deque>

#include "cql/admission/request_queue.h"
#include "tests/cql/server_fixture.h"

namespace tabletdb::cql {
namespace {

class Overload : public Server {
 protected:
  static constexpr std::string_view insert_text = "INSERT INTO k.t (p) VALUES (1)";
  static constexpr Duration cycle_duration = 200ms;

  Overload() : Server(512 * mebibyte) {}

  SimulatedClient& add_connection(std::string_view application) {
    return connections.emplace_back(cluster, 0,
                                    serialize_integer<std::uint16_t>(2) + encode_short_string("CQL_VERSION") +
                                        encode_short_string("3.0.0") +
                                        encode_short_string("APPLICATION_NAME") +
                                        encode_short_string(application));
  }

  static void send_inserts(SimulatedClient& sender, int count, std::string_view text = insert_text) {
    const Bytes frame =
        encode_request_frame(0, Opcode::query, encode_long_string(text) + encode_parameters({}));
    Bytes frames;
    for (int index = 0; index < count; ++index) {
      frames += frame;
    }
    sender.send_bytes(frames);
  }

  // The other replicas run for a moment at the end of the cycle, which completes the running requests once.
  void run_slow_cycle() {
    for (const bool is_paused : {true, false}) {
      cluster.get_process(1).set_paused(is_paused);
      cluster.get_process(2).set_paused(is_paused);
      simulation.run_for(is_paused ? cycle_duration - 1ms : 1ms);
    }
  }

  // Returns the number of those that are Overloaded. The others must succeed.
  static std::uint64_t receive_responses(SimulatedClient& receiver, int count) {
    std::uint64_t overloaded_count = 0;
    for (int index = 0; index < count && !HasFailure(); ++index) {
      if (const CqlResult<Bytes> response = receiver.receive_response(); !response) {
        EXPECT_EQ(response.error().code, CqlErrorCode::overloaded) << response.error().message;
        ++overloaded_count;
      }
    }
    return overloaded_count;
  }

  std::uint64_t get_shed_count() { return cluster.get_shard(0).cql->get_statistics().shed_request_count; }
  TimePoint get_time() { return simulation.get_executor().get_time(); }

  // The longest of several executions by `client`.
  Duration measure_latency(std::string_view text) {
    Duration latency{};
    for (int count = 0; count < 5; ++count) {
      const TimePoint start_time = get_time();
      run_statement(text);
      latency = std::max(latency, get_time() - start_time);
    }
    return latency;
  }

  std::deque<SimulatedClient> connections;
};

TEST_F(Overload, BacklogThatTakesSecondsToDrainIsNotShed) {
  constexpr int request_count = 30'000;
  send_inserts(client, request_count);
  for (int cycle = 0; cycle < 12; ++cycle) {
    run_slow_cycle();
  }
  EXPECT_EQ(receive_responses(client, request_count), 0);
}

TEST_F(Overload, ClientThatStaysASecondBehindIsNotShed) {
  constexpr int initial_count = 10'000;
  constexpr int cycle_count = 40;
  constexpr int count_per_cycle = 2100;  // About what a cycle completes.
  send_inserts(client, initial_count);
  for (int cycle = 0; cycle < cycle_count; ++cycle) {
    run_slow_cycle();
    send_inserts(client, count_per_cycle);
  }
  const std::uint64_t completed_count =
      cluster.get_shard(0).cql->get_request_statistics().writes.get_request_count();
  EXPECT_LT(completed_count, (cycle_count + 1) * count_per_cycle) << "the client has caught up";
  EXPECT_EQ(receive_responses(client, initial_count + (cycle_count * count_per_cycle)), 0);
}

TEST_F(Overload, BacklogThatExceedsItsMemoryIsShedAlthoughItsAgeIsUnknown) {
  constexpr int request_count = 100'000;
  const std::string text = fmt::format("{:500}", insert_text);
  send_inserts(client, request_count, text);
  for (const TimePoint end_time = get_time() + RequestQueue::max_wait + 500ms; get_time() < end_time;) {
    run_slow_cycle();
  }
  EXPECT_GT(get_shed_count(), 0);
  const std::uint64_t overloaded_count = receive_responses(client, request_count);
  EXPECT_EQ(overloaded_count, get_shed_count());
}

TEST_F(Overload, LastingOverloadIsShedAndTheAdmittedRequestsSucceed) {
  constexpr int request_count = 120'000;
  send_inserts(client, request_count);
  const TimePoint shedding_time = get_time() + RequestQueue::max_wait;
  while (get_time() < shedding_time + 1s) {
    ASSERT_TRUE(get_time() >= shedding_time || get_shed_count() == 0) << "a burst was shed";
    run_slow_cycle();
  }
  // Unread refusals must not fill the memory for results. 1 MiB holds fewer than 23,000.
  EXPECT_GT(get_shed_count(), 0);
  EXPECT_LT(get_shed_count(), 23'000);
  const std::uint64_t overloaded_count = receive_responses(client, request_count);
  EXPECT_EQ(overloaded_count, get_shed_count());
  run_statement(insert_text);
  for (const auto& [identity, load] : cluster.get_shard(0).cql->list_connections()) {
    EXPECT_GT(load.shed_requests_per_second, 0);
    EXPECT_GT(load.waiting_request_count, 100);
  }
}

TEST_F(Overload, BackfillOnManyConnectionsTakesNothingFromAClientWithinItsShare) {
  constexpr StreamId live_request_count = 300;
  for (int count = 0; count < 32; ++count) {
    add_connection("backfill");
  }
  for (SimulatedClient& connection : connections) {
    send_inserts(connection, 1000);
  }
  for (int cycle = 0; cycle < 8; ++cycle) {
    client.send_query("INSERT INTO k.t (p) VALUES (2)", {}, live_request_count);
    run_slow_cycle();
    const TimePoint resume_time = get_time();
    ASSERT_EQ(receive_responses(client, live_request_count), 0) << cycle;
    ASSERT_LT((get_time() - resume_time) / 1us, 3000) << cycle;
  }
}

TEST_F(Overload, BackfillThatSaturatesTheCpuDelaysAnotherClientLittle) {
  constexpr int request_count = 20'000;
  SimulatedClient& backfill = add_connection("backfill");
  simulation.set_step_duration(20us);
  const Duration idle_latency = measure_latency(insert_text);
  send_inserts(backfill, request_count);
  for (const TimePoint end_time = get_time() + 300ms; get_time() < end_time;) {
    run_statement(insert_text);
  }
  EXPECT_LT(measure_latency(insert_text) / 1us, 3 * idle_latency / 1us);
  EXPECT_LT(cluster.get_shard(0).cql->get_request_statistics().writes.get_request_count(), request_count);
  simulation.set_step_duration({});
  EXPECT_EQ(receive_responses(backfill, request_count), 0);
}

TEST_F(Overload, ResponsesToAWaitingClientWithLowPriorityShareTheirPackets) {
  constexpr int connection_count = 128;
  constexpr int count_per_connection = 200;
  for (int count = 0; count < connection_count; ++count) {
    add_connection("backfill");
  }
  simulation.set_step_duration(50us);
  for (SimulatedClient& connection : connections) {
    send_inserts(connection, count_per_connection);
  }
  std::uint64_t sent_bytes = 0;
  std::uint64_t packet_count = 0;
  std::uint64_t live_count = 0;
  const auto count_packets = [&] {
    const std::uint64_t byte_count = simulation.get_sent_bytes(cluster.get_host(0), "10.99.0.1");
    packet_count += byte_count > std::exchange(sent_bytes, byte_count) ? 1 : 0;
    return false;
  };
  // Returns the number of writes in a packet.
  const auto run_beside_live_client = [&](Duration duration) {
    const auto& writes = cluster.get_shard(0).cql->get_request_statistics().writes;
    const std::uint64_t initial_count = writes.get_request_count();
    packet_count = 0;
    for (auto cycle = duration / 100ms; cycle > 0; --cycle, ++live_count) {
      client.send_query(insert_text);
      std::ignore = simulation.run_until(count_packets, 100ms);
    }
    return static_cast<double>(writes.get_request_count() - initial_count) / packet_count;
  };
  run_beside_live_client(2s);
  EXPECT_GT(run_beside_live_client(1s), 8);
  simulation.set_step_duration({});
  EXPECT_EQ(receive_responses(client, live_count), 0);
  for (SimulatedClient& connection : connections) {
    EXPECT_EQ(receive_responses(connection, count_per_connection), 0);
  }
}

TEST_F(Overload, BackfillOnAVerySlowCoreFailsNoOtherClient) {
  SimulatedClient& backfill = add_connection("backfill");
  simulation.set_step_duration(400us);
  send_inserts(backfill, 20'000);
  for (const TimePoint end_time = get_time() + 20s; get_time() < end_time && !HasFailure();) {
    EXPECT_TRUE(client.run_query(insert_text)) << "a write of the other client has failed";
  }
  simulation.set_step_duration({});
}

TEST_F(Overload, ConcurrentScansDelayAnotherClientLittle) {
  constexpr StreamId scan_count = 100;
  run_statement(
      "CREATE TABLE k.large (p int, c int, v blob, PRIMARY KEY (p, c)) WITH tablets = {'initial_count': 16}");
  for (int index = 0; index < 3000; ++index) {
    run_statement(fmt::format("INSERT INTO k.large (p, c, v) VALUES ({}, {}, ?)", index % 100, index),
                  {Bytes(1000, 'x')});
  }
  SimulatedClient& scanner = add_connection("scan");
  simulation.set_step_duration(400us);
  scanner.send_query("SELECT count(v) FROM k.large", {}, scan_count);
  for (const TimePoint end_time = get_time() + 3s; get_time() < end_time;) {
    run_statement(insert_text);
  }
  EXPECT_LT(measure_latency(insert_text) / 1ms, 600);
  EXPECT_LT(cluster.get_shard(0).cql->get_request_statistics().reads.get_request_count(), scan_count);
  simulation.set_step_duration({});
  for (StreamId index = 0; index < scan_count; ++index) {
    ASSERT_THAT(scanner.receive_response(), SucceedsWithSuffix(serialize_integer<std::int64_t>(3000)));
  }
}

TEST_F(Overload, UnreadPagesOnManyConnectionsDelayNoLargeReadOfAnotherClient) {
  run_statement("CREATE TABLE k.large (p int, c int, v blob, PRIMARY KEY (p, c))");
  for (int index = 0; index < 100; ++index) {
    run_statement(fmt::format("INSERT INTO k.large (p, c, v) VALUES (1, {}, ?)", index),
                  {Bytes(100'000, 'x')});
  }
  for (int count = 0; count < 12; ++count) {
    add_connection("export").send_query("SELECT * FROM k.large");
  }
  simulation.run_for(500ms);
  EXPECT_LT(measure_latency("SELECT * FROM k.large WHERE p = 1 LIMIT 10") / 1ms, 100);
}

TEST_F(Overload, RunningScansOfOneClientDelayNoScanOfAnother) {
  run_statement("CREATE TABLE k.large (p int PRIMARY KEY, v blob) WITH tablets = {'initial_count': 16}");
  for (int index = 0; index < 3000; ++index) {
    run_statement(fmt::format("INSERT INTO k.large (p, v) VALUES ({}, ?)", index), {Bytes(1000, 'x')});
  }
  const std::string point = "scan.before_admission";
  for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
    cluster.get_shard(index).runtime.sync_points.hold(point, SyncPoints::HoldMode::cancellable, 2);
  }
  add_connection("analytics").send_query("SELECT count(v) FROM k.large", {}, 10);
  simulation.run_for(200ms);
  for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
    ASSERT_EQ(cluster.get_shard(index).runtime.sync_points.get_held_count(point), 2);
  }
  EXPECT_LT(measure_latency("SELECT count(v) FROM k.large") / 1ms, 100);
  EXPECT_GT(count_hits(0, "cql.scan.used_replica_result"), 0);
}

TEST_F(Overload, CloseAnswersTheWaitingRequests) {
  constexpr StreamId request_count = 3000;
  cluster.get_process(1).set_paused(true);
  cluster.get_process(2).set_paused(true);
  client.send_query(insert_text, {}, request_count);
  simulation.run_for(50ms);
  TaskGroup closer(cluster.get_shard(0).runtime.executor);
  closer.spawn(cluster.get_shard(0).cql->close());
  simulation.run_for(50ms);
  cluster.get_process(1).set_paused(false);
  cluster.get_process(2).set_paused(false);
  int refused_count = 0;
  for (StreamId index = 0; index < request_count; ++index) {
    if (const CqlResult<Bytes> response = client.receive_response(); !response) {
      ASSERT_THAT(response, FailsWithCql(CqlErrorCode::is_bootstrapping, "shutting down"));
      ++refused_count;
    }
  }
  EXPECT_GT(refused_count, 0);
  EXPECT_TRUE(simulation.run_until([&] { return closer.get_task_count() == 0; }));
}

}  // namespace
}  // namespace tabletdb::cql
