#include "server/record_exchange.h"

#include <xxhash.h>

#include "runtime/retry.h"
#include "topology/diverged_records.h"
#include "topology/metadata_recovery.h"
#include "topology/quorum_weights.h"

namespace tabletdb::server {

namespace {

using topology::Topology;
using topology::TopologyUpdate;

constexpr RetryPolicy exchange_retry_policy{5ms, 200ms};

// The schema records of `source` that `schema` lacks, with the tablets of each new table.
TopologyUpdate list_missing_records(const Topology& source, const TopologyUpdate& schema) {
  Topology receiver;
  receiver.apply(schema);
  TopologyUpdate missing = Topology(receiver).apply(topology::list_schema_records(source));
  for (const topology::TablePointer& table : missing.tables) {
    if (!receiver.find_table(table->schema.id)) {
      missing.tablets.append_range(source.list_tablets(table->schema.id));
    }
  }
  return missing;
}

Task<Result<>> append_exchanged_records(std::vector<topology::KeyValue> entries, TopologyUpdate& records) {
  const topology::Listing listing{.entries = std::move(entries)};
  co_return co_await topology::append_records(listing, records);
}

Task<Result<ExchangeRecordsResponse>> handle_exchange(Runtime& runtime, topology::TopologyView& view,
                                                      RecordFiles& files, ExchangeRecordsRequest request,
                                                      rpc::CallContext call) {
  if (!std::ranges::all_of(request.tablets, &topology::TabletRecord::is_well_formed)) {
    co_return make_error(ErrorCode::invalid_argument, "the request has a malformed tablet record");
  }
  TopologyUpdate missing;
  CO_RETURN_IF_ERROR(co_await append_exchanged_records(std::move(request.missing_entries), missing));
  view.apply(missing);
  const auto has_tables = [&] {
    return std::ranges::all_of(request.tablets, [&](const auto& tablet) {
      return view.get_snapshot()->find_table(tablet.table) != nullptr;
    });
  };
  const auto has_caught_up = [&] {
    return has_tables() && (!request.schema || summarize_schema(*view.get_snapshot()).version_sum >=
                                                   request.schema->version_sum);
  };
  co_await view.get_change_condition().wait_until(has_caught_up, call.stop,
                                                  runtime.executor.get_deadline(record_arrival_timeout));

  const std::shared_ptr<const Topology> known = view.get_snapshot();
  const bool is_schema_due =
      !has_tables() || (request.schema && request.schema->digest != summarize_schema(*known).digest);
  TopologyUpdate received;
  for (topology::TabletRecord& tablet : request.tablets) {
    received.tablets.push_back(std::make_shared<topology::TabletRecord>(std::move(tablet)));
  }
  view.apply(received);
  const Result<> saved = co_await files.save_view(/*is_required=*/true);
  if (!saved && saved.error().code != ErrorCode::disk_full) {
    co_return std::unexpected(saved.error());
  }
  ExchangeRecordsResponse response{.is_disk_full = !saved};
  if (known->get_nodes().size() > request.node_count) {
    response.nodes.assign_range(known->get_nodes() | std::views::values);
  }
  if (is_schema_due) {
    response.schema = co_await topology::encode_records(topology::list_schema_records(*known));
  }
  co_return response;
}

}  // namespace

SchemaSummary summarize_schema(const Topology& topology) {
  SchemaSummary summary;
  const auto add_record = [&](const auto& id, topology::RecordVersion version, const auto& branch) {
    const Bytes bytes = encode(id) + encode(version) + encode(branch);
    summary.version_sum += version;
    summary.digest = XXH3_64bits_withSeed(bytes.data(), bytes.size(), summary.digest);
  };
  const topology::ClusterRecord& cluster = topology.get_cluster();
  add_record(cluster.id, cluster.version, cluster.history);
  for (const auto& [id, node] : topology.get_nodes()) {
    add_record(id, node.version, node.state);
  }
  for (const topology::KeyspaceRecord& keyspace : topology.list_keyspace_records()) {
    add_record(keyspace.name, keyspace.version, keyspace.history);
  }
  for (const auto& [id, table] : topology.get_tables()) {
    add_record(id, table->version, table->history);
  }
  return summary;
}

bool has_diverged_record(const Topology& known, const TopologyUpdate& records) {
  return !records.is_empty() &&
         !topology::list_record_names(topology::list_diverged_records(known, records)).empty();
}

bool includes_records(Topology known, const TopologyUpdate& records) {
  return !has_diverged_record(known, records) && known.apply(records).is_empty();
}

void register_exchange_handler(Runtime& runtime, rpc::RpcService& rpc, topology::TopologyView& known,
                               RecordFiles& files) {
  rpc.register_handler<ExchangeRecordsRequest>(
      std::bind_front(handle_exchange, std::ref(runtime), std::ref(known), std::ref(files)));
}

RecordExchange::RecordExchange(Runtime& runtime, rpc::RpcService& rpc, topology::TopologyView& known,
                               ExchangeRecordsRequest request)
    : runtime_(runtime),
      rpc_(rpc),
      known_(known),
      source_(known.get_snapshot()),
      request_(std::move(request)),
      calls_(runtime.executor) {
  request_.node_count = source_->get_nodes().size();
}

bool RecordExchange::is_quorum(std::size_t weight) const {
  const std::size_t total_weight = std::ranges::fold_left(weights_, 0UZ, std::plus());
  return 2 * weight > total_weight || total_weight == 0;
}

bool RecordExchange::intersects_earlier_quorums() const {
  std::size_t voter_count = 0;
  std::size_t answer_count = 0;
  for (const Voter& voter : voters_ | std::views::values) {
    voter_count += voter.weight > 0 ? 1 : 0;
    answer_count += voter.weight > 0 && has_answered(voter) ? 1 : 0;
  }
  // Such a quorum had half of voter_count + 1 nodes or more, of which one is lost.
  return answer_count >= std::min(voter_count, ((voter_count + 1) / 2) + 1);
}

Task<Result<>> RecordExchange::run(QuorumOptions options, std::stop_token stop) {
  const auto has_enough_answers = [&] {
    if (options.has_lost_member) {
      return intersects_earlier_quorums();
    }
    return options.is_optional || is_quorum(get_weight(State::confirmed) + get_weight(State::disk_full));
  };
  const auto has_ended = [&] {
    update_voters(options);
    if (options.has_lost_member) {
      return intersects_earlier_quorums();
    }
    const std::size_t weight = get_weight(State::confirmed);
    return is_quorum(weight - std::min(weight, options.has_removal ? topology::node_quorum_weight : 0)) ||
           (get_weight(State::pending) == 0 && has_enough_answers());
  };
  co_await changed_.wait_until(has_ended, stop, runtime_.executor.get_deadline(record_exchange_timeout));
  co_await calls_.close();
  if (has_enough_answers()) {
    co_return {};
  }
  runtime_.sync_points.mark("server.quorum_missed");
  const auto is_unresponsive = [](const Voter& voter) { return voter.weight > 0 && !has_answered(voter); };
  co_return make_error(
      ErrorCode::unavailable,
      "{} nodes do not answer, but a change of the metadata needs most nodes; start or remove them",
      std::ranges::count_if(voters_ | std::views::values, is_unresponsive));
}

void RecordExchange::update_voters(const QuorumOptions& options) {
  if (members_ && &members_->get_nodes() == &known_.get_snapshot()->get_nodes()) {
    return;
  }
  members_ = known_.get_snapshot();
  for (Voter& voter : voters_ | std::views::values) {
    voter.weight = 0;
  }
  for (const auto& [id, weight] : topology::assign_quorum_weights(*members_, options.voters)) {
    if (!voters_.contains(id)) {
      calls_.spawn(consult_node(members_->find_node(id)->get_address(0)));
    }
    voters_[id].weight = weight;
  }
  weights_ = {};
  for (const Voter& voter : voters_ | std::views::values) {
    weights_[std::to_underlying(voter.state)] += voter.weight;
  }
}

void RecordExchange::set_state(NodeId node, State state) {
  Voter& voter = voters_.at(node);
  weights_[std::to_underlying(std::exchange(voter.state, state))] -= voter.weight;
  weights_[std::to_underlying(state)] += voter.weight;
  changed_.notify_all();
}

Task<> RecordExchange::consult_node(ShardAddress node) {
  const rpc::CallOptions options{.timeout = record_exchange_timeout, .stop = calls_.get_stop_token()};
  std::optional<ExchangeRecordsRequest> extended_request;
  for (Retry retry(runtime_.random, exchange_retry_policy, options.stop); !options.stop.stop_requested();) {
    const ExchangeRecordsRequest& request = extended_request ? *extended_request : request_;
    Result<ExchangeRecordsResponse> response = co_await rpc_.call(node, request, options);
    if (response) {
      const State state = response->is_disk_full ? State::disk_full : State::confirmed;
      Result<TopologyUpdate> missing = co_await read_response(node.node, *std::move(response));
      if (missing && missing->is_empty()) {
        // After the end, the nodes that this response names would not be counted.
        set_state(node.node, options.stop.stop_requested() ? State::failed : state);
        break;
      }
      if (missing && !extended_request) {
        extended_request = request_;
        extended_request->missing_entries = co_await topology::encode_records(*std::move(missing));
        continue;
      }
    }
    set_state(node.node, State::failed);
    co_await retry.wait();
  }
}

Task<Result<TopologyUpdate>> RecordExchange::read_response(NodeId node, ExchangeRecordsResponse response) {
  TopologyUpdate records;
  // The quorum must be one of all nodes that any of its members knows.
  known_.apply(TopologyUpdate{.nodes = std::move(response.nodes)});
  TopologyUpdate missing;
  if (response.schema) {
    CO_RETURN_IF_ERROR(co_await append_exchanged_records(*std::move(response.schema), records));
    missing = list_missing_records(*source_, records);
  }
  const bool has_diverged = has_diverged_record(*source_, records);
  if (TopologyUpdate& other_schema = other_schemas_[node]; !includes_records(*source_, records)) {
    other_schema = std::move(records);
  }
  if (has_diverged) {
    co_return make_error(ErrorCode::conflict, "a record of node {} has diverged", node);
  }
  co_return missing;
}

}  // namespace tabletdb::server
