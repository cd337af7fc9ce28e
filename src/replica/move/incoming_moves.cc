#include "replica/move/incoming_moves.h"

namespace tabletdb::replica {

namespace {

// An ended move that hangs in disk I/O delays its successor no longer than this.
constexpr Duration predecessor_timeout = 1s;

}  // namespace

IncomingMoves::IncomingMoves(Receiver& receiver, Reconciler& reconciler)
    : shard_(receiver.shard), receiver_(receiver), reconciler_(reconciler), tasks_(shard_.runtime.executor) {
  shard_.register_handler(this, &IncomingMoves::handle_commit);
}

void IncomingMoves::start() {
  subscription_ = shard_.get_view().subscribe(std::bind_front(&IncomingMoves::handle_update, this));
  for (const auto& [id, table] : shard_.get_topology().get_tables()) {
    start_moves(shard_.get_topology().list_tablets(id));
  }
}

Task<> IncomingMoves::close() {
  subscription_.reset();
  co_await tasks_.close();
}

void IncomingMoves::handle_update(const topology::TopologyUpdate& update) {
  for (auto& [destination, move] : moves_) {
    if (!is_move_pending(shard_.get_topology(), move.key)) {
      move.ended.request_stop();
    }
  }
  for (const topology::TablePointer& table : update.tables) {
    start_moves(shard_.get_topology().list_tablets(table->schema.id));
  }
  start_moves(update.tablets);
}

void IncomingMoves::start_moves(const std::vector<topology::TabletPointer>& tablets) {
  for (const topology::TabletPointer& tablet : tablets) {
    if (find_move_source(*tablet) == nullptr || !shard_.is_local(tablet->move->destination)) {
      continue;
    }
    const RunningMove move{get_move_key(*tablet)};
    if (shard_.get_topology().find_table(tablet->table) && is_move_pending(shard_.get_topology(), move.key) &&
        !moves_.contains(move.key.destination) && tasks_.spawn(run_move(tablet, move.ended))) {
      moves_.emplace(move.key.destination, move);
    }
  }
}

Task<> IncomingMoves::run_move(topology::TabletPointer tablet, std::stop_source ended) {
  const std::stop_callback on_stop(tasks_.get_stop_token(), [&] { ended.request_stop(); });
  // An ended move of the tablet first leaves its files for this one.
  const auto is_predecessor = [&](const RunningMove& other) {
    return other.ended.stop_requested() && other.key.table == tablet->table &&
           other.key.range == tablet->range;
  };
  co_await move_ended_.wait_until(
      [&] { return std::ranges::none_of(std::views::values(moves_), is_predecessor); }, ended.get_token(),
      shard_.get_time() + predecessor_timeout);
  {
    IncomingMove move(receiver_, reconciler_, tablet);
    co_await move.run(ended.get_token());
  }
  moves_.erase(tablet->move->destination.incarnation);
  move_ended_.notify_all();
}

Task<Result<Acknowledgement>> IncomingMoves::handle_commit(NotifyCommitRequest request,
                                                           rpc::CallContext /*context*/) {
  const ReplicaPointer replica =
      shard_.storage.find_replica(request.destination, request.tablet.range.get_first_token());
  if (replica && request.is_major_compaction_pending) {
    replica->get_compactions().request_major();
  }
  shard_.get_view().apply(std::move(request.tablet));
  if (replica && request.is_major_compaction_pending) {
    CO_RETURN_IF_ERROR(co_await replica->get_compactions().store_request());
  }
  co_return Acknowledgement{};
}

}  // namespace tabletdb::replica
