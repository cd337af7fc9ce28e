#include "cql/server/client_connection.h"

#include <algorithm>
#include <bit>

#include "cql/execution/error_mapping.h"
#include "cql/protocol/compression.h"
#include "runtime/scoped_timer.h"

namespace tabletdb::cql {

namespace {

constexpr std::size_t min_read_buffer_bytes = 4 * kibibyte;
constexpr std::size_t max_read_buffer_bytes = 64 * kibibyte;
constexpr std::size_t max_burst_buffer_bytes = 512 * kibibyte;
static_assert(RequestQueue::max_small_request_bytes == max_read_buffer_bytes + request_overhead_bytes);
// A refusal in a packet of its own would cost almost as much as the request. So a connection that is shed
// lets its input accumulate, for this time multiplied by the number of connections.
constexpr Duration shedding_read_interval = 1ms;
constexpr Duration max_shedding_read_delay = 400ms;
// Nor is a packet for each response worth its cost to a client with low priority, whose requests wait anyway.
// Its responses accumulate for a part of that wait.
constexpr int queue_wait_divisor = 8;
constexpr Duration max_response_delay = 250ms;
// Unsent refusals count against the memory for results, so shedding waits for the client above this.
constexpr std::size_t max_shedding_output_bytes = 16 * kibibyte;
constexpr Duration large_frame_timeout = 30s;
// While others wait for its memory, a frame must arrive at about the rate that this timeout demands of the
// largest one. Checks are counted, so that a pause of the node does not count against the client.
constexpr std::size_t min_progress_bytes = mebibyte;
constexpr Duration progress_check_interval = 250ms;
constexpr int max_stalled_check_count = 8;
constexpr Duration final_write_timeout = 1s;
// The Java driver needs a second to replace its control connection, and another to act on an event.
constexpr Duration driver_close_timeout = 5s;
constexpr Duration idle_input_interval = 20ms;
constexpr Duration idle_input_timeout = 400ms;
// A client without credentials holds neither a connection nor request memory for long.
constexpr Duration login_timeout = 60s;
constexpr std::size_t max_anonymous_frame_bytes = 4 * kibibyte;

// The requests of a whole buffer start before their client can get low priority, and on a slow core they
// would fill the run queue for seconds. So the reader yields after a number of frames, which follows the
// duration of that pass through the run queue.
class BurstLimit {
 public:
  void end_burst() { frame_count_ = 0; }
  // Returns true if the burst has reached the limit.
  [[nodiscard]] bool add_frame() { return ++frame_count_ >= max_frame_count_; }

  Task<> wait_for_pass(const Clock& clock) {
    const TimePoint start_time = clock.get_time();
    co_await yield();
    const bool is_slow = clock.get_time() - start_time > max_pass_duration;
    max_frame_count_ = is_slow ? std::max(max_frame_count_ / 2, min_frame_count) : 2 * max_frame_count_;
    end_burst();
  }

 private:
  static constexpr std::size_t min_frame_count = 64;
  static constexpr Duration max_pass_duration = 50ms;

