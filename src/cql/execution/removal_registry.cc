#include "cql/execution/removal_registry.h"

#include <algorithm>

#include "cql/execution/shard_broadcast.h"

namespace tabletdb::cql {

namespace {

struct AwaitRemovalsRequest {
  static constexpr std::string_view verb = "cql.await_removals";
  using Response = Acknowledgement;

  std::string object;
};

}  // namespace

RemovalRegistry::RemovalRegistry(Runtime& runtime, topology::TopologyView& view, rpc::RpcService& rpc)
    : runtime_(runtime), view_(view), rpc_(rpc) {
  rpc.register_handler<AwaitRemovalsRequest>([this](AwaitRemovalsRequest request, const rpc::CallContext&) {
    return await_local_removals(std::move(request.object));
  });
}

Task<> RemovalRegistry::close() {
  closing_.request_stop();
  co_await handler_gate_.close();
}

std::shared_ptr<void> RemovalRegistry::register_removal(std::string object) {
  const std::uint64_t number = removal_count_++;
  removed_objects_.emplace(number, std::move(object));
  return {this, [number](RemovalRegistry* registry) {
            registry->removed_objects_.erase(number);
            registry->removal_ended_.notify_all();
          }};
}

Task<> RemovalRegistry::await_removals(std::string object) {
  const std::shared_ptr<const topology::Topology> current = view_.get_snapshot();
  const AwaitRemovalsRequest request{std::move(object)};
  co_await call_all_shards(rpc_, *current, request, {.timeout = publish_timeout});
}

Task<Result<Acknowledgement>> RemovalRegistry::await_local_removals(std::string object) {
  const auto holder = handler_gate_.try_enter();
  if (!holder) {
    co_return make_error(ErrorCode::closed, "the node is shutting down");
  }
  const auto is_awaited = [&object, end_number = removal_count_](const auto& removal) {
    return removal.first < end_number && removal.second == object;
  };
  co_await removal_ended_.wait_until([&] { return std::ranges::none_of(removed_objects_, is_awaited); },
                                     closing_.get_token(), runtime_.executor.get_deadline(publish_timeout));
  co_return Acknowledgement{};
}

}  // namespace tabletdb::cql
