#include "server/address_checks.h"

#include <cerrno>

#include "runtime/system_error.h"
#include "server/peer_calls.h"

namespace tabletdb::server {

namespace {

// Returns whether `target` answers the receiver, or true without a target.
struct ProbeAddressRequest {
  static constexpr std::string_view verb = "server.probe_address";
  using Response = std::uint8_t;

  std::optional<ShardAddress> target;
};

Task<bool> probe_address(rpc::RpcService& rpc, ShardAddress target, std::stop_token stop) {
  const rpc::CallOptions options{.timeout = boot_call_timeout, .stop = std::move(stop)};
  co_return (co_await rpc.call(std::move(target), ProbeAddressRequest{}, options)).has_value();
}

Task<std::vector<std::uint8_t>> probe_from_peers(Shard& shard, rpc::RpcService& rpc, NodeId excluded_node,
                                                 ShardAddress target, std::stop_token stop) {
  return call_peers(rpc, list_peers(*shard.view.get_snapshot(), excluded_node),
                    ProbeAddressRequest{std::move(target)},
                    {.timeout = 2 * boot_call_timeout, .stop = std::move(stop)});
}

}  // namespace

void register_probe_handler(rpc::RpcService& rpc) {
  rpc.register_handler<ProbeAddressRequest>(
      [&rpc](ProbeAddressRequest request, rpc::CallContext context) -> Task<Result<std::uint8_t>> {
        if (!request.target) {
          co_return true;
        }
        co_return co_await probe_address(rpc, *request.target, context.stop);
      });
}

Task<Result<>> check_advertised_address(Shard& shard, NodeId local_node, Endpoint local, Endpoint advertised,
                                        std::stop_token stop) {
  const ClusterId cluster = shard.view.get_snapshot()->get_cluster().id;
  const ShardAddress target{NodeId::generate(shard.runtime.random), advertised, 0};
  rpc::RpcNode listener({&shard.runtime}, {cluster, target.node, local});
  rpc::RpcNode caller({&shard.runtime}, {cluster, NodeId::generate(shard.runtime.random), {}});
  register_probe_handler(listener.get_service(0));
  const Result<> started = co_await listener.start();
  bool is_reached = false;
  if (started) {
    // A name can resolve differently on this machine, so its own view counts only if no peer is running.
    const auto results = co_await probe_from_peers(shard, caller.get_service(0), local_node, target, stop);
    is_reached = std::ranges::contains(results, 1);
    if (results.empty()) {
      is_reached = co_await probe_address(caller.get_service(0), target, stop);
    }
  }
  co_await caller.close();
  co_await listener.close();
  CO_RETURN_IF_ERROR(started);
  if (!is_reached) {
    co_return make_error(ErrorCode::unavailable,
                         "calls to the advertised address {} do not reach this process, which listens on {}",
                         advertised, local);
  }
  co_return {};
}

Task<Result<>> check_unreachable(Shard& shard, rpc::RpcService& rpc, topology::NodeRecord node,
                                 std::stop_token stop) {
  const ShardAddress address = node.get_address(0);
  bool is_running = co_await probe_address(rpc, address, stop);
  if (!is_running) {
    const auto results = co_await probe_from_peers(shard, rpc, node.id, address, stop);
    is_running = std::ranges::contains(results, 1);
  }
  if (is_running) {
    co_return make_error(ErrorCode::invalid_argument, "node {} is running at {}", node.name,
                         address.endpoint);
  }
  co_return check_stop(stop);
}

Task<Result<>> check_address_vacated(Shard& shard, rpc::RpcService& rpc, topology::NodeRecord node,
                                     bool is_redirected, std::stop_token stop) {
  const Endpoint endpoint{node.get_ip_address(), node.rpc_port};
  std::ignore = co_await shard.catalog->refresh_schema(stop);  // Fails while the metadata is frozen.
  bool has_other_node = false;
  for (const topology::NodeRecord& peer : list_peers(*shard.view.get_snapshot(), node.id)) {
    if (Endpoint{peer.get_ip_address(), peer.rpc_port} == endpoint) {
      has_other_node |= co_await probe_address(rpc, peer.get_address(0), stop);
    }
  }
  if (has_other_node) {
    co_return {};
  }
  const auto connection = co_await shard.runtime.transport.connect(
      endpoint, shard.runtime.executor.get_deadline(boot_call_timeout), stop);
  if (connection) {
    co_return make_error(ErrorCode::unavailable, "a process still listens on {}", endpoint);
  }
  co_return is_redirected || has_error_number(connection.error(), ECONNREFUSED)
      ? Result<>()
      : std::unexpected(connection.error());
}

}  // namespace tabletdb::server
