#include "server/position_tracker.h"

#include "messages/recovery_messages.h"
#include "runtime/retry.h"
#include "runtime/run_on.h"
#include "runtime/stop_scope.h"
#include "server/peer_calls.h"

namespace tabletdb::server {

namespace {

using messages::ExchangePositionsRequest;

constexpr std::size_t witness_count = 2;
constexpr Duration peer_interval = 250ms;
constexpr Duration min_etcd_interval = 1s;
constexpr Duration etcd_interval_per_node = 10ms;  // Bounds the writes of all nodes to 100 per second.
constexpr Duration min_publication_interval = 2ms;
constexpr Duration etcd_publication_timeout = 100ms;
constexpr Duration publication_timeout = 2s;
constexpr Duration last_publication_timeout = 200ms;

void advance_positions(PositionList& positions, const PositionList& others) {
  for (std::size_t index = 0; index < others.size(); ++index) {
    advance_position(positions, index, others[index]);
  }
}

bool includes_positions(const PositionList& positions, const PositionList& expected) {
  return positions.size() >= expected.size() && describe_position_gap(positions, expected).empty();
}

}  // namespace

std::string describe_position_gap(const PositionList& positions, const PositionList& expected) {
  for (std::size_t index = 0; index < std::min(positions.size(), expected.size()); ++index) {
    if (!positions[index].includes(expected[index])) {
      return fmt::format("shard {} is at log position {} and manifest position {}, but has synced {} and {}",
                         index, positions[index].log, positions[index].manifest, expected[index].log,
                         expected[index].manifest);
    }
  }
  return "";
}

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

PositionTracker::PositionTracker(const ShardList& shards, BootWitness& witness,
                                 std::optional<topology::BootId> boot_id)
    : shards_(shards),
      first_(*shards.front()),
      witness_(witness),
      boot_id_(boot_id),
      tasks_(first_.runtime.executor) {
  first_.rpc->register_handler<ExchangePositionsRequest>(
      [this](ExchangePositionsRequest request, rpc::CallContext) -> Task<Result<PositionList>> {
        advance_positions(received_[request.node], request.positions);
        if (request.boot_id) {
          witness_.set_report(request.node, {*request.boot_id, request.positions});
        }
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
  tasks_.spawn(run_publisher(&PositionTracker::publish_to_peers, peer_positions_, peer_interval, {}));
  tasks_.spawn(run_publisher(&PositionTracker::publish_to_etcd, etcd_positions_, min_etcd_interval,
                             etcd_interval_per_node));
}

Task<Result<>> PositionTracker::wait_until_published(ShardIndex shard, std::uint64_t manifest_position) {
  const std::stop_token stop = tasks_.get_stop_token();
  PositionList expected;
  advance_position(expected, shard, {.manifest = manifest_position});
  advance_positions(awaited_positions_, expected);
  awaited_changed_.notify_all();
  const Executor& executor = first_.runtime.executor;
  const auto is_in_etcd = [&] { return includes_positions(etcd_positions_, expected); };
  const auto is_published = [&] { return is_in_etcd() || includes_positions(peer_positions_, expected); };
  co_await published_changed_.wait_until(is_in_etcd, stop, executor.get_deadline(etcd_publication_timeout));
  co_await published_changed_.wait_until(is_published, stop, executor.get_deadline(publication_timeout));
  if (!is_published()) {
    co_return make_error(ErrorCode::unavailable,
                         "neither etcd nor a peer has taken the positions of this node");
  }
  co_return {};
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
  Result<> result = make_error(ErrorCode::unavailable, "no peer has taken the positions");
  const auto publish_to_peer = [&](const topology::NodeRecord& peer) -> Task<Result<>> {
    const bool is_pending = witness_.is_pending(peer.id);
    const ExchangePositionsRequest request{local_node, positions, is_pending ? std::nullopt : boot_id_};
    const auto response =
        co_await first_.rpc->call(peer.get_address(0), request, {.timeout = peer_interval, .stop = stop});
    if (response && !is_pending) {
      result = {};
    }
    co_return {};
  };
  std::ignore = co_await for_each_concurrently(peers, witness_count, publish_to_peer);
  co_return result;
}

Task<Result<>> PositionTracker::publish_to_etcd(PositionList positions, std::stop_token stop) {
  const std::string key =
      topology::format_key(topology::position_prefix, first_.rpc->get_local_address().node);
  topology::Transaction transaction{.changes = {topology::encode_entry(key, positions)}};
  CO_RETURN_IF_ERROR(co_await first_.metadata_store->commit(std::move(transaction), stop));
  co_return {};
}

Task<> PositionTracker::run_publisher(Publisher publish, PositionList& published, Duration min_interval,
                                      Duration interval_per_node) {
  Executor& executor = first_.runtime.executor;
  const PositionList initial_positions = co_await get_local_positions(shards_);
  const auto is_awaited = [&] { return !includes_positions(published, awaited_positions_); };
  Retry retry(first_.runtime.random, {min_publication_interval, min_interval}, tasks_.get_stop_token());
  const auto publish_if_changed = [&](std::stop_token stop) -> Task<> {
    PositionList positions = co_await get_local_positions(shards_);
    if (positions == published || (positions == initial_positions && !is_awaited())) {
      co_return;
    }
    Task<Result<>> publication = std::invoke(publish, this, positions, stop);
    if (co_await publication) {
      published = std::move(positions);
      published_changed_.notify_all();
      retry.reset();
    }
  };
  const auto get_interval = [&] {
    return std::max<Duration>(min_interval,
                              interval_per_node * first_.view.get_snapshot()->get_nodes().size());
  };
  while (co_await awaited_changed_.wait_until(is_awaited, tasks_.get_stop_token(),
                                              executor.get_deadline(get_interval())) !=
         WaitStatus::cancelled) {
    co_await publish_if_changed(tasks_.get_stop_token());
    if (is_awaited()) {
      if (!co_await retry.wait()) {
        break;
      }
    }
  }
  const StopScope timeout(executor, {}, executor.get_deadline(last_publication_timeout));
  co_await publish_if_changed(timeout.get_token());
}

}  // namespace tabletdb::server
