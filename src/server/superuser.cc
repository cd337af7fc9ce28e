#include "server/superuser.h"

namespace tabletdb::server {

Task<Result<>> create_superuser(const ShardList& shards, const InitialSuperuser& superuser,
                                std::stop_token stop) {
  Shard& first = *shards.front();
  const auto is_needed = [&](const topology::ClusterRecord& cluster) {
    return cluster.roles.empty() || superuser.is_reset;
  };
  const auto add_role = [&](topology::ClusterRecord& cluster) -> Result<> {
    if (is_needed(cluster)) {
      cluster.roles[superuser.name] = {.creation_version = cluster.version,
                                       .password_hash = superuser.password_hash,
                                       .can_login = true,
                                       .is_superuser = true};
    }
    return {};
  };
  if (is_needed(first.view.get_snapshot()->get_cluster())) {
    CO_RETURN_IF_ERROR(co_await first.catalog->update_cluster(add_role, stop));
  }
  // The first login can arrive before the watch event.
  const topology::TopologyUpdate update{.cluster = first.view.get_snapshot()->get_cluster()};
  co_return co_await run_on_shards(shards, [&](Shard& shard) -> Task<Result<>> {
    shard.view.apply(update);
    co_return {};
  });
}

}  // namespace tabletdb::server
