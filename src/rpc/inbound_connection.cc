#include "rpc/inbound_connection.h"

#include "base/codec.h"
#include "runtime/scoped_timer.h"
#include "runtime/task_group.h"

namespace tabletdb::rpc {

namespace {

// Reading pauses while the client does not read its responses.
constexpr std::size_t max_buffered_response_bytes = 4 * mebibyte;

}  // namespace

InboundConnection::InboundConnection(Runtime& runtime, const NodeIdentity& identity,
                                     const DispatcherTable& dispatchers,
                                     std::unique_ptr<Connection> connection, const std::stop_token& stop)
    : runtime_(runtime),
      identity_(identity),
      dispatchers_(dispatchers),
      stream_(std::move(connection), stop) {}

Task<> InboundConnection::serve() {
  const Result<Handshake> handshake = co_await accept_handshake();
  if (!handshake) {
    log_failure(handshake.error());
    co_return;
  }
  caller_ = handshake->caller;
  TaskGroup tasks(runtime_.executor, get_scheduling_class(handshake->channel));
  tasks.spawn(read_requests());
  tasks.spawn(stream_.run_writer([] {}));
  co_await tasks.join();
  co_await running_calls_.close();
}

Task<Result<Handshake>> InboundConnection::accept_handshake() {
  const ScopedTimer timer(runtime_.executor, runtime_.executor.get_deadline(handshake_timeout),
                          [this] { stream_.shut_down(); });
  Result<Handshake> handshake;
  CO_RETURN_IF_ERROR(co_await stream_.read_first_frame([&](const Frame& frame) -> Result<> {
    if (frame.header.type != FrameType::handshake) {
      return make_unexpected_frame_error(frame);
    }
    handshake = validate_handshake(frame.payload, identity_);
    return {};
  }));
  stream_.send_call_result(0, handshake.transform([](const Handshake&) { return Bytes(); }));
  CO_RETURN_IF_ERROR(co_await stream_.flush());
  co_return handshake;
}

Task<> InboundConnection::read_requests() {
  const FrameStream::FrameHandler handler = std::bind_front(&InboundConnection::handle_frame, this);
  Result<> result;
  while (result) {
    co_await stream_.wait_until_output_below(max_buffered_response_bytes);
    result = co_await stream_.read_frames(handler);
  }
  log_failure(result.error());
  stream_.shut_down();
}

Result<> InboundConnection::handle_frame(const Frame& frame) {
  const FrameHeader& header = frame.header;
  if (header.type == FrameType::ping) {
    stream_.send_frame({.type = FrameType::pong});
    return {};
  }
  if (header.type != FrameType::request) {
    return make_unexpected_frame_error(frame);
  }
  ResultSink& sink = *this;
  dispatchers_.submit(header.shard,
                      std::make_unique<IncomingCall>(
                          runtime_.executor, sink, *running_calls_.try_enter(), header.call_id, header.verb,
                          caller_, runtime_.executor.get_deadline(header.timeout), Bytes(frame.payload)));
  return {};
}

void InboundConnection::deliver_result(IncomingCall& call) {
  if (advance_position(sent_positions_, call.shard, call.position)) {
    stream_.send_frame({.type = FrameType::position, .shard = call.shard}, encode(call.position));
  }
  stream_.send_call_result(call.id, call.message);
}

void InboundConnection::log_failure(const Error& error) const {
  if (error.code == ErrorCode::corruption) {
    runtime_.logger.warn("closing the RPC connection from {}: {}", stream_.get_peer(), error);
  } else {
    runtime_.logger.debug("the RPC connection from {} ended: {}", stream_.get_peer(), error);
  }
}

}  // namespace tabletdb::rpc
