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
constexpr Duration revocation_retry_interval = 1s;
constexpr Duration unconfirmed_backup_deletion_timeout = 30s;

// Fails with `not_found` if the lease has just been deleted.
Task<Result<bool>> is_lease_expired(BackupContext& context, ObjectStore& store, std::string key,
                                    std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const Bytes contents, co_await store.read_whole_object(key, stop));
  const auto expiry_time = decode_versioned<WallTime>(lease_format_version, contents);
  co_return !expiry_time || *expiry_time < context.get_wall_time();
}

std::string get_backup_lease_key(const BackupContext& context, const JobRecord& job) {
  return fmt::format("{}/{}-{}-{}", leases_directory, job.source_backup.value_or(job.status.id),
                     context.get_topology()->get_cluster().id, job.status.id);
}

Task<Result<>> write_backup_lease(BackupContext& context, ObjectStore& store, std::string key,
                                  std::stop_token stop) {
  const WallTime expiry_time = context.runtime.cluster_clock.get_upper_bound() + backup_lease_duration;
  return store.put_whole_object(std::move(key), encode_versioned(lease_format_version, expiry_time),
                                std::move(stop));
}

}  // namespace

Task<Result<>> create_leased_job(BackupContext& context, ObjectStore& store, const JobRecord& job,
                                 std::stop_token store_stop, std::stop_token stop) {
  const std::string key = get_backup_lease_key(context, job);
  const bool is_required = job.kind == JobKind::backup;
  const StopScope scope(context.runtime.executor, store_stop,
                        is_required ? no_deadline : context.get_time() + lease_retry_interval);
  const Result<> written = co_await write_backup_lease(context, store, key, scope.get_token());
  if (!written && is_required) {
    co_return make_refusal(ErrorCode::invalid_argument, "the location does not accept the lease {}: {}",
                           store.describe_object(key), written.error());
  }
  const Result<> result = co_await context.jobs.create_job(job, stop);
  if (written && !may_job_exist(result)) {
    std::ignore = co_await store.delete_object(key, store_stop);
  }
  co_return result;
}

bool may_job_exist(const Result<>& result) { return result || result.error().may_be_applied(); }

Task<> resolve_unconfirmed_backup(BackupContext& context, JobRecord job, std::stop_token stop) {
  while (co_await sleep_for(revocation_retry_interval, stop)) {
    const Result<bool> is_revoked = co_await context.jobs.revoke_creation(
        job.status.id, BackupId::generate(context.runtime.random), stop);
    if (!is_revoked) {
      continue;
    }
    if (const auto store = context.stores.open_store(job.status.location); store && *is_revoked) {
      const StopScope scope(context.runtime.executor, stop,
                            context.get_time() + unconfirmed_backup_deletion_timeout);
      std::ignore =
          co_await (*store)->delete_object(get_pending_manifest_key(job.status.id), scope.get_token());
      std::ignore = co_await (*store)->delete_object(get_backup_lease_key(context, job), scope.get_token());
    }
    co_return;
  }
}

Task<> hold_backup_lease(BackupContext& context, const RunningJob& job, std::stop_token stop) {
  const JobRecord& record = job.get_record();
  const auto store = context.stores.open_store(record.status.location);
  if (!store || record.kind == JobKind::deletion) {
    co_return;
  }
  const std::string key = get_backup_lease_key(context, record);
  while (!stop.stop_requested()) {
    const Result<> result = co_await write_backup_lease(context, **store, key, stop);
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
