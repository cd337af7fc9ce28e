#include "server/replica_verifier.h"

#include <atomic>

#include "storage/files/file_registry.h"

namespace tabletdb::server {

namespace {

constexpr Duration verification_poll_timeout = 60s;
constexpr Duration verification_pass_interval = 200ms;
// The shards do not answer at one instant, so a file that moves between two can be absent from one round.
constexpr int shard_round_count = 2;

}  // namespace

ReplicaVerifier::ReplicaVerifier(const ShardList& shards)
    : shards_(shards),
      executor_(shards.front()->runtime.executor),
      tasks_(executor_, SchedulingClass::streaming) {
  shards.front()->rpc->register_handler<VerifyReplicasRequest>(
      std::bind_front(&ReplicaVerifier::handle_poll, this));
}

Task<Result<VerifyReplicasRequest::Response>> ReplicaVerifier::handle_poll(VerifyReplicasRequest request,
                                                                           rpc::CallContext context) {
  const auto [entry, is_new] = jobs_.try_emplace({context.caller, request.job_id});
  Job& job = entry->second;
  job.expiry_time = executor_.get_deadline(verification_poll_timeout);
  if (is_new) {
    for (UnverifiedTablet& tablet : request.tablets) {
      job.tablets.push_back({.tablet = std::move(tablet)});
    }
    tasks_.spawn(run_job(entry->first));
  }
  VerifyReplicasRequest::Response response;
  for (const auto& [tablet, files] : job.tablets) {
    if (!job.has_listed_files || !files.empty()) {
      response.push_back(tablet);
    }
  }
  co_return response;
}

// Repeats failed attempts, because a damaged file can be replaced and a read error can end.
Task<> ReplicaVerifier::run_job(JobKey key) {
  Job& job = jobs_.at(key);
  for (int round = 0; round < shard_round_count; ++round) {
    co_await list_files(job);
  }
  job.has_listed_files = true;
  co_await shards_.front()->runtime.sync_points.reach("server.verification.files_listed",
                                                      tasks_.get_stop_token());
  do {
    std::ignore = co_await for_each_concurrently(
        job.tablets, shards_.size(), [&](TabletFiles& entry) { return verify_tablet(job, entry); });
    co_await sleep_for(verification_pass_interval, tasks_.get_stop_token());
  } while (is_active(job));
  jobs_.erase(key);
}

bool ReplicaVerifier::is_active(const Job& job) const {
  return !tasks_.get_stop_token().stop_requested() && executor_.get_time() < job.expiry_time;
}

Task<> ReplicaVerifier::list_files(Job& job) {
  std::vector<std::vector<std::pair<TabletFiles*, FileId>>> files_by_shard(shards_.size());
  std::ignore = co_await run_on_shards(shards_, [&](Shard& shard) -> Task<Result<>> {
    for (const auto& replica : shard.storage->list_replicas()) {
      const storage::ReplicaDescriptor& descriptor = replica->get_descriptor();
      for (TabletFiles& entry : job.tablets) {
        if (entry.tablet.table != descriptor.table || !entry.tablet.range.overlaps(descriptor.range)) {
          continue;
        }
        if (const auto snapshot = replica->get_exporter().take_snapshot(storage::FileHolder::reader)) {
          for (const storage::FilePin& file : snapshot->files) {
            files_by_shard[shard.index].emplace_back(&entry, file.get_info().id);
          }
        }
      }
    }
    co_return {};
  });
  for (const auto& [entry, file] : std::views::join(files_by_shard)) {
    entry->files.insert(file);
  }
}

Task<Result<>> ReplicaVerifier::verify_tablet(const Job& job, TabletFiles& entry) {
  while (!entry.files.empty() && is_active(job)) {
    const Result<> result = co_await verify_file(*entry.files.begin());
    entry.tablet.failure = result ? "" : fmt::format("{}", result.error());
    if (!result) {
      break;
    }
    entry.files.erase(entry.files.begin());
  }
  co_return {};
}

// A move within the node links the file to another shard without reading it, so every shard is asked.
Task<Result<>> ReplicaVerifier::verify_file(FileId file) {
  const std::stop_token stop = tasks_.get_stop_token();  // verify() only polls it, which any shard may do.
  std::atomic<bool> is_found = false;
  const auto verify_on_shard = [&](Shard& shard) -> Task<Result<>> {
    using enum storage::FileHolder;
    const auto pin = shard.storage->get_file_registry().try_pin(file, reader);
    if (!pin || !(pin->is_held_by(live_set) || pin->is_held_by(stream))) {
      co_return {};
    }
    is_found = true;
    CO_RETURN_IF_ERROR(pin->check_damage());
    co_return co_await pin->verify(stop);
  };
  for (int round = 0; round < shard_round_count && !is_found; ++round) {
    CO_RETURN_IF_ERROR(co_await run_on_shards(shards_, verify_on_shard));
  }
  co_return {};
}

}  // namespace tabletdb::server
