#include "backup/maintenance/file_verifier.h"

#include <fmt/ranges.h>

#include "backup/objects/file_object.h"
#include "backup/shard_messages.h"
#include "runtime/task_group.h"

namespace tabletdb::backup {

namespace {

constexpr std::size_t files_in_flight_for_each_shard = 2;
// The job's record names this many objects, and the leader's log all of them.
constexpr std::size_t max_named_object_count = 50;
// A backup replaces an object whose reads fail for this long, which can fail the backup. An HTTP error status
// nearly always means throttling or an outage.
constexpr Duration unreadable_object_timeout = 30s;
constexpr Duration refused_object_timeout = 1h;

}  // namespace

Task<Result<>> FileVerifier::verify_files(const BackupManifest& manifest) {
  const std::uint64_t file_count = unqueued_files_.get_file_count();
  if (file_count == 0) {
    co_return {};
  }
  for (const TableBackup& table : manifest.tables) {
    for (const Capture& capture : table.captures) {
      unqueued_captures_.push_back(&capture);
    }
  }
  CO_RETURN_IF_ERROR(co_await job_.retry([this] { return verify_remaining_files(); }));
  if (damaged_file_count_ > 0) {
    co_return make_error(
        ErrorCode::corruption, "{} of the {} files of backup {} are damaged: {}{}", damaged_file_count_,
        file_count, manifest.id, fmt::join(named_damages_, "; "),
        damaged_file_count_ > max_named_object_count ? "; the leader's log names the rest" : "");
  }
  co_return {};
}

Task<Result<>> FileVerifier::verify_remaining_files() {
  TaskGroup workers(co_await get_task_context());
  for (std::size_t count = 0; count < files_in_flight_for_each_shard; ++count) {
    for (const topology::NodeRecord& node : context_.list_nodes()) {
      for (ShardIndex shard = 0; shard < node.shard_count && context_.rpc.is_responsive(node.id); ++shard) {
        workers.spawn(verify_on_shard(node.id, shard));
      }
    }
  }
  co_await workers.join();
  co_return queued_files_.empty() && unqueued_captures_.empty() ? Result<>() : std::unexpected(last_error_);
}

Task<Result<std::optional<storage::FileInfo>>> FileVerifier::take_next_file() {
  CO_ASSIGN_OR_RETURN(const auto lock, co_await queue_mutex_.acquire(1, stop_));
  for (; queued_files_.empty(); unqueued_captures_.pop_back()) {
    if (unqueued_captures_.empty()) {
      co_return std::nullopt;
    }
    CO_ASSIGN_OR_RETURN(const auto files, co_await unqueued_captures_.back()->files.read_files());
    std::ranges::copy_if(files, std::back_inserter(queued_files_),
                         std::bind_front(&FileIndex::remove_file, &unqueued_files_));
    co_await maybe_yield();
  }
  const storage::FileInfo file = queued_files_.back();
  queued_files_.pop_back();
  co_return file;
}

void FileVerifier::record_read_failure(FileId file, const Error& error) {
  if (job_.get_record().kind == JobKind::backup) {
    ReadFailures& failures = read_failures_.try_emplace(file, context_.get_time()).first->second;
    const Duration timeout =
        error.message.contains("failed: HTTP ") ? refused_object_timeout : unreadable_object_timeout;
    failures.is_persistent = context_.get_time() > failures.first_time + timeout;
  }
}

void FileVerifier::record_damage(std::string damage) {
  context_.runtime.logger.error("{} {}: {}", job_.get_record().kind, job_.get_record().status.id, damage);
  ++damaged_file_count_;
  named_damages_.insert(std::move(damage));
  if (named_damages_.size() > max_named_object_count) {
    named_damages_.erase(std::prev(named_damages_.end()));
  }
}

Task<> FileVerifier::verify_on_shard(NodeId node, ShardIndex shard) {
  while (true) {
    const auto file = co_await take_next_file();
    if (!file || !*file) {
      last_error_ = file.error_or(last_error_);
      co_return;
    }
    while (job_.get_record().kind == JobKind::backup &&
           context_.get_topology()->get_cluster().is_upload_paused && !stop_.stop_requested()) {
      co_await sleep_for(RunningJob::retry_delay, stop_);
    }
    const FileId id = (*file)->id;
    const VerifyFileRequest request{job_.get_record().status.location, manifest_key_, **file,
                                    read_failures_.contains(id) && read_failures_.at(id).is_persistent};
    const rpc::CallOptions options{.timeout = compute_download_timeout(request.file.size_bytes),
                                   .stop = stop_};
    const auto verification = co_await context_.call_shard(node, shard, request, options);
    if (!verification) {
      record_read_failure(id, verification.error());
      queued_files_.push_back(request.file);
      last_error_.message =
          fmt::format("node {} cannot read a file: {}", context_.get_node_name(node), verification.error());
      co_return;
    }
    read_failures_.erase(id);
    if (!verification->damage.empty()) {
      record_damage(verification->damage);
    }
    verified_bytes_ += request.file.size_bytes;
    if (report_progress_) {
      report_progress_(verified_bytes_);
    }
    job_.set_wait_cause("");
  }
}

}  // namespace tabletdb::backup
