#include "server/record_quorum.h"

#include "topology/metadata_recovery.h"
#include "topology/node_list.h"

namespace tabletdb::server {

using topology::TabletPointer;
using topology::Topology;
using topology::TopologyUpdate;

RecordQuorum::RecordQuorum(Shard& shard, topology::TopologyView& known, RecordFiles& files,
                           LossListener on_loss)
    : shard_(shard),
      known_(known),
      files_(files),
      on_loss_(std::move(on_loss)),
      range_saver_(shard.runtime.executor, std::bind_front(&RecordQuorum::save_on_other_nodes, this)) {}

Task<> RecordQuorum::close() {
  stop_.request_stop();
  return range_saver_.close();
}

std::unexpected<Error> RecordQuorum::report_loss(NodeId node) {
  shard_.runtime.sync_points.mark("server.quorum_found_loss");
  on_loss_(node);
  return make_error(ErrorCode::unavailable,
                    "etcd has lost a change that {} knows; run `tabletdb metadata rebuild`",
                    topology::get_node_name(*known_.get_snapshot(), node));
}

Task<Result<TopologyUpdate>> RecordQuorum::verify_schema(std::map<NodeId, TopologyUpdate> records) {
  CO_ASSIGN_OR_RETURN(
      const topology::Listing listing,
      co_await shard_.metadata_store->list_prefix(std::string(topology::schema_prefix), stop_.get_token()));
  TopologyUpdate schema;
  CO_RETURN_IF_ERROR(co_await topology::append_records(listing, schema));
  Topology stored;
  stored.apply(schema);
  for (const auto& [node, known] : records) {
    if (!includes_records(stored, known)) {
      co_return report_loss(node);
    }
    co_await maybe_yield();
  }
  co_return schema;
}

Task<Result<>> RecordQuorum::check_schema(QuorumOptions options) {
  std::map<NodeId, TopologyUpdate> records;
  records[get_local_node()] = topology::list_schema_records(*known_.get_snapshot());
  CO_ASSIGN_OR_RETURN(TopologyUpdate stored, co_await verify_schema(std::move(records)));
  CO_RETURN_IF_ERROR(co_await replicate_schema(std::move(stored), std::move(options), /*is_verified=*/true));
  co_await shard_.runtime.sync_points.reach("server.schema_checked", stop_.get_token());
  co_return {};
}

// etcd can have been restored between the check and the commit.
Task<Result<>> RecordQuorum::confirm_schema(TopologyUpdate changes, QuorumOptions options) {
  return replicate_schema(std::move(changes), std::move(options), /*is_verified=*/false);
}

Task<Result<>> RecordQuorum::replicate_schema(TopologyUpdate changes, QuorumOptions options,
                                              bool is_verified) {
  const std::stop_token stop = stop_.get_token();
  // A new table needs its tablets, which only the watch or a refresh provides.
  const auto is_new_table = [this](const topology::TablePointer& table) {
    return !known_.get_snapshot()->find_table(table->schema.id);
  };
  const auto has_tables = [&] { return std::ranges::none_of(changes.tables, is_new_table); };
  const TimePoint deadline = shard_.runtime.executor.get_deadline(record_arrival_timeout);
  if (co_await known_.get_change_condition().wait_until(has_tables, stop, deadline) != WaitStatus::ready) {
    CO_RETURN_IF_ERROR(co_await shard_.catalog->refresh_schema(stop));
  }
  if (!has_tables() || has_diverged_record(*known_.get_snapshot(), changes)) {
    co_return report_loss(get_local_node());
  }
  known_.apply(changes);
  const std::shared_ptr<const Topology> known = known_.get_snapshot();
  RecordExchange exchange(shard_.runtime, *shard_.rpc, known_, {.schema = summarize_schema(*known)});
  const Result<> result = co_await exchange.run(std::move(options), stop);
  // Usually the other records are concurrent changes.
  std::map<NodeId, TopologyUpdate> records = exchange.get_other_schemas();
  std::erase_if(records, [](const auto& entry) { return entry.second.is_empty(); });
  if (!records.empty() || !is_verified) {
    records[get_local_node()] = topology::list_schema_records(*known);
    CO_RETURN_IF_ERROR(co_await verify_schema(std::move(records)));
  }
  co_return result;
}

Task<Result<std::map<NodeId, TopologyUpdate>>> RecordQuorum::fetch_schemas() {
  RecordExchange exchange(shard_.runtime, *shard_.rpc, known_,
                          {.schema = summarize_schema(*known_.get_snapshot())});
  CO_RETURN_IF_ERROR(co_await exchange.run({}, stop_.get_token()));
  co_return exchange.get_other_schemas();
}

Task<Result<>> RecordQuorum::save_tablets(std::shared_ptr<const Topology> topology, TableId table,
                                          TabletRange range) {
  TopologyUpdate update{.tablets = topology->list_tablets(table, range)};
  if (const topology::TablePointer record = topology->find_table(table)) {
    update.tables = {record};
  }
  // Another shard's view can be ahead of that of shard 0.
  known_.apply(known_.get_snapshot()->find_table(table) ? update : topology::list_records(*topology));
  if (has_diverged_record(*known_.get_snapshot(), update)) {
    co_return report_loss(get_local_node());
  }
  if (const Result<> saved = co_await files_.save_view(/*is_required=*/true);
      saved || saved.error().code != ErrorCode::disk_full || update.tablets.empty()) {
    co_return saved;
  }
  range_saver_.get_open_batch().emplace(table, range);
  co_return co_await range_saver_.commit();
}

Task<Result<>> RecordQuorum::save_on_other_nodes(const RangeSet& ranges) {
  shard_.runtime.sync_points.mark("server.tablets_saved_elsewhere");
  ExchangeRecordsRequest request;
  for (const auto& [table, range] : ranges) {
    for (const TabletPointer& tablet : known_.get_snapshot()->list_tablets(table, range)) {
      request.tablets.push_back(*tablet);
    }
  }
  RecordExchange exchange(shard_.runtime, *shard_.rpc, known_, std::move(request));
  CO_RETURN_IF_ERROR(co_await exchange.run({.is_optional = true}, stop_.get_token()));
  if (!exchange.is_saved_anywhere()) {
    co_return make_error(ErrorCode::disk_full, "the disk is full: no running node can save the records");
  }
  co_return {};
}

}  // namespace tabletdb::server
