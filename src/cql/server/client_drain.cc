#include "cql/server/client_drain.h"

namespace tabletdb::cql {

namespace {

// Reaches the Java drivers whose control connection was on this node, which take a second to replace it.
constexpr Duration notification_interval = 2s;
constexpr Duration notification_timeout = 500ms;
constexpr std::size_t notification_concurrency = 256;
// gocql uses a node again 11 s after UP. A faster rolling restart would leave it without any node.
constexpr Duration gocql_reconnect_delay = 13s;
// The other nodes delay their responses to gocql and Node.js for this long. A client with a bounded number of
// requests in flight then sends none to the node that closes its connections.
constexpr Duration gocql_pause_duration = 100ms;

struct AssistDrainRequest {
  static constexpr std::string_view verb = "cql.assist_drain";
  using Response = Acknowledgement;

  DriverKind driver_kind = DriverKind::other;  // `java` stands for every kind that closes_on_announcement().
};

}  // namespace

ClientDrain::ClientDrain(const Clock& clock, topology::TopologyView& view, rpc::RpcService& rpc,
                         std::list<ClientConnection>& connections, EventPublisher& events)
    : clock_(clock), view_(view), rpc_(rpc), connections_(connections), events_(events) {
  rpc.register_handler<AssistDrainRequest>(
      [this](AssistDrainRequest request, rpc::CallContext call) -> Task<Result<Acknowledgement>> {
        assist_peer(call.caller, request.driver_kind);
        co_return Acknowledgement{};
      });
  subscription_ = view.subscribe([this](const topology::TopologyUpdate& update) {
    const auto node =
        std::ranges::find(update.nodes, rpc_.get_local_address().node, &topology::NodeRecord::id);
    if (node != update.nodes.end() && node->is_active() && stop_.stop_requested()) {
      stop_ = {};
      events_.set_serving(true);
    }
  });
}

Task<> ClientDrain::close() {
  subscription_.reset();
  return drain_connections();
}

Task<> ClientDrain::drain_connections() {
  const std::stop_source stop = stop_;
  if (has_driver(DriverKind::gocql)) {
    co_await sleep_until(std::max(clock_.get_time(), events_.get_last_return_time() + gocql_reconnect_delay));
    co_await notify_peers(DriverKind::gocql);
  }
  if (has_driver(DriverKind::node_js)) {
    co_await notify_peers(DriverKind::node_js);
  }
  if (subscription_ && view_.get_snapshot()->find_node(rpc_.get_local_address().node)->is_active()) {
    co_return;  // The decommission was cancelled.
  }
  events_.set_serving(false);
  stop_.request_stop();
  const auto is_drained = [&] { return connections_.empty() || stop_ != stop; };
  while (!is_drained()) {
    const TimePoint deadline = clock_.get_time() + notification_interval;
    if (std::ranges::any_of(connections_, closes_on_announcement, &ClientConnection::get_driver_kind)) {
      co_await notify_peers(DriverKind::java);
    }
    co_await connection_closed_.wait_until(is_drained, {}, deadline);
  }
}

bool ClientDrain::has_driver(DriverKind kind) const {
  return std::ranges::contains(connections_, kind, &ClientConnection::get_driver_kind);
}

Task<> ClientDrain::notify_peers(DriverKind kind) {
  std::vector<ShardAddress> shards;
  for (const auto& [id, node] : view_.get_snapshot()->get_nodes()) {
    const bool is_peer = id != rpc_.get_local_address().node && !node.is_removed() && rpc_.is_responsive(id);
    for (ShardIndex shard = 0; is_peer && shard < node.shard_count; ++shard) {
      shards.push_back(node.get_address(shard));
    }
  }
  const AssistDrainRequest request{kind};
  const rpc::CallOptions options{.timeout = notification_timeout};
  std::ignore = co_await for_each_concurrently(shards, notification_concurrency,
                                               [&](const ShardAddress& shard) -> Task<Result<>> {
                                                 std::ignore = co_await rpc_.call(shard, request, options);
                                                 co_return {};
                                               });
}

void ClientDrain::assist_peer(NodeId peer, DriverKind kind) {
  if (kind == DriverKind::java) {
    return events_.announce_drain(peer);
  }
  for (ClientConnection& connection : connections_) {
    if (connection.get_driver_kind() == kind) {
      connection.pause_responses(clock_.get_time() + gocql_pause_duration);
    }
  }
}

}  // namespace tabletdb::cql
