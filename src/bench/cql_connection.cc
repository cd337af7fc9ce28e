#include "bench/cql_connection.h"

namespace tabletdb::bench {

namespace {

constexpr std::size_t initial_input_bytes = 256 * kibibyte;
constexpr Duration min_expiry_interval = 1ms;

}  // namespace

CqlConnection::CqlConnection(Executor& executor, std::unique_ptr<Connection> connection)
    : connection_(std::move(connection)), peer_(connection_->get_peer()), tasks_(executor) {
  tasks_.spawn(shut_down_on_error(send_requests()));
  tasks_.spawn(shut_down_on_error(receive_responses()));
  tasks_.spawn(expire_calls());
}

Task<Result<Bytes>> CqlConnection::call(Opcode opcode, BytesView body, TimePoint deadline,
                                        Bytes* tablet_payload) {
  if (get_in_flight_count() == stream_count) {
    shut_down({ErrorCode::timeout, fmt::format("{} requests are unanswered", stream_count)});
  }
  if (failure_) {
    co_return std::unexpected(*failure_);
  }
  if (free_streams_.empty()) {
    free_streams_.push_back(static_cast<std::int16_t>(calls_.size()));
    calls_.push_back(nullptr);
    is_stream_used_.push_back(false);
  }
  const std::int16_t stream = free_streams_.back();
  free_streams_.pop_back();
  PendingCall call;
  call.tablet_payload = tablet_payload;
  calls_[stream] = &call;
  is_stream_used_[stream] = true;
  append_frame(output_, {.version = request_version, .stream = stream, .opcode = opcode, .body = body});
  has_output_.notify_one();

  call.deadline = deadline;
  if (deadline < earliest_deadline_) {
    earliest_deadline_ = deadline;
    deadline_changed_.notify_one();
  }
  co_await call.answered.wait();
  co_return *std::move(call.response);
}

Task<> CqlConnection::expire_calls() {
  const Clock& clock = *(co_await get_task_context()).executor;
  while (is_open()) {
    if (const WaitStatus status = co_await deadline_changed_.wait({}, earliest_deadline_);
        status != WaitStatus::timed_out) {
      continue;
    }
    const TimePoint now = clock.get_time();
    earliest_deadline_ = no_deadline;
    for (PendingCall*& entry : calls_) {
      if (entry != nullptr && entry->deadline > now) {
        earliest_deadline_ =
            std::min(earliest_deadline_, std::max(entry->deadline, now + min_expiry_interval));
      } else if (PendingCall* call = std::exchange(entry, nullptr)) {
        // The stream stays in use, because its response can still arrive.
        call->response = make_error(ErrorCode::timeout, "{} did not respond before the timeout", peer_);
        call->answered.notify_one();
      }
    }
  }
}

void CqlConnection::shut_down(Error cause) {
  if (failure_) {
    return;
  }
  failure_ = {ErrorCode::connection_lost, fmt::format("connection to {}: {}", peer_, cause)};
  connection_->shut_down();
  deadline_changed_.notify_one();
  has_output_.notify_one();
  for (PendingCall*& entry : calls_) {
    if (PendingCall* call = std::exchange(entry, nullptr)) {
      call->response = std::unexpected(*failure_);
      call->answered.notify_one();
    }
  }
}

Task<Error> CqlConnection::wait_until_closed() {
  co_await tasks_.join();
  co_return *failure_;
}

Task<> CqlConnection::shut_down_on_error(Task<Result<>> task) {
  if (Result<> result = co_await task; !result) {
    shut_down(std::move(result).error());
  }
}

Task<Result<>> CqlConnection::send_requests() {
  Bytes batch;
  while (is_open()) {
    if (output_.empty()) {
      co_await has_output_.wait();
      continue;
    }
    batch.swap(output_);
    CO_RETURN_IF_ERROR(co_await connection_->write(batch));
    batch.clear();
  }
  co_return {};
}

Task<Result<>> CqlConnection::receive_responses() {
  Bytes buffer(initial_input_bytes, '\0');
  std::size_t filled_bytes = 0;
  while (is_open()) {
    if (filled_bytes == buffer.size()) {
      buffer.resize(2 * filled_bytes);
    }
    CO_ASSIGN_OR_RETURN(const std::size_t size,
                        co_await connection_->read_some(std::span(buffer).subspan(filled_bytes)));
    BytesView input(buffer.data(), filled_bytes + size);
    CO_RETURN_IF_ERROR(deliver_responses(input));
    if (input.data() != buffer.data()) {
      std::memmove(buffer.data(), input.data(), input.size());
    }
    filled_bytes = input.size();
  }
  co_return {};
}

Result<> CqlConnection::deliver_responses(BytesView& input) {
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<Frame> frame, take_frame(input, response_version));
    if (!frame) {
      return {};
    }
    // No event is registered for, so a negative stream is an error too.
    const auto stream = static_cast<std::uint16_t>(frame->stream);
    if (stream >= calls_.size() || !is_stream_used_[stream]) {
      return make_error(ErrorCode::corruption, "response on stream {}, which has no request", frame->stream);
    }
    if (PendingCall* call = std::exchange(calls_[stream], nullptr)) {
      call->response = decode_response(*frame);
      if (call->tablet_payload != nullptr && frame->flags != 0) {
        *call->tablet_payload = find_tablet_payload(*frame);
      }
      call->answered.notify_one();
    }
    is_stream_used_[stream] = false;
    free_streams_.push_back(frame->stream);
  }
}

}  // namespace tabletdb::bench
