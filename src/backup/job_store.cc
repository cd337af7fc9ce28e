#include "backup/job_store.h"

#include <algorithm>
#include <set>

#include "base/codec.h"

namespace tabletdb::backup {

namespace {

constexpr std::uint32_t job_format_version = 1;
constexpr std::string_view job_key_prefix = "/tabletdb-backup/jobs/";
// Every creation changes this key, which orders the creations.
constexpr std::string_view newest_job_key = "/tabletdb-backup/newest-job";

std::string get_job_key(BackupId id) { return fmt::format("{}{}", job_key_prefix, id); }

Result<JobRecord> decode_job(BytesView value) {
  return decode_versioned<JobRecord>(job_format_version, value);
}

Result<std::vector<JobRecord>> decode_jobs(const topology::Listing& listing) {
  std::vector<JobRecord> jobs;
  for (const topology::KeyValue& entry : listing.entries) {
    if (entry.value) {
      ASSIGN_OR_RETURN(jobs.emplace_back(), decode_job(*entry.value));
    }
  }
  std::ranges::stable_sort(jobs, {}, &JobRecord::sequence);
  return jobs;
}

Result<> check_admission(const JobRecord& job, const std::vector<JobRecord>& jobs) {
  const std::set<std::string> tables(job.status.tables.begin(), job.status.tables.end());
  std::size_t running_count = 0;
  for (const JobRecord& other : jobs | std::views::filter(std::not_fn(&JobRecord::is_finished))) {
    if (++running_count == JobStore::max_running_job_count) {
      return make_error(ErrorCode::overloaded, "{} backups and restores are running, which is the limit",
                        running_count);
    }
    for (const std::string& table : other.status.tables) {
      if (job.kind == JobKind::restore && other.kind == JobKind::restore && tables.contains(table)) {
        return make_error(ErrorCode::already_exists, "restore {} is already creating the table {}",
                          other.status.id, table);
      }
    }
  }
  return {};
}

}  // namespace

Task<Result<std::vector<JobRecord>>> JobStore::list_jobs(std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto listing, co_await store_.list_prefix(std::string(job_key_prefix), stop));
  co_return decode_jobs(listing);
}

Task<Result<std::optional<JobRecord>>> JobStore::find_job(BackupId id, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto value, co_await store_.get_value(get_job_key(id), stop));
  if (!value) {
    co_return std::nullopt;
  }
  co_return decode_job(*value);
}

Task<Result<>> JobStore::create_job(JobRecord job, std::stop_token stop) {
  const std::string order_key(newest_job_key);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto newest_job, co_await store_.get_value(order_key, stop));
    CO_ASSIGN_OR_RETURN(auto jobs, co_await list_jobs(stop));
    CO_RETURN_IF_ERROR(check_admission(job, jobs));
    job.sequence = jobs.empty() ? 1 : jobs.back().sequence + 1;
    topology::Transaction transaction{
        .conditions = {{order_key, newest_job}},
        .changes = {{order_key, encode_versioned(job_format_version, job.status.id)},
                    {get_job_key(job.status.id), encode_versioned(job_format_version, job)}}};
    std::erase_if(jobs, std::not_fn(&JobRecord::is_finished));
    for (const JobRecord& old_job : jobs | std::views::reverse | std::views::drop(max_finished_job_count)) {
      transaction.changes.push_back({get_job_key(old_job.status.id), std::nullopt});
    }
    const auto revision = co_await store_.commit(std::move(transaction), stop);
    if (revision || revision.error().code != ErrorCode::conflict) {
      co_return revision.transform([](topology::Revision) {});
    }
  }
}

Task<Result<JobRecord>> JobStore::update_job(BackupId id, std::function<void(JobRecord&)> update,
                                             std::stop_token stop) {
  const std::string key = get_job_key(id);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto value, co_await store_.get_value(key, stop));
    if (!value) {
      co_return make_error(ErrorCode::closed, "job {} has no record", id);
    }
    CO_ASSIGN_OR_RETURN(JobRecord job, decode_job(*value));
    if (job.is_finished()) {
      co_return make_error(ErrorCode::closed, "job {} has finished", id);
    }
    update(job);
    ++job.version;
    topology::Transaction transaction{.conditions = {{key, value}},
                                      .changes = {{key, encode_versioned(job_format_version, job)}}};
    const auto revision = co_await store_.commit(std::move(transaction), stop);
    if (revision || revision.error().code != ErrorCode::conflict) {
      co_return revision.transform([&](topology::Revision) { return std::move(job); });
    }
  }
}

Task<Result<>> JobStore::watch_jobs(std::function<void(const JobRecord&)> on_job, std::stop_token stop) {
  const auto report_jobs = [&](const topology::Listing& changes) {
    for (const topology::KeyValue& entry : changes.entries) {
      if (const auto job = decode_job(entry.value.value_or(""))) {
        on_job(*job);
      }
    }
  };
  const std::string prefix(job_key_prefix);
  CO_ASSIGN_OR_RETURN(const auto listing, co_await store_.list_prefix(prefix, stop));
  report_jobs(listing);
  co_return std::unexpected(co_await store_.watch_prefix(prefix, listing.revision, report_jobs, stop));
}

}  // namespace tabletdb::backup
