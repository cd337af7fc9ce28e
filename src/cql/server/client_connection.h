// One client's socket: cuts the input into frames, and runs each request in its own task. It stops reading
// while the connection or the shard has too much in flight, which absorbs a burst. If that lasts, the client
// offers more than the cluster can do, and its queue would grow until every request timed out; the excess is
// then refused with Overloaded. Single shard.
#pragma once

#include "cql/server/request_handler.h"
#include "runtime/task_group.h"

namespace tabletdb::cql {

class ClientConnection {
 public:
  ClientConnection(ShardContext& shard, std::unique_ptr<Connection> socket);

  // Serves until the input ends or `stop` is requested, then lets the driver move away, answers the requests
  // in flight and closes.
  Task<> run(std::stop_token stop);
  [[nodiscard]] std::pair<ClientIdentity, ClientLoad> describe_client() { return handler_.describe_client(); }
  // Does nothing unless the client has registered for `type`.
  void send_event(EventType type, const Response& event);
  [[nodiscard]] bool is_registered_for(EventType type) const { return handler_.is_registered_for(type); }
  [[nodiscard]] DriverKind get_driver_kind() const { return handler_.get_driver_kind(); }
  void pause_responses(TimePoint end_time) { writer_.pause_until(end_time); }

 private:
  // The body of a frame that does not fit into the buffer. Without a permit, it is discarded as it arrives.
  struct LargeBody {
    std::size_t missing_bytes = 0;
    Bytes bytes;
    Semaphore::Permit permit;
  };

  Task<> drain_client();
  Task<> wait_for_idle_input();

  // The functions that read fail when the connection must close.
  Task<> run_reader();
  Task<Result<>> read_frames();
  Task<Result<>> fill_buffer();
  // This connection's share of the shard's socket buffers, and more while reads fill the buffer. A backlog
  // then moves from the socket to the requests in flight, where it is counted.
  [[nodiscard]] std::size_t choose_buffer_bytes();
  Task<Result<>> read_large_frame(FrameHeader header, std::size_t memory_bytes);
  // Reads as much as the shard's memory for incomplete frames allows, and then waits for the body's permit.
  Task<Result<>> admit_body(LargeBody& body, Semaphore& budget, std::size_t memory_bytes);
  Task<Result<>> read_missing_bytes(LargeBody& body);
  // Runs while `body` arrives.
  Task<> refuse_if_stalled(StreamId stream, LargeBody& body, const Semaphore& budget, std::stop_token stop);
  Task<> wait_for_capacity();
  [[nodiscard]] bool has_capacity() const;
  // Call for each request that waits for capacity or is shed.
  void record_backlog();
  [[nodiscard]] bool should_shed_request(const FrameHeader& header) const;
  void start_request(const FrameHeader& header, Bytes body, Semaphore::Permit memory_permit);

  ShardContext& shard_;
  std::unique_ptr<Connection> socket_;
  TaskGroup socket_tasks_;
  TaskGroup request_tasks_;
  ResponseWriter writer_;
  RequestHandler handler_;
  Bytes buffer_;
  BytesView unread_;              // Points into buffer_.
  std::size_t filled_bytes_ = 0;  // Of buffer_, after the last read.
  Semaphore::Permit burst_buffer_permit_;
  TimePoint backlog_start_time_;
  TimePoint backlog_end_time_ = TimePoint::min();
  std::size_t draining_read_count_ = 0;
  const Response overload_response_;
  std::uint64_t request_count_ = 0;
  bool has_input_ended_ = false;
  Condition input_ended_;
};

}  // namespace tabletdb::cql
