#pragma once

#include "tests/support/cql_frames.h"
#include "tests/support/simulated_cluster.h"

namespace tabletdb::replica {

// Writes at a fixed rate over one CQL connection, and measures latency from the intended send time.
class FixedRateWriter {
 public:
  explicit FixedRateWriter(Runtime& runtime) : runtime_(runtime) {}

  Task<> run(Endpoint endpoint, Duration interval, std::stop_token stop) {
    const auto socket = test::require(co_await runtime_.transport.connect(endpoint, no_deadline, {}));
    test::require(co_await socket->write(
        cql::encode_request_frame(0, cql::Opcode::startup, cql::encode_startup_body())));
    TaskGroup reader(runtime_.executor);
    reader.spawn(read_responses(*socket));
    TimePoint send_time = runtime_.executor.get_time();
    for (cql::StreamId stream = 1; co_await sleep_until(send_time += interval, stop); ++stream) {
      const Bytes body =
          cql::encode_long_string(
              fmt::format("INSERT INTO test_rf3.rows (key, position, value) VALUES ({}, 1, 0x00)", stream)) +
          cql::encode_parameters();
      send_times_[stream] = send_time;
      test::require(co_await socket->write(cql::encode_request_frame(stream, cql::Opcode::query, body)));
    }
    while (!send_times_.empty()) {
      co_await sleep_for(10ms);
    }
    socket->shut_down();
    co_await reader.join();
  }

  std::vector<Duration> latencies;
  std::size_t failure_count = 0;

 private:
  Task<> read_responses(Connection& socket) {
    Bytes input;
    Bytes buffer(4 * kibibyte, '\0');
    while (const auto size = co_await socket.read_some(buffer)) {
      input.append(buffer, 0, *size);
      for (auto header = cql::decode_frame_header(input);
           header && input.size() >= cql::frame_header_bytes + header->body_bytes;
           header = cql::decode_frame_header(input)) {
        failure_count += header->opcode == cql::Opcode::error ? 1 : 0;
        if (const auto sent = send_times_.extract(header->stream)) {
          latencies.push_back(runtime_.executor.get_time() - sent.mapped());
        }
        input.erase(0, cql::frame_header_bytes + header->body_bytes);
      }
    }
  }

  Runtime& runtime_;
  std::map<cql::StreamId, TimePoint> send_times_;
};

}  // namespace tabletdb::replica
