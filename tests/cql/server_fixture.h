// CQL servers on a simulated cluster, and a client for them.
#pragma once

#include "cql/protocol/response.h"
#include "tests/cql/cql_test_support.h"
#include "tests/support/simulated_cluster.h"

namespace tabletdb::cql {

using namespace std::string_literals;

// See cql/execution/challenge_registry.h.
inline bool is_challenge(const CqlResult<Bytes>& response) {
  return !response && response.error().message.contains("can be a delayed one");
}

// Its methods run the simulation.
class SimulatedClient {
 public:
  SimulatedClient(test::SimulatedCluster& cluster, std::size_t node_index,
                  const Bytes& startup_body = encode_startup_body(), bool requests_options = false)
      : simulation_(cluster.get_simulation()),
        runtime_(simulation_.start_process("10.99.0.1").get_runtime()),
        endpoint_{test::SimulatedCluster::get_host(node_index), server::NodeOptions().cql_port},
        socket_(test::require(simulation_.run(
            runtime_.executor, [&] { return runtime_.transport.connect(endpoint_, no_deadline, {}); }))),
        writes_(runtime_.executor) {
    if (requests_options) {
      send_frames(Opcode::options, {});
      EXPECT_TRUE(receive_response());
    }
    send_frames(Opcode::startup, startup_body);
    EXPECT_TRUE(receive_response());
  }

  ~SimulatedClient() {
    socket_->shut_down();
    simulation_.run(runtime_.executor, [&] { return writes_.close(); });
  }

  // Does not wait for the write. REQUIRES: the previous one has ended.
  void send_frames(Opcode opcode, const Bytes& body, StreamId count = 1) {
    Bytes frames;
    for (StreamId stream = 0; stream < count; ++stream) {
      frames += encode_request_frame(stream, opcode, body);
    }
    send_bytes(frames);
    repeatable_frame_ = count == 1 ? frames : Bytes();
  }

  void send_bytes(const Bytes& bytes) {
    writes_.spawn([this, bytes]() -> Task<> { std::ignore = co_await socket_->write(bytes); });
  }

  void send_query(std::string_view text, const std::vector<Bytes>& values = {}, StreamId count = 1) {
    send_frames(Opcode::query, encode_long_string(text) + encode_parameters(values), count);
  }

  // Answers one challenge, as the default retry policy of a driver does.
  CqlResult<Bytes> receive_response() {
    CqlResult<Bytes> response = receive_without_retry();
    if (!is_challenge(response) || repeatable_frame_.empty()) {
      return response;
    }
    send_bytes(repeatable_frame_);
    return receive_without_retry();
  }

  CqlResult<Bytes> receive_without_retry() {
    return simulation_.run(runtime_.executor, [&] { return read_response(*socket_, input_); }, 60s);
  }

  CqlResult<Bytes> run_query(std::string_view text, const std::vector<Bytes>& values = {}) {
    send_query(text, values);
    return receive_response();
  }

 private:
  simulation::Simulation& simulation_;
  Runtime& runtime_;
  Endpoint endpoint_;
  std::unique_ptr<Connection> socket_;
  TaskGroup writes_;
  Bytes input_;
  Bytes repeatable_frame_;
};

// NOLINTNEXTLINE(readability-identifier-naming): matchers follow GoogleTest's convention.
MATCHER_P(SucceedsWithSuffix, suffix, "") {
  *result_listener << (arg ? "" : arg.error().message);
  return arg && arg->ends_with(suffix);
}

class Server : public testing::Test {
 protected:
  explicit Server(std::uint64_t shard_memory_bytes = 32 * mebibyte)
      : cluster({.shard_count = 1,
                 .disk_capacity_bytes = gibibyte,
                 .shard_memory_bytes = shard_memory_bytes,
                 .min_purged_write_time = std::nullopt}) {
    run_statement(
        "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
    run_statement("CREATE TABLE k.t (p int PRIMARY KEY, v blob) WITH tablets = {'initial_count': 2}");
  }

  void run_statement(std::string_view text, const std::vector<Bytes>& values = {}) {
    ASSERT_THAT(client.run_query(text, values), SucceedsWithSuffix("")) << text;
  }

  void set_node_isolated(std::size_t node_index, std::size_t from_index, bool is_isolated) {
    simulation.set_link_blocked(cluster.get_host(node_index), cluster.get_host(from_index), is_isolated);
    simulation.set_link_blocked(cluster.get_host(from_index), cluster.get_host(node_index), is_isolated);
  }

  // The node keeps its record of k.t. Afterwards it reaches the other nodes, but not etcd.
  void run_without_node(std::size_t node_index, const std::vector<std::string_view>& schema_statements) {
    const auto find_table = [&] {
      return cluster.get_shard(node_index).view.get_snapshot()->find_table("k", "t");
    };
    const topology::TablePointer table = find_table();
    cluster.set_metadata_reachable(node_index, false);
    set_node_isolated(node_index, 0, true);
    simulation.run_for(3s);
    for (const std::string_view statement : schema_statements) {
      run_statement(statement);
    }
    set_node_isolated(node_index, 0, false);
    simulation.run_for(3s);
    cluster.get_metadata_server().set_max_watch_delay(1h);
    ASSERT_EQ(find_table(), table);
  }

  std::size_t count_hits(std::size_t node_index, const std::string& name) {
    return cluster.get_shard(node_index).runtime.sync_points.get_hit_count(name);
  }

  test::SimulatedCluster cluster;
  simulation::Simulation& simulation = cluster.get_simulation();
  SimulatedClient client{cluster, 0};
};

}  // namespace tabletdb::cql
