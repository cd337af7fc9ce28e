// The output side of a client connection. The responses that become ready while a write is in flight
// leave together in the next write. Single shard.
#pragma once

#include <list>

#include "cql/execution/result_budget.h"
#include "cql/limits.h"
#include "cql/protocol/response.h"
#include "runtime/send_pacer.h"
#include "runtime/transport.h"

namespace tabletdb::cql {

class ResponseWriter {
 public:
  ResponseWriter(Executor& executor, Connection& socket, ResultBudget& budget)
      : executor_(executor), socket_(socket), memory_(budget) {}

  // Writes until `stop` is requested. After a failure, or if the client stops reading, it shuts the socket
  // down and discards all output.
  // While `expects_more_output()`, it waits for `pacer` before each small write.
  Task<> run(SendPacer& pacer, std::function<bool()> expects_more_output, std::stop_token stop);

  // That of the later writes.
  void change_priority(Priority priority) { priority_ = priority; }
  // Later small writes wait this long for further output.
  void set_write_delay(Duration delay) { write_delay_ = delay; }
  void enable_compression() { is_compression_enabled_ = true; }
  [[nodiscard]] bool is_compression_enabled() const { return is_compression_enabled_; }

  void send_response(StreamId stream, const Response& response);
  // Does not copy a large body.
  void send_response(StreamId stream, Response&& response);
  // For a request that is shed. The client gets time to read these from its socket before any later result.
  void send_refusal(StreamId stream, const Response& refusal);
  // Events obey no backpressure, so a client that lets too many accumulate is disconnected.
  void send_event(const Response& event);

  // Until `end_time`, the output is only queued.
  void pause_until(TimePoint end_time) {
    pause_end_time_ = end_time;
    has_output_.notify_one();
  }

  [[nodiscard]] std::size_t get_unsent_bytes() const {
    return writing_.size() + sealed_bytes_ + queued_.size();
  }
  [[nodiscard]] bool is_empty() const { return get_unsent_bytes() == 0; }
  // True while the client reads too slowly. Producers then wait, which bounds the queue.
  [[nodiscard]] bool is_congested() const { return get_unsent_bytes() >= max_connection_output_bytes; }
  // Notified after each write.
  [[nodiscard]] Condition& get_progress_condition() { return progress_; }
  [[nodiscard]] ResultBudget::Output& get_memory() { return memory_; }

 private:
  Task<Result<>> write_with_timeout(BytesView bytes);
  // Runs periodically until the current chunk is written. `check_count` checks have run for that chunk.
  void schedule_stall_check(int check_count);
  void seal_buffer(Bytes buffer);
  [[nodiscard]] std::int64_t get_recent_refusal_count() const;

  Executor& executor_;
  Connection& socket_;
  ResultBudget::Output memory_;
  Priority priority_ = Priority::normal;
  Duration write_delay_{};
  bool is_compression_enabled_ = false;
  TimePoint pause_end_time_ = TimePoint::min();
  // The output, oldest first. Only queued_ is appended to, so no large buffer is reallocated.
  Bytes writing_;
  std::list<Bytes> sealed_buffers_;
  Bytes queued_;
  std::size_t sealed_bytes_ = 0;
  std::int64_t recent_refusal_count_ = 0;
  TimePoint refusal_expiry_time_ = TimePoint::min();
  TimerId stall_timer_{};
  std::size_t queued_event_bytes_ = 0;
  Condition has_output_;
  Condition progress_;
};

}  // namespace tabletdb::cql
