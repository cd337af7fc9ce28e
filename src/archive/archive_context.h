// What the parts of this module share for one stream on one shard.
#pragma once

#include "archive/archive_messages.h"
#include "backup/store/store_factory.h"
#include "rpc/rpc_service.h"
#include "runtime/stop_scope.h"
#include "topology/catalog.h"

namespace tabletdb::archive {

// A request that hangs is repeated early enough for the lag to stay below a minute.
inline constexpr Duration store_timeout = 20s;

struct ArchiveContext {
  Runtime& runtime;
  topology::Catalog& catalog;
  rpc::RpcService& rpc;
  backup::StoreFactory& stores;
  StreamSettings settings;

  [[nodiscard]] TimePoint get_time() const { return runtime.executor.get_time(); }
  [[nodiscard]] std::shared_ptr<const topology::Topology> get_topology() const {
    return catalog.get_view().get_snapshot();
  }
  // The key of the report that a shard stores when it shuts down.
  [[nodiscard]] std::string get_stop_key(NodeId node, ShardIndex shard) const {
    return fmt::format("{}/{}-{}", backup::get_stream_directory(settings.id, "stops"), node, shard);
  }

  // Awaits `operation(store, stop)` for at most `timeout`.
  template <typename Operation>
  std::invoke_result_t<Operation&, backup::ObjectStore&, std::stop_token> use_store(
      Operation operation, std::stop_token stop, Duration timeout = store_timeout) const {
    CO_ASSIGN_OR_RETURN(const auto store, stores.open_store(settings.location));
    const StopScope scope(runtime.executor, stop, get_time() + timeout);
    auto result = co_await operation(*store, scope.get_token());
    if (!result && scope.get_token().stop_requested() && !stop.stop_requested()) {
      co_return make_error(ErrorCode::timeout, "the store has not completed a request in {} s: {}",
                           timeout / 1s, result.error());
    }
    co_return result;
  }
};

}  // namespace tabletdb::archive
