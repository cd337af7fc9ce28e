#include "cql/server/response_writer.h"

#include "cql/protocol/compression.h"
#include "runtime/scoped_timer.h"

namespace tabletdb::cql {

namespace {

constexpr std::size_t max_retained_buffer_bytes = 2 * kibibyte;
constexpr std::size_t max_paced_bytes = 4 * kibibyte;
constexpr std::size_t write_chunk_bytes = mebibyte;
constexpr Duration write_chunk_timeout = 30s;
// Applies while unread responses keep the SELECT statements of other connections waiting.
constexpr Duration contended_write_chunk_timeout = 2s;

}  // namespace

Task<> ResponseWriter::run(SendPacer& pacer, std::function<bool()> expects_more_output,
                           std::stop_token stop) {
  while (!stop.stop_requested()) {
    if (queued_.empty()) {
      co_await has_output_.wait(stop);
      continue;
    }
    if (pause_end_time_ != TimePoint::min()) {
      co_await has_output_.wait(stop, pause_end_time_);
      if (executor_.get_time() >= pause_end_time_) {
        pause_end_time_ = TimePoint::min();
      }
      continue;
    }
    if (queued_.size() < max_paced_bytes && expects_more_output()) {
      co_await pacer.wait_for_turn();
    }
    std::swap(queued_, writing_);
    queued_event_bytes_ = 0;
    if (const Result<> result = co_await write_with_timeout(writing_); !result) {
      socket_.shut_down();
    }
    writing_.clear();
    if (writing_.capacity() > max_retained_buffer_bytes) {
      writing_.shrink_to_fit();
    }
    memory_.set_bytes(queued_.size());
    progress_.notify_all();
  }
}

Task<Result<>> ResponseWriter::write_with_timeout(BytesView bytes) {
  while (!bytes.empty()) {
    const BytesView chunk = bytes.substr(0, write_chunk_bytes);
    const ScopedTimer timer(executor_, executor_.get_deadline(write_chunk_timeout),
                            [this] { socket_.shut_down(); });
    const ScopedTimer contention_timer(executor_, executor_.get_deadline(contended_write_chunk_timeout),
                                       [this] {
                                         if (memory_.get_budget().is_held_by_output()) {
                                           socket_.shut_down();
                                         }
                                       });
    CO_RETURN_IF_ERROR(co_await socket_.write(chunk));
    bytes.remove_prefix(chunk.size());
  }
  co_return {};
}

void ResponseWriter::send_response(StreamId stream, const Response& response) {
  const std::optional<Bytes> compressed =
      is_compression_enabled_ ? compress_body(response.body) : std::nullopt;
  append_response_frame(queued_, stream, response.opcode, compressed ? *compressed : response.body,
                        (compressed ? compression_flag : 0) | response.flags);
  memory_.set_bytes(queued_.size() + writing_.size());
  has_output_.notify_one();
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
