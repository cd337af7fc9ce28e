#include "backup/maintenance/file_verifier.h"

#include <fmt/ranges.h>

#include "backup/objects/file_object.h"
#include "backup/shard_messages.h"
#include "runtime/task_group.h"

namespace tabletdb::backup {

namespace {

constexpr std::size_t files_in_flight_for_each_shard = 2;
constexpr std::size_t s3_files_in_flight_for_each_shard = 8;
// The job's record names this many objects, and the leader's log all of them.
constexpr std::size_t max_named_object_count = 50;
// An object whose reads fail for this long counts as damaged, which can fail a backup. An HTTP error status
// nearly always means throttling or an outage.
constexpr Duration unreadable_object_timeout = 30s;
constexpr Duration refused_object_timeout = 1h;
constexpr std::size_t min_read_failure_count = 3;
// The failures of a single node can come from its own link.
constexpr std::size_t min_failed_node_count = 2;
constexpr Duration max_counted_retry_delay = 1s;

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
  std::vector<topology::NodeRecord> nodes = context_.list_nodes();
  std::erase_if(nodes, [this](const auto& node) { return !context_.rpc.is_responsive(node.id); });
  // A node without access to the store fails every call, and so never reports a failed read.
  const auto has_access = [this](const auto& node) {
    return failed_call_counts_[node.id] < min_read_failure_count;
  };
  const auto reader_count = static_cast<std::size_t>(std::ranges::count_if(nodes, has_access));
  required_node_count_ =
      std::min(nodes.size(), std::clamp(reader_count, min_failed_node_count, min_read_failure_count));
  // The first node takes the file that failed last, and its own link may be the cause.
  if (!nodes.empty()) {
    std::ranges::rotate(nodes, nodes.begin() + static_cast<std::ptrdiff_t>(round_count_++ % nodes.size()));
  }
  const std::size_t worker_count = job_.get_record().status.location.starts_with('/')
                                       ? files_in_flight_for_each_shard
                                       : s3_files_in_flight_for_each_shard;
  for (std::size_t count = 0; count < worker_count; ++count) {
    for (const topology::NodeRecord& node : nodes) {
      for (ShardIndex shard = 0; shard < node.shard_count; ++shard) {
        workers.spawn(verify_on_shard(node.id, shard));
      }
    }
  }
  co_await workers.join();
  if (queued_files_.empty() && unqueued_captures_.empty()) {
    co_return {};
  }
  // If another cluster has deleted the backup, no retry can succeed.
  CO_ASSIGN_OR_RETURN(const auto store, context_.stores.open_store(job_.get_record().status.location));
  const auto size_bytes = co_await store->get_object_size(manifest_key_, stop_);
  const bool is_deleted = !size_bytes && size_bytes.error().code == ErrorCode::not_found;
  co_return std::unexpected(is_deleted ? size_bytes.error() : last_error_);
}

Task<Result<std::optional<FileVerifier::StoredFile>>> FileVerifier::take_next_file() {
  CO_ASSIGN_OR_RETURN(const auto lock, co_await queue_mutex_.acquire(1, stop_));
  for (; queued_files_.empty(); unqueued_captures_.pop_back()) {
    if (unqueued_captures_.empty()) {
      co_return std::nullopt;
    }
    CO_ASSIGN_OR_RETURN(const FileList list, co_await unqueued_captures_.back()->files.copy_to_memory());
    const GenerationMap generations = list.decode_generations();
    for (const storage::FileInfo& file : list.decode_files()) {
      if (unqueued_files_.remove_file(file)) {
        queued_files_.emplace_back(
            file, get_generation_ ? get_generation_(file.id) : find_generation(generations, file.id));
      }
    }
    co_await maybe_yield();
  }
  const StoredFile file = queued_files_.back();
  queued_files_.pop_back();
  co_return file;
}

bool FileVerifier::record_read_failure(FileId file, NodeId node, const Error& error, TimePoint start_time) {
  // A backup can upload the file again, so a wrong verdict costs it little.
  const bool is_replaceable = job_.get_record().kind == JobKind::backup && is_reported_unreadable(error);
  const Duration timeout =
      has_http_status(error) && !is_replaceable ? refused_object_timeout : unreadable_object_timeout;
  ReadFailures& failures = read_failures_[file][timeout];
  const TimePoint now = context_.get_time();
  failures.duration +=
      now - std::max(std::exchange(failures.last_time, now), start_time - max_counted_retry_delay);
  failures.nodes.insert(node);
  return ++failures.count >= min_read_failure_count && failures.duration > timeout &&
         failures.nodes.size() >= required_node_count_;
}

Task<Result<std::string>> FileVerifier::request_verification(ShardKey shard, StoredFile file) {
  const VerifyFileRequest request{
      job_.get_record().status.location,         manifest_key_, file.info, file.generation,
      job_.get_record().kind == JobKind::backup, trusts_store_};
  const rpc::CallOptions options{.timeout = compute_download_timeout(file.info.size_bytes), .stop = stop_};
  TimePoint start_time;
  FileVerification verification{.is_unfinished = true};
  while (verification.is_unfinished) {
    start_time = context_.get_time();
    auto response = co_await context_.call_shard(shard.first, shard.second, request, options);
    std::size_t& failed_call_count = failed_call_counts_[shard.first];
    failed_call_count = response ? 0 : failed_call_count + 1;
    CO_ASSIGN_OR_RETURN(verification, std::move(response));
  }
  // A store with checksums of its own lists a corrupt object, but fails every read of it.
  if (const std::optional<Error> error = verification.read_error) {
    if (!record_read_failure(file.info.id, shard.first, *error, start_time)) {
      co_return std::unexpected(*error);
    }
    CO_ASSIGN_OR_RETURN(const auto store, context_.stores.open_store(request.location));
    const ObjectId object{file.info.id, file.generation};
    const Error damage = co_await mark_object_corrupt(*store, object, *error, stop_);
    verification.damage = damage.message;
  }
  read_failures_.erase(file.info.id);
  co_return verification.damage;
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
           context_.get_topology()->get_cluster().background_work.is_upload_paused &&
           !stop_.stop_requested()) {
      co_await sleep_for(RunningJob::retry_delay, stop_);
    }
    const Result<std::string> damage = co_await request_verification(ShardKey(node, shard), **file);
    if (!damage) {
      queued_files_.push_back(**file);
      last_error_.message =
          fmt::format("node {} cannot read a file: {}", context_.get_node_name(node), damage.error());
      co_return;
    }
    if (!damage->empty()) {
      record_damage(*damage);
      if (job_.get_record().kind == JobKind::backup) {
        unqueued_files_.add_file((*file)->info);
      }
    }
    verified_bytes_ += (*file)->info.size_bytes;
    if (report_progress_) {
      report_progress_(verified_bytes_);
    }
    job_.set_wait_cause("");
  }
}

}  // namespace tabletdb::backup
