#include "server/rollback_recovery.h"

#include "replica/tablet_records.h"
#include "runtime/task_group.h"
#include "topology/metadata_recovery.h"

namespace tabletdb::server {

namespace {

constexpr Duration recovery_retry_delay = 200ms;
constexpr std::size_t recovery_concurrency = 16;

}  // namespace

Task<Result<>> require_full_repairs(Shard& shard, NodeId node, std::stop_token stop) {
  std::vector<topology::TabletPointer> tablets = topology::list_records(*shard.view.get_snapshot()).tablets;
  std::erase_if(tablets, [node](const topology::TabletPointer& tablet) {
    return !std::ranges::contains(tablet->replicas, node, &topology::ReplicaLocation::node);
  });
  // The tablet can split or merge meanwhile.
  const auto update_range = [&](const topology::TabletPointer& listed) -> Task<Result<>> {
    Token token = listed->range.get_first_token();
    while (const topology::TabletPointer tablet =
               shard.view.get_snapshot()->find_tablet(listed->table, token)) {
      topology::TabletRecord replacement = *tablet;
      replacement.repaired_version = 0;
      replacement.required_repair_version = tablet->version + 1;
      if (!co_await replica::try_replace_tablet(*shard.catalog, tablet, std::move(replacement), stop)) {
        co_await sleep_for(recovery_retry_delay, stop);
        CO_RETURN_IF_ERROR(check_stop(stop));
      } else if (tablet->range.get_last_token() >= listed->range.get_last_token()) {
        break;
      } else {
        token = tablet->range.get_last_token() + 1;
      }
    }
    co_return {};
  };
  co_return co_await for_each_concurrently(tablets, recovery_concurrency, update_range);
}

}  // namespace tabletdb::server
