// One CQL connection with many requests in flight. The requests that are made while a write is in progress,
// or in one step of the event loop, share the next system call. Single shard.
#pragma once

#include <memory>
#include <vector>

#include "bench/protocol.h"
#include "runtime/task_group.h"
#include "runtime/transport.h"

namespace tabletdb::bench {

class CqlConnection {
 public:
  static constexpr std::size_t stream_count = 32'768;

  CqlConnection(Executor& executor, std::unique_ptr<Connection> connection);

  // Returns what decode_response() does, `timeout` or `connection_lost`. `tablet_payload`, unless null,
  // receives that of the response.
  Task<Result<Bytes>> call(Opcode opcode, BytesView body, TimePoint deadline,
                           Bytes* tablet_payload = nullptr);
  [[nodiscard]] bool is_open() const { return !failure_; }
  // Includes the requests that have timed out and were never answered.
  [[nodiscard]] std::size_t get_in_flight_count() const { return calls_.size() - free_streams_.size(); }

  // Fails the calls in flight and all later ones. Idempotent.
  void shut_down(Error cause);
  // Waits until the connection has failed or was shut down, and returns the cause.
  // REQUIRES: has completed before destruction.
  Task<Error> wait_until_closed();

 private:
  struct PendingCall {
    Bytes* tablet_payload = nullptr;
    TimePoint deadline;
    std::optional<Result<Bytes>> response;
    Condition answered;
  };

  Task<Result<>> send_requests();
  Task<Result<>> receive_responses();
  // One timer serves all calls; one for each would take a tenth of the generator's time.
  Task<> expire_calls();
  Task<> shut_down_on_error(Task<Result<>> task);
  Result<> deliver_responses(BytesView& input);

  std::unique_ptr<Connection> connection_;
  Endpoint peer_;
  std::vector<PendingCall*> calls_;  // By stream. Null if the stream is free or its call has timed out.
  std::vector<bool> is_stream_used_;
  std::vector<std::int16_t> free_streams_;
  Bytes output_;
  Condition has_output_;
  TimePoint earliest_deadline_ = no_deadline;  // Its call may have ended.
  Condition deadline_changed_;
  std::optional<Error> failure_;
  TaskGroup tasks_;
};

}  // namespace tabletdb::bench
