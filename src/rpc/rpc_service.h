// Typed calls between shards, of this node or another. A request type is a plain struct (base/codec.h) with
//   static constexpr std::string_view verb = "module.action";   using Response = ...;
// A call is delivered at most once, and calls are not ordered. A handler's Error reaches the caller.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/codec.h"
#include "model/shard_address.h"
#include "runtime/runtime.h"

namespace tabletdb::rpc {

// Each channel has its own connections, so that file streaming never queues in front of a client request.
enum class Channel : std::uint8_t { foreground, bulk };

struct CallOptions {
  Duration timeout = 5s;
  Channel channel = Channel::foreground;
  std::stop_token stop;
};

struct CallContext {
  NodeId caller;
  TimePoint deadline;    // On the handler's clock.
  std::stop_token stop;  // Requested when the RpcNode closes.
};

inline constexpr std::size_t max_message_bytes = 128 * mebibyte;

// The end of the RPC system on one shard; used only there.
class RpcService {
 public:
  using RawHandler = std::function<Task<Result<Bytes>>(Bytes request, CallContext context)>;

  // `handler(Request, CallContext)` returns Task<Result<Request::Response>>. Each call runs in its own task.
  // REQUIRES: the handler's object stays alive until RpcNode::close() has completed.
  template <typename Request, typename Handler>
  void register_handler(Handler handler, SchedulingClass scheduling_class = SchedulingClass::foreground) {
    register_raw_handler(
        Request::verb,
        [handler = std::move(handler)](Bytes payload, CallContext context) -> Task<Result<Bytes>> {
          CO_ASSIGN_OR_RETURN(auto request, decode<Request>(payload));
          CO_ASSIGN_OR_RETURN(const auto response, co_await handler(std::move(request), std::move(context)));
          co_return encode(response);
        },
        scheduling_class);
  }

  // `request` is encoded before this returns. Fails with `unavailable` if the request certainly did not reach
  // a handler; with `timeout`, `connection_lost` or `cancelled` if that is unknown; or with `overloaded`.
  template <typename Request>
  Task<Result<typename Request::Response>> call(ShardAddress target, const Request& request,
                                                CallOptions options = {}) {
    return decode_response<typename Request::Response>(
        call_raw(std::move(target), Request::verb, encode(request), std::move(options)));
  }

  // False while the node refuses connections or leaves heartbeats unanswered. A hint for choosing replicas,
  // never a basis for safety. True for a node that this shard has not called yet.
  [[nodiscard]] bool is_responsive(NodeId node) const;
  [[nodiscard]] const ShardAddress& get_local_address() const;

  void register_raw_handler(std::string_view verb, RawHandler handler, SchedulingClass scheduling_class);
  Task<Result<Bytes>> call_raw(ShardAddress target, std::string_view verb, Bytes request,
                               CallOptions options);

 private:
  template <typename Response>
  static Task<Result<Response>> decode_response(Task<Result<Bytes>> call) {
    CO_ASSIGN_OR_RETURN(const Bytes payload, co_await call);
    co_return decode<Response>(payload);
  }
};

struct NodeIdentity {
  ClusterId cluster;
  NodeId node;
  Endpoint endpoint;
};

// The RPC system of one node. Its methods are called on shard 0.
class RpcNode {
 public:
  RpcNode(std::vector<Runtime*> runtimes, NodeIdentity identity);
  ~RpcNode();

  // Thread-safe.
  [[nodiscard]] RpcService& get_service(ShardIndex shard);
  // Starts to listen. REQUIRES: all handlers are registered.
  Task<Result<>> start();
  // Fails pending and later calls, requests a stop of the running handlers and waits for them.
  Task<> close();
};

}  // namespace tabletdb::rpc
