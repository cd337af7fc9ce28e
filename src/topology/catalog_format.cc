// The two changes of the cluster record that finalize an upgrade.
#include "topology/catalog.h"

namespace tabletdb::topology {

// A registration reads the cluster record, and this requires unchanged node records. So an old binary either
// prevents the change or fails to register.
Task<Result<>> Catalog::require_format_version(FormatVersion version, std::stop_token stop) {
  const auto write_version = [&](TransactionBuilder& transaction) -> Task<Result<>> {
    const std::string key(cluster_key);
    CO_ASSIGN_OR_RETURN(auto cluster, co_await transaction.read<ClusterRecord>(key));
    if (!cluster) {
      co_return make_error(ErrorCode::not_found, "etcd has no cluster record");
    }
    if (cluster->format.required_version >= version) {
      co_return {};
    }
    CO_ASSIGN_OR_RETURN(const Listing listing, co_await client_.list_prefix(std::string(node_prefix), stop));
    TopologyUpdate records;
    CO_RETURN_IF_ERROR(co_await append_records(listing, records));
    view_.apply(records);
    for (const NodeRecord& node : records.nodes) {
      if (!node.is_removed() && node.newest_format_version < version) {
        co_return make_error(ErrorCode::invalid_argument, "node {} supports format versions only up to {}",
                             node.name, node.newest_format_version);
      }
    }
    co_await runtime_.sync_points.reach("topology.require_version.before_commit", stop);
    transaction.require_unchanged({std::string(node_prefix)}, listing.revision);
    ++cluster->version;
    cluster->format.required_version = version;
    transaction.write(encode_entry(key, *cluster));
    co_return {};
  };
  co_return co_await run_transaction(write_version, stop);
}

Task<Result<>> Catalog::activate_format_version(FormatVersion version, std::stop_token stop) {
  const WallSeconds now = runtime_.cluster_clock.get_upper_bound_seconds();
  const auto activate = [version, now](ClusterRecord& cluster) -> Result<> {
    if (cluster.format.required_version < version) {
      return make_error(ErrorCode::conflict, "the required format version in etcd has fallen from {} to {}",
                        version, cluster.format.required_version);
    }
    if (cluster.format.active_version < version) {
      cluster.format.active_version = version;
      cluster.format.activation_time = now;
    }
    return {};
  };
  return update_cluster(activate, std::move(stop));
}

}  // namespace tabletdb::topology
