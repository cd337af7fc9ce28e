#include "backup/objects/backup_lease.h"

#include "base/codec.h"

namespace tabletdb::backup {

namespace {

constexpr std::string_view leases_directory = "leases";
constexpr std::uint32_t lease_format_version = 1;
constexpr std::chrono::minutes backup_lease_duration(10);
constexpr Duration lease_renewal_interval = 1min;
constexpr Duration lease_retry_interval = 5s;
// A store that does not answer delays the end of a job this long.
constexpr Duration lease_deletion_timeout = 1s;

// Fails with `not_found` if the lease has just been deleted.
Task<Result<bool>> is_lease_expired(BackupContext& context, ObjectStore& store, std::string key,
                                    std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const Bytes contents, co_await store.read_whole_object(key, stop));
  const auto expiry_time = decode_versioned<WallTime>(lease_format_version, contents);
  co_return !expiry_time || *expiry_time < context.get_wall_time();
}

}  // namespace

Task<> hold_backup_lease(BackupContext& context, const RunningJob& job, std::stop_token stop) {
  const JobRecord& record = job.get_record();
  const auto store = context.stores.open_store(record.status.location);
  if (!store || record.kind == JobKind::deletion) {
    co_return;
  }
  const std::string key =
      fmt::format("{}/{}-{}-{}", leases_directory, record.source_backup.value_or(record.status.id),
                  context.get_topology()->get_cluster().id, record.status.id);
  while (!stop.stop_requested()) {
    const WallTime expiry_time = context.runtime.cluster_clock.get_upper_bound() + backup_lease_duration;
    const Result<> result =
        co_await (*store)->put_whole_object(key, encode_versioned(lease_format_version, expiry_time), stop);
    co_await sleep_for(result ? lease_renewal_interval : lease_retry_interval, stop);
  }
  const StopScope scope(context.runtime.executor, job.get_driver_stop_token(),
                        context.get_time() + lease_deletion_timeout);
  std::ignore = co_await (*store)->delete_object(key, scope.get_token());
}

Task<Result<std::set<BackupId>>> list_leased_backups(BackupContext& context, ObjectStore& store,
                                                     std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto leases, co_await store.list_objects(std::string(leases_directory), stop));
  std::set<BackupId> backups;
  for (const std::string& key : leases | std::views::keys) {
    const auto ids = key.substr(leases_directory.size() + 1) | std::views::split('-') |
                     std::ranges::to<std::vector<std::string>>();
    if (ids.size() != 3 || !BackupId::parse(ids[0]) || !BackupId::parse(ids[2])) {
      continue;
    }
    bool has_ended = false;
    if (ClusterId::parse(ids[1]) == context.get_topology()->get_cluster().id) {
      CO_ASSIGN_OR_RETURN(const auto job, co_await context.jobs.find_job(*BackupId::parse(ids[2]), stop));
      has_ended = !job || job->is_finished();
    } else {
      const Result<bool> is_expired = co_await is_lease_expired(context, store, key, stop);
      if (!is_expired && is_expired.error().code != ErrorCode::not_found) {
        co_return std::unexpected(is_expired.error());
      }
      has_ended = is_expired.value_or(true);
      if (!has_ended) {
        backups.insert(*BackupId::parse(ids[0]));
      }
    }
    if (has_ended) {
      CO_RETURN_IF_ERROR(co_await store.delete_object(key, stop));
    }
  }
  co_return backups;
}

}  // namespace tabletdb::backup
