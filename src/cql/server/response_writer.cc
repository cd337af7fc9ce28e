#include "cql/server/response_writer.h"

#include "cql/protocol/compression.h"

namespace tabletdb::cql {

namespace {

constexpr std::size_t max_retained_buffer_bytes = 2 * kibibyte;
constexpr std::size_t max_paced_bytes = 4 * kibibyte;
constexpr std::size_t write_chunk_bytes = mebibyte;
constexpr Duration write_chunk_timeout = 30s;
// Applies while unread responses keep the SELECT statements of other connections waiting.
constexpr Duration contended_write_chunk_timeout = 2s;
// The socket buffers can hold 100,000 refusals, which take a client far longer than one result of their size.
constexpr Duration timeout_per_refusal = 200us;
// Disconnecting a client with less unsent output would free almost nothing.
constexpr std::size_t min_contended_output_bytes = 32 * kibibyte;
// The timeouts are counted in checks, so that a pause of the node does not count against the client.
constexpr Duration write_check_interval = 250ms;

}  // namespace

Task<> ResponseWriter::run(SendPacer& pacer, std::function<bool()> expects_more_output,
                           std::stop_token stop) {
  while (!stop.stop_requested()) {
    co_await set_priority(priority_);
    if (is_empty()) {
      co_await has_output_.wait(stop);
      continue;
    }
    if (write_delay_ > Duration()) {
      co_await has_output_.wait_until(
          [this] { return get_unsent_bytes() >= max_paced_bytes || write_delay_ == Duration(); }, stop,
          executor_.get_deadline(write_delay_));
    }
    if (pause_end_time_ != TimePoint::min()) {
      co_await has_output_.wait(stop, pause_end_time_);
      if (executor_.get_time() >= pause_end_time_) {
        pause_end_time_ = TimePoint::min();
      }
      continue;
    }
    if (get_unsent_bytes() < max_paced_bytes && expects_more_output()) {
      co_await pacer.wait_for_turn();
    }
    if (sealed_buffers_.empty()) {
      std::swap(queued_, writing_);
      queued_event_bytes_ = 0;
    } else {
      writing_ = std::move(sealed_buffers_.front());
      sealed_buffers_.pop_front();
      sealed_bytes_ -= writing_.size();
    }
    if (const Result<> result = co_await write_with_timeout(writing_); !result) {
      socket_.shut_down();
    }
    writing_.clear();
    if (writing_.capacity() > max_retained_buffer_bytes) {
      writing_.shrink_to_fit();
    }
    memory_.set_bytes(get_unsent_bytes());
    progress_.notify_all();
  }
}

Task<Result<>> ResponseWriter::write_with_timeout(BytesView bytes) {
  while (!bytes.empty()) {
    const BytesView chunk = bytes.substr(0, write_chunk_bytes);
    schedule_stall_check(0);
    const Result<> result = co_await socket_.write(chunk);
    executor_.cancel_timer(stall_timer_);
    CO_RETURN_IF_ERROR(result);
    bytes.remove_prefix(chunk.size());
  }
  co_return {};
}

void ResponseWriter::schedule_stall_check(int check_count) {
  stall_timer_ = executor_.add_timer(executor_.get_deadline(write_check_interval), [this, check_count] {
    const bool is_contended =
        memory_.get_budget().is_held_by_output() && get_unsent_bytes() >= min_contended_output_bytes;
    const Duration contended_timeout =
        contended_write_chunk_timeout + (get_recent_refusal_count() * timeout_per_refusal);
    const Duration elapsed = (check_count + 1) * write_check_interval;
    schedule_stall_check(check_count + 1);
    if (elapsed >= write_chunk_timeout || (is_contended && elapsed >= contended_timeout)) {
      socket_.shut_down();
    }
  });
}

void ResponseWriter::seal_buffer(Bytes buffer) {
  sealed_bytes_ += buffer.size();
  sealed_buffers_.push_back(std::move(buffer));
}

void ResponseWriter::send_response(StreamId stream, Response&& response) {
  if (response.body.size() < write_chunk_bytes) {
    send_response(stream, std::as_const(response));
    return;
  }
  if (std::optional<Bytes> compressed =
          is_compression_enabled_ ? compress_body(response.body) : std::nullopt) {
    response.body = *std::move(compressed);
    response.flags |= compression_flag;
  }
  append_response_header(queued_, stream, response.opcode, response.body.size(), response.flags);
  seal_buffer(std::exchange(queued_, {}));
  seal_buffer(std::move(response).body);
  memory_.set_bytes(get_unsent_bytes());
  has_output_.notify_one();
}

void ResponseWriter::send_response(StreamId stream, const Response& response) {
  const std::optional<Bytes> compressed =
      is_compression_enabled_ ? compress_body(response.body) : std::nullopt;
  append_response_frame(queued_, stream, response.opcode, compressed ? *compressed : response.body,
                        (compressed ? compression_flag : 0) | response.flags);
  if (queued_.size() >= write_chunk_bytes) {
    seal_buffer(std::exchange(queued_, {}));
  }
  memory_.set_bytes(get_unsent_bytes());
  has_output_.notify_one();
}

std::int64_t ResponseWriter::get_recent_refusal_count() const {
  return executor_.get_time() < refusal_expiry_time_ ? recent_refusal_count_ : 0;
}

void ResponseWriter::send_refusal(StreamId stream, const Response& refusal) {
  recent_refusal_count_ = get_recent_refusal_count() + 1;
  refusal_expiry_time_ = executor_.get_deadline(write_chunk_timeout);
  send_response(stream, refusal);
}

void ResponseWriter::send_event(const Response& event) {
  queued_event_bytes_ += event.body.size();
  if (queued_event_bytes_ > max_connection_output_bytes) {
    socket_.shut_down();
  } else {
    send_response(event_stream, event);
  }
}

}  // namespace tabletdb::cql
