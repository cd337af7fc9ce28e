#include "cql/server/response_writer.h"

namespace tabletdb::cql {

namespace {

constexpr std::size_t max_retained_buffer_bytes = 64 * kibibyte;

}  // namespace

Task<> ResponseWriter::run(std::stop_token stop) {
  while (!stop.stop_requested()) {
    if (queued_.empty()) {
      co_await has_output_.wait(stop);
      continue;
    }
    std::swap(queued_, writing_);
    queued_event_bytes_ = 0;
    if (const Result<> result = co_await socket_.write(writing_); !result) {
      socket_.shut_down();
    }
    writing_.clear();
    if (writing_.capacity() > max_retained_buffer_bytes) {
      writing_.shrink_to_fit();
    }
    progress_.notify_all();
  }
}

void ResponseWriter::send_response(StreamId stream, const Response& response) {
  append_response_frame(queued_, stream, response.opcode, response.body);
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
