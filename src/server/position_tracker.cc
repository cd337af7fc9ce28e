#include "server/position_tracker.h"

#include "runtime/run_on.h"
#include "runtime/stop_scope.h"
#include "server/peer_calls.h"
#include "topology/recovery_messages.h"

namespace tabletdb::server {

namespace {

using topology::ExchangePositionsRequest;

constexpr std::size_t witness_count = 2;
constexpr Duration peer_interval = 250ms;
constexpr Duration min_etcd_interval = 1s;
constexpr Duration etcd_interval_per_node = 10ms;  // Bounds the writes of all nodes to 100 per second.
constexpr Duration last_publication_timeout = 200ms;

void advance_positions(PositionList& positions, const PositionList& others) {
  for (std::size_t index = 0; index < others.size(); ++index) {
    advance_position(positions, index, others[index]);
  }
}

}  // namespace

Task<Result<PositionList>> fetch_seen_positions(Shard& shard, rpc::RpcService& rpc, NodeId node,
                                                std::stop_token stop) {
  topology::KeyValue entry{.key = topology::format_key(topology::position_prefix, node)};
  CO_ASSIGN_OR_RETURN(entry.value, co_await shard.unguarded_metadata_store->get_value(entry.key, stop));
  PositionList positions;
  if (entry.value) {
    CO_ASSIGN_OR_RETURN(positions, topology::decode_entry<PositionList>(entry));
  }
  for (const PositionList& seen :
       co_await call_peers(rpc, list_peers(*shard.view.get_snapshot(), node), ExchangePositionsRequest{node},
                           {.timeout = boot_call_timeout, .stop = stop})) {
    advance_positions(positions, seen);
  }
  co_return positions;
}

PositionTracker::PositionTracker(const ShardList& shards)
    : shards_(shards), first_(*shards.front()), tasks_(first_.runtime.executor) {
  first_.rpc->register_handler<ExchangePositionsRequest>(
      [this](ExchangePositionsRequest request, rpc::CallContext) -> Task<Result<PositionList>> {
        advance_positions(received_[request.node], request.positions);
        PositionList positions = received_[request.node];
        for (const auto& shard : shards_) {
          co_await run_on(shard->runtime.executor, [&]() -> Task<> {
            advance_positions(positions, shard->rpc->get_seen_positions(request.node));
            co_return;
          });
        }
        co_return positions;
      });
}

void PositionTracker::start() {
  tasks_.spawn(run_publisher(&PositionTracker::publish_to_peers, peer_interval, {}));
  tasks_.spawn(run_publisher(&PositionTracker::publish_to_etcd, min_etcd_interval, etcd_interval_per_node));
}

Task<> PositionTracker::close() { return tasks_.close(); }

Task<PositionList> get_local_positions(const ShardList& shards) {
  PositionList positions;
  for (const auto& shard : shards) {
    positions.push_back(co_await run_on(shard->runtime.executor, [&]() -> Task<DurablePosition> {
      co_return shard->get_reported_position();
    }));
  }
  co_return positions;
}

Task<Result<>> PositionTracker::publish_to_peers(PositionList positions, std::stop_token stop) {
  const NodeId local_node = first_.rpc->get_local_address().node;
  // The next nodes in the order of their ids, so that every node has the same load.
  auto peers = list_peers(*first_.view.get_snapshot(), local_node);
  std::ranges::rotate(peers, std::ranges::upper_bound(peers, local_node, {}, &topology::NodeRecord::id));
  std::erase_if(peers, [&](const topology::NodeRecord& peer) { return !first_.rpc->is_responsive(peer.id); });
  peers.resize(std::min(peers.size(), witness_count));
  const auto responses =
      co_await call_peers(*first_.rpc, peers, ExchangePositionsRequest{local_node, std::move(positions)},
                          {.timeout = peer_interval, .stop = stop});
  co_return responses.empty() ? make_error(ErrorCode::unavailable, "no peer answered") : Result<>();
}

Task<Result<>> PositionTracker::publish_to_etcd(PositionList positions, std::stop_token stop) {
  const std::string key =
      topology::format_key(topology::position_prefix, first_.rpc->get_local_address().node);
  topology::Transaction transaction{.changes = {topology::encode_entry(key, positions)}};
  CO_RETURN_IF_ERROR(co_await first_.metadata_store->commit(std::move(transaction), stop));
  co_return {};
}

Task<> PositionTracker::run_publisher(Publisher publish, Duration min_interval, Duration interval_per_node) {
  Executor& executor = first_.runtime.executor;
  PositionList published = co_await get_local_positions(shards_);
  const auto publish_if_changed = [&](std::stop_token stop) -> Task<> {
    PositionList positions = co_await get_local_positions(shards_);
    if (positions == published) {
      co_return;
    }
    Task<Result<>> publication = std::invoke(publish, this, positions, stop);
    if (co_await publication) {
      published = std::move(positions);
    }
  };
  const auto get_interval = [&] {
    return std::max<Duration>(min_interval,
                              interval_per_node * first_.view.get_snapshot()->get_nodes().size());
  };
  while (co_await sleep_for(get_interval(), tasks_.get_stop_token())) {
    co_await publish_if_changed(tasks_.get_stop_token());
  }
  const StopScope timeout(executor, {}, executor.get_deadline(last_publication_timeout));
  co_await publish_if_changed(timeout.get_token());
}

}  // namespace tabletdb::server
