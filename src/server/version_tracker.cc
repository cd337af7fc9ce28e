#include "server/version_tracker.h"

namespace tabletdb::server {

namespace {

// Shorter than the caller's timeout.
constexpr Duration version_wait_timeout = 5s;

void raise_gate(Shard& shard, const topology::ClusterFormat& format) {
  shard.runtime.version_gate.raise_versions(format.required_version, format.active_version);
}

}  // namespace

Task<Result<>> VersionTracker::start(FormatVersion newest_version) {
  return run_on_shards(shards_, [this, newest_version](Shard& shard) -> Task<Result<>> {
    shard.runtime.version_gate = VersionGate(VersionRange{first_rolling_version, newest_version});
    subscriptions_[shard.index] = shard.view.subscribe([&shard](const topology::TopologyUpdate& update) {
      if (update.cluster) {
        raise_gate(shard, update.cluster->format);
      }
    });
    co_return {};
  });
}

Result<> VersionTracker::check_supported() const {
  return shards_.front()->runtime.version_gate.check_supported(get_format().required_version);
}

Task<Result<>> VersionTracker::apply_to_all_shards() {
  CO_RETURN_IF_ERROR(check_supported());
  co_return co_await run_on_shards(shards_, [format = get_format()](Shard& shard) -> Task<Result<>> {
    raise_gate(shard, format);
    co_return {};
  });
}

void VersionTracker::register_handler(rpc::RpcService& rpc) {
  rpc.register_handler<messages::AwaitFormatVersionRequest>(
      std::bind_front(&VersionTracker::await_versions, this));
}

Task<Result<FormatVersion>> VersionTracker::await_versions(messages::AwaitFormatVersionRequest request,
                                                           rpc::CallContext call) {
  Shard& first = *shards_.front();
  const auto has_versions = [&] {
    return get_format().required_version >= request.required_version &&
           get_format().active_version >= request.active_version;
  };
  if (co_await first.view.get_change_condition().wait_until(
          has_versions, call.stop, first.runtime.executor.get_deadline(version_wait_timeout)) !=
      WaitStatus::ready) {
    co_return make_error(ErrorCode::unavailable, "it has not received format version {} from etcd",
                         request.required_version);
  }
  CO_RETURN_IF_ERROR(co_await apply_to_all_shards());
  CO_RETURN_IF_ERROR(co_await record_files_.save_view(/*is_required=*/true));
  co_return first.runtime.version_gate.get_supported_range().newest;
}

}  // namespace tabletdb::server
