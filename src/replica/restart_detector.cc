#include "replica/restart_detector.h"

#include <ranges>

#include "runtime/task_group.h"

namespace tabletdb::replica {

namespace {

constexpr Duration process_id_timeout = 5s;

}  // namespace

// Returns a random number that is constant for the life of the process.
struct ProcessIdRequest {
  static constexpr std::string_view verb = "replica.get_process_id";
  static constexpr FormatVersion first_format_version = 4;
  using Response = std::uint64_t;
};

void serve_process_id(Runtime& runtime, rpc::RpcService& rpc) {
  const auto id = std::make_shared<std::optional<std::uint64_t>>();
  rpc.register_handler<ProcessIdRequest>(
      [&runtime, id](ProcessIdRequest, rpc::CallContext) -> Task<Result<std::uint64_t>> {
        co_return *id ? **id : id->emplace(runtime.random());
      });
}

Task<Result<std::uint64_t>> RestartDetector::fetch_process_id(NodeId node, std::stop_token stop) {
  const std::optional<ShardAddress> address = view_.get_snapshot()->find_address({.node = node});
  if (!address) {
    co_return make_error(ErrorCode::unavailable, "node {} is not known yet", node);
  }
  const rpc::CallOptions options{.timeout = process_id_timeout, .stop = std::move(stop)};
  co_return co_await rpc_.call(*address, ProcessIdRequest{}, options);
}

Task<Result<>> RestartDetector::observe_node(NodeId node, std::stop_token stop) {
  if (is_enabled_ && !process_ids_.contains(node)) {
    CO_ASSIGN_OR_RETURN(const std::uint64_t id, co_await fetch_process_id(node, std::move(stop)));
    process_ids_.emplace(node, id);
  }
  co_return {};
}

Task<Result<>> RestartDetector::check_node(NodeId node, std::stop_token stop) {
  if (!is_enabled_) {
    co_return {};
  }
  const Result<std::uint64_t> id = co_await fetch_process_id(node, std::move(stop));
  const auto observed = process_ids_.find(node);
  if (!id || observed == process_ids_.end() || observed->second != *id) {
    co_return make_error(ErrorCode::conflict, "node {} may have restarted during the comparison{}", node,
                         id ? "" : ": " + id.error().message);
  }
  co_return {};
}

Task<Result<>> RestartDetector::check_observed_nodes(std::stop_token stop) {
  const auto nodes = process_ids_ | std::views::keys | std::ranges::to<std::vector>();
  co_return co_await for_each_concurrently(nodes, topology::max_replication_factor,
                                           [&](NodeId node) { return check_node(node, stop); });
}

}  // namespace tabletdb::replica
