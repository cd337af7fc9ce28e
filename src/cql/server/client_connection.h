// One client's socket: cuts the input into frames, passes them through the shard's request queue, and runs
// each request in its own task. It takes no further frame while one gets no permit. Single shard.
#pragma once

#include "cql/server/client_input.h"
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
  // The body of a frame that does not fit into the buffer, or a piece of it.
  struct LargeBody {
    std::size_t missing_bytes = 0;
    Bytes bytes;
    Semaphore::Permit piece_permit;
    std::optional<RequestPermit> permit;  // Without either permit, the bytes are discarded as they arrive.
  };

  Task<> drain_client();
  Task<> wait_for_idle_input();

  // The functions that read fail when the connection must close.
  Task<> run_reader();
  Task<Result<>> read_frames();
  Task<Result<>> fill_buffer();
  // This connection's share of the shard's socket buffers, and more while reads fill the buffer. A backlog
  // then moves from the socket to the request queue.
  [[nodiscard]] std::size_t choose_buffer_bytes(bool is_shedding);
  [[nodiscard]] std::size_t get_buffer_share_bytes() const;
  // Moves the unread bytes to the start.
  void resize_buffer(std::size_t buffer_bytes);
  Task<Result<>> read_large_frame(FrameHeader header, std::size_t memory_bytes);
  // Reads as much as the shard's memory for incomplete frames allows, and then waits for the body's permit.
  Task<Result<>> admit_body(const FrameHeader& header, LargeBody& body, std::size_t memory_bytes);
  Task<Result<>> read_missing_bytes(LargeBody& body);
  // Runs while `body` arrives.
  Task<> refuse_if_stalled(StreamId stream, LargeBody& body, std::size_t memory_bytes, std::stop_token stop);
  // Returns nothing if it has shed the request.
  Task<Result<std::optional<RequestPermit>>> wait_for_permit(FrameHeader header, FlowPointer flow,
                                                             std::size_t memory_bytes);
  Task<> wait_for_output_below(std::size_t byte_count);
  void shed_request(StreamId stream);
  void submit_request(const FrameHeader& header, Bytes body, RequestPermit permit);
  void start_request(const FrameHeader& header, Bytes body, RequestPermit permit);

  ShardContext& shard_;
  std::unique_ptr<Connection> socket_;
  TaskGroup socket_tasks_;
  TaskGroup request_tasks_;
  Gate queued_requests_;
  ClientInput input_;
  ResponseWriter writer_;
  RequestHandler handler_;
  Bytes buffer_;
  BytesView unread_;              // Points into buffer_.
  std::size_t filled_bytes_ = 0;  // Of buffer_, after the last read.
  Semaphore::Permit burst_buffer_permit_;
  bool has_waited_for_permit_ = false;  // Both since the last read.
  bool has_shed_request_ = false;
  const Response overload_response_;
  std::uint64_t request_count_ = 0;
  bool has_input_ended_ = false;
  Condition input_ended_;
};

}  // namespace tabletdb::cql