  std::size_t frame_count_ = 0;
  std::size_t max_frame_count_ = min_frame_count;  // At most twice the frames of a buffer.
};

// What a request is charged while it is in flight. The body of an oversized frame is discarded as it arrives.
std::size_t get_memory_bytes(const FrameHeader& header, BytesView body_prefix) {
  if (std::cmp_greater(header.body_bytes, max_frame_body_bytes)) {
    return request_overhead_bytes;
  }
  const bool is_compressed = (header.flags & compression_flag) != 0;
  return request_overhead_bytes + header.body_bytes +
         (is_compressed ? get_decompression_bytes(body_prefix) : 0);
}

// Never shed or queued: a driver closes a connection whose heartbeat or handshake fails.
bool is_control_request(Opcode opcode) {
  return opcode != Opcode::execute && opcode != Opcode::query && opcode != Opcode::batch &&
         opcode != Opcode::prepare;
}

// The error after which the driver repeats any request on another node.
CqlError make_shutdown_error(DriverKind kind) {
  constexpr auto message = "The node is shutting down";
  return kind == DriverKind::node_js
             ? map_read_error({{ErrorCode::unavailable, message}, Consistency::one, 1})
             : CqlError{CqlErrorCode::is_bootstrapping, message};
}

}  // namespace

ClientConnection::ClientConnection(ShardContext& shard, std::unique_ptr<Connection> socket)
    : shard_(shard),
      socket_(std::move(socket)),
      socket_tasks_(shard.services.runtime.executor),
      request_tasks_(shard.services.runtime.executor),
      input_(shard.services.runtime.executor, *socket_, shard.backlog_bytes, socket_tasks_),
      writer_(shard.services.runtime.executor, *socket_, shard.result_budget),
      handler_(shard, writer_, request_tasks_.get_stop_token(), socket_->get_peer().host),
      buffer_(min_read_buffer_bytes, '\0'),
      overload_response_(
          encode_error({CqlErrorCode::overloaded, "The client exceeds its share of the shard"})) {}

Task<> ClientConnection::run(std::stop_token stop) {
  Executor& executor = shard_.services.runtime.executor;
  std::optional<ScopedTimer> login_timer;
  if (handler_.is_login_required()) {
    login_timer.emplace(executor, executor.get_deadline(login_timeout), [this] {
      if (handler_.is_login_required()) {
        socket_->shut_down();
      }
    });
  }
  socket_tasks_.spawn(run_reader());
  socket_tasks_.spawn(writer_.run(
      shard_.services.runtime.send_pacer, [this] { return request_tasks_.get_task_count() > 0; },
      socket_tasks_.get_stop_token()));
  co_await input_ended_.wait_until([this] { return has_input_ended_; }, stop);
  if (!has_input_ended_) {
    co_await drain_client();
  }
  co_await request_tasks_.close();
  co_await queued_requests_.close();
  writer_.pause_until(TimePoint::min());
  co_await writer_.get_progress_condition().wait_until([this] { return writer_.is_empty(); }, {},
                                                       executor.get_deadline(final_write_timeout));
  socket_->shut_down();
  co_await socket_tasks_.close();
}

Task<> ClientConnection::drain_client() {
  if (closes_on_announcement(get_driver_kind()) && !is_registered_for(EventType::topology_change)) {
    const TimePoint deadline = shard_.services.runtime.executor.get_deadline(driver_close_timeout);
    co_await input_ended_.wait_until([this] { return has_input_ended_; }, {}, deadline);
  }
  if (get_driver_kind() != DriverKind::gocql) {
    co_await request_tasks_.close();
    co_await queued_requests_.close();
  }
  if (!needs_paused_peers(get_driver_kind())) {
    // Without responses, a client soon has no request to send.
    writer_.pause_until(no_deadline);
  }
  // A request that crosses the end of the connection fails.
  co_await wait_for_idle_input();
}

Task<> ClientConnection::wait_for_idle_input() {
  const Clock& clock = shard_.services.runtime.executor;
  const TimePoint deadline = clock.get_time() + idle_input_timeout;
  std::uint64_t previous_count = 0;
  do {
    previous_count = request_count_;
    co_await sleep_for(idle_input_interval);
  } while ((request_count_ != previous_count || request_tasks_.get_task_count() > 0 ||
            queued_requests_.get_holder_count() > 0) &&
           clock.get_time() < deadline);
}

void ClientConnection::send_event(EventType type, const Response& event) {
  if (handler_.is_registered_for(type)) {
    writer_.send_event(event);
  }
}

Task<> ClientConnection::run_reader() {
  if (const Result<> result = co_await read_frames(); !result) {
    shard_.services.runtime.logger.debug("closing a CQL connection: {}", result.error());
  }
  has_input_ended_ = true;
  input_ended_.notify_all();
}

Task<Result<>> ClientConnection::read_frames() {
  BurstLimit burst_limit;
  while (true) {
    const std::optional<FrameHeader> header = decode_frame_header(unread_);
    if (const CqlResult<> validity = header ? validate_frame_header(*header) : CqlResult<>(); !validity) {
      writer_.send_response(header->stream, encode_error(validity.error()));
      co_return make_error(ErrorCode::invalid_argument, "{}", validity.error().message);
    }
    const std::size_t body_bytes = header ? header->body_bytes : 0;
    const bool is_large = frame_header_bytes + body_bytes > std::min(buffer_.size(), max_read_buffer_bytes);
    if (unread_.size() < frame_header_bytes + (is_large ? compression_prefix_bytes : body_bytes)) {
      CO_RETURN_IF_ERROR(co_await fill_buffer());
      burst_limit.end_burst();
      continue;
    }
    const std::size_t memory_bytes =
        get_memory_bytes(*header, unread_.substr(frame_header_bytes, body_bytes));
    if (std::max(body_bytes, memory_bytes - request_overhead_bytes) > max_anonymous_frame_bytes &&
        handler_.is_login_required()) {
      const auto error =
          make_cql_error(CqlErrorCode::protocol, "Before the login, a frame can have at most {} bytes",
                         max_anonymous_frame_bytes);
      writer_.send_response(header->stream, encode_error(error.error()));
      co_return make_error(ErrorCode::invalid_argument, "{}", error.error().message);
    }
    if (writer_.is_congested()) {
      co_await wait_for_output_below(max_connection_output_bytes);
    }
    if (memory_bytes > RequestQueue::max_small_request_bytes || is_large) {
      CO_RETURN_IF_ERROR(co_await read_large_frame(*header, memory_bytes));
      continue;
    }
    const BytesView body = unread_.substr(frame_header_bytes, body_bytes);
    const FlowPointer& flow = handler_.select_flow(*header, body);
    const Priority priority = shard_.queue.get_priority(*flow);
    writer_.change_priority(priority);
    co_await set_priority(priority);
    std::optional<RequestPermit> permit = shard_.queue.try_acquire(flow, memory_bytes);
    if (!permit) {
      shard_.services.runtime.sync_points.mark("cql.connection_backpressure");
      has_waited_for_permit_ = true;
      CO_ASSIGN_OR_RETURN(permit, co_await wait_for_permit(*header, flow, memory_bytes));
    }
    if (permit) {
      submit_request(*header, Bytes(body), *std::move(permit));
    }
    unread_.remove_prefix(frame_header_bytes + body_bytes);
    if (burst_limit.add_frame()) {
      co_await burst_limit.wait_for_pass(shard_.services.runtime.executor);
    }
  }
}

Task<Result<>> ClientConnection::fill_buffer() {
  co_await maybe_yield();
  const bool is_shedding = std::exchange(has_shed_request_, false);
  if (is_shedding && filled_bytes_ < buffer_.size()) {
    const Duration delay =
        shedding_read_interval * static_cast<std::int64_t>(shard_.statistics.connection_count);
    if (unread_.size() < get_buffer_share_bytes()) {
      resize_buffer(get_buffer_share_bytes());
      burst_buffer_permit_.reset();
    }
    co_await sleep_for(std::min(delay, max_shedding_read_delay), socket_tasks_.get_stop_token());
  }
  resize_buffer(choose_buffer_bytes(is_shedding));
  const std::size_t kept_bytes = unread_.size();
  CO_ASSIGN_OR_RETURN(const std::size_t read_bytes,
                      co_await input_.read_some(std::span(buffer_).subspan(kept_bytes)));
  filled_bytes_ = kept_bytes + read_bytes;
  unread_ = BytesView(buffer_).substr(0, filled_bytes_);
  co_return {};
}

void ClientConnection::resize_buffer(std::size_t buffer_bytes) {
  if (buffer_bytes != buffer_.size()) {
    Bytes buffer(buffer_bytes, '\0');
    std::ranges::copy(unread_, buffer.begin());
    buffer_.swap(buffer);
  } else if (unread_.begin() != buffer_.data()) {
    std::ranges::copy(unread_, buffer_.begin());
  }
  unread_ = BytesView(buffer_).substr(0, unread_.size());
}

std::size_t ClientConnection::get_buffer_share_bytes() const {
  return std::clamp(
      std::bit_floor(shard_.memory_limits.socket_buffer_bytes / shard_.statistics.connection_count),
      min_read_buffer_bytes, max_read_buffer_bytes);
}

std::size_t ClientConnection::choose_buffer_bytes(bool is_shedding) {
  const std::size_t share_bytes = get_buffer_share_bytes();
  // Frames that are shed leave the buffer at once, so many connections take turns with a few large buffers.
  if (is_shedding && buffer_.size() <= max_read_buffer_bytes && share_bytes < max_read_buffer_bytes &&
      shard_.burst_buffer_bytes.get_available() > shard_.memory_limits.socket_buffer_bytes) {
    if (auto permit = shard_.burst_buffer_bytes.try_acquire(max_read_buffer_bytes)) {
      has_waited_for_permit_ = false;
      burst_buffer_permit_ = *std::move(permit);
      return max_read_buffer_bytes;
    }
  }
  // The second half of that memory is for the connections within their share of the request queue.
  if (std::exchange(has_waited_for_permit_, false) &&
      shard_.burst_buffer_bytes.get_available() < shard_.memory_limits.socket_buffer_bytes) {
    if (unread_.size() >= share_bytes) {
      return buffer_.size();
    }
    burst_buffer_permit_.reset();
    return share_bytes;
  }
  if (filled_bytes_ == buffer_.size() && buffer_.size() >= share_bytes &&
      buffer_.size() < max_burst_buffer_bytes) {
    if (auto permit = shard_.burst_buffer_bytes.try_acquire(2 * buffer_.size())) {
      burst_buffer_permit_ = *std::move(permit);
      return 2 * buffer_.size();
    }
  }
  if (!unread_.empty() || (burst_buffer_permit_ && filled_bytes_ > share_bytes / 4)) {
    return buffer_.size();
  }
  burst_buffer_permit_.reset();
  return share_bytes;
}

Task<Result<>> ClientConnection::read_large_frame(FrameHeader header, std::size_t memory_bytes) {
  Executor& executor = shard_.services.runtime.executor;
  unread_.remove_prefix(frame_header_bytes);
  LargeBody body{.missing_bytes = static_cast<std::size_t>(header.body_bytes)};
  TaskGroup stall_check(executor);
  if (body.missing_bytes > max_frame_body_bytes) {
    const auto error = make_cql_error(CqlErrorCode::invalid, "The frame has {} bytes, but the limit is {}",
                                      body.missing_bytes, max_frame_body_bytes);
    writer_.send_response(header.stream, encode_error(error.error()));
  } else {
    CO_RETURN_IF_ERROR(co_await admit_body(header, body, memory_bytes));
    if (body.permit && body.missing_bytes > 0) {
      stall_check.spawn(refuse_if_stalled(header.stream, body, memory_bytes, stall_check.get_stop_token()));
    }
  }
  const ScopedTimer timer(executor, executor.get_deadline(large_frame_timeout),
                          [this] { socket_->shut_down(); });
  const Result<> result = co_await read_missing_bytes(body);
  co_await stall_check.close();
  if (result && body.permit) {
    submit_request(header, std::move(body.bytes), *std::move(body.permit));
  }
  co_return result;
}

Task<Result<>> ClientConnection::admit_body(const FrameHeader& header, LargeBody& body,
                                            std::size_t memory_bytes) {
  Executor& executor = shard_.services.runtime.executor;
  const std::size_t body_bytes = body.missing_bytes;
  const TimePoint deadline = executor.get_deadline(large_frame_timeout);
  std::vector<LargeBody> pieces;
  while (body.missing_bytes > 0) {
    const std::size_t piece_bytes = std::min(body.missing_bytes, max_read_buffer_bytes);
    auto permit = shard_.incomplete_frame_bytes.try_acquire(piece_bytes);
    if (!permit) {
      break;
    }
    LargeBody& piece = pieces.emplace_back(piece_bytes, Bytes(), *std::move(permit));
    piece.bytes.reserve(piece_bytes);
    const ScopedTimer timer(executor, deadline, [this] { socket_->shut_down(); });
    CO_RETURN_IF_ERROR(co_await read_missing_bytes(piece));
    body.missing_bytes -= piece_bytes;
  }
  const FlowPointer flow =
      handler_.select_flow(header, pieces.empty() ? unread_ : BytesView(pieces.front().bytes));
  CO_ASSIGN_OR_RETURN(body.permit, co_await wait_for_permit(header, flow, memory_bytes));
  if (!body.permit) {
    co_return {};
  }
  body.bytes.reserve(body_bytes);
  for (const LargeBody& piece : pieces) {
    body.bytes += piece.bytes;
  }
  co_return {};
}

Task<Result<>> ClientConnection::read_missing_bytes(LargeBody& body) {
  while (body.missing_bytes > 0) {
    if (unread_.empty()) {
      CO_RETURN_IF_ERROR(co_await fill_buffer());
    }
    const BytesView piece = unread_.substr(0, body.missing_bytes);
    if (body.permit || body.piece_permit) {
      body.bytes.append(piece);
    }
    unread_.remove_prefix(piece.size());
    body.missing_bytes -= piece.size();
  }
  co_return {};
}

Task<> ClientConnection::refuse_if_stalled(StreamId stream, LargeBody& body, std::size_t memory_bytes,
                                           std::stop_token stop) {
  std::size_t checked_bytes = body.bytes.size();
  for (int stalled_count = 0;
       stalled_count < max_stalled_check_count || !shard_.queue.has_memory_waiters(memory_bytes);) {
    co_await sleep_for(progress_check_interval, stop);
    if (stop.stop_requested()) {
      co_return;
    }
    ++stalled_count;
    if (body.bytes.size() >= checked_bytes + min_progress_bytes) {
      checked_bytes = body.bytes.size();
      stalled_count = 0;
    }
  }
  const auto error = make_cql_error(
      CqlErrorCode::overloaded,
      "The frame arrives too slowly, with {} bytes missing, and other requests wait for its memory",
      body.missing_bytes);
  writer_.send_response(stream, encode_error(error.error()));
  Bytes().swap(body.bytes);
  body.permit.reset();
}

Task<Result<std::optional<RequestPermit>>> ClientConnection::wait_for_permit(FrameHeader header,
                                                                             FlowPointer flow,
                                                                             std::size_t memory_bytes) {
  const auto check_backlog = [&] {
    input_.record_wait();
    return !is_control_request(header.opcode) && input_.may_exceed_age(RequestQueue::max_wait);
  };
  CO_ASSIGN_OR_RETURN(std::optional<RequestPermit> permit,
                      co_await shard_.queue.acquire(std::move(flow), memory_bytes, check_backlog,
                                                    socket_tasks_.get_stop_token()));
  if (!permit) {
    has_shed_request_ = true;
    input_.record_shed_request();
    shed_request(header.stream);
    co_await wait_for_output_below(max_shedding_output_bytes);
  }
  co_return permit;
}

Task<> ClientConnection::wait_for_output_below(std::size_t byte_count) {
  while (writer_.get_unsent_bytes() >= byte_count) {
    if (const WaitStatus status =
            co_await writer_.get_progress_condition().wait(socket_tasks_.get_stop_token());
        status != WaitStatus::ready) {
      co_return;
    }
  }
}

void ClientConnection::shed_request(StreamId stream) {
  handler_.record_shed_request();
  writer_.send_refusal(stream, overload_response_);
}

void ClientConnection::submit_request(const FrameHeader& header, Bytes body, RequestPermit permit) {
  ++request_count_;
  if (is_control_request(header.opcode) || queued_requests_.is_closed() || permit.try_start()) {
    writer_.set_write_delay({});
    start_request(header, std::move(body), std::move(permit));
    return;
  }
  const Clock& clock = shard_.services.runtime.executor;
  std::move(permit).start_later([this, &clock, header, body = std::move(body),
                                 holder = *queued_requests_.try_enter(),
                                 arrival_time = clock.get_time()](RequestPermit dequeued) mutable {
    const Duration queue_wait = clock.get_time() - arrival_time;
    handler_.record_queue_wait(queue_wait);
    const bool has_low_priority = dequeued.get_priority() == Priority::low;
    writer_.set_write_delay(has_low_priority ? std::min(queue_wait / queue_wait_divisor, max_response_delay)
                                             : Duration());
    if (dequeued.is_running()) {
      start_request(header, std::move(body), std::move(dequeued));
    } else {
      shed_request(header.stream);
    }
  });
}

void ClientConnection::start_request(const FrameHeader& header, Bytes body, RequestPermit permit) {
  const Priority priority = permit.get_priority();
  if (!request_tasks_.spawn(handler_.handle_request(header, std::move(body), std::move(permit)), priority)) {
    writer_.send_response(header.stream, encode_error(make_shutdown_error(get_driver_kind())));
  }
}

}  // namespace tabletdb::cql
