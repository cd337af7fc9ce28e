// The server's end of one connection. It keeps reading while handlers are blocked, and refuses the calls
// that exceed their limits, so that heartbeats and other verbs always get through. Single shard.
#pragma once

#include "rpc/dispatcher.h"
#include "rpc/frame_stream.h"
#include "runtime/runtime.h"

namespace tabletdb::rpc {

class InboundConnection final : private ResultSink {
 public:
  InboundConnection(Runtime& runtime, const NodeIdentity& identity, const DispatcherTable& dispatchers,
                    std::unique_ptr<Connection> connection, const std::stop_token& stop);

  // Returns when the connection has ended, and so have the handlers of its calls.
  Task<> serve();

 private:
  Task<Result<Handshake>> accept_handshake();
  Task<> read_requests();
  Result<> handle_frame(const Frame& frame);
  void deliver_result(IncomingCall& call) override;
  void log_failure(const Error& error) const;

  Runtime& runtime_;
  const NodeIdentity& identity_;
  const DispatcherTable& dispatchers_;
  FrameStream stream_;
  NodeId caller_;
  PositionList sent_positions_;
  Gate running_calls_;
};

}  // namespace tabletdb::rpc
