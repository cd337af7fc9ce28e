#include "backup/maintenance/verification.h"

#include <fmt/ranges.h>

#include "backup/objects/file_index.h"
#include "backup/objects/file_object.h"
#include "runtime/run_on.h"
#include "runtime/task_group.h"
#include "storage/files/file_checksum.h"

namespace tabletdb::backup {

namespace {

constexpr std::size_t files_in_flight_for_each_shard = 2;
// The job's record names this many objects, and the leader's log all of them.
constexpr std::size_t max_named_object_count = 50;

class VerificationDriver {
 public:
  VerificationDriver(BackupContext& context, RunningJob& job)
      : context_(context), job_(job), stop_(job.get_stop_token()), spool_(context.runtime, context.storage) {}

  Task<Result<>> run();
  Task<> close() {
    co_await clear_captures(manifest_);
    co_await unqueued_files_.clear();
    co_await spool_.close();
  }

 private:
  Task<Result<BackupManifest>> load_manifest();
  Task<Result<>> verify_remaining_files();
  // Returns nothing if no file remains.
  Task<Result<std::optional<storage::FileInfo>>> take_next_file();
  void record_damage(std::string damage);
  // Ends when no file remains, or with the first failure.
  Task<> verify_on_shard(NodeId node, ShardIndex shard);

  BackupContext& context_;
  RunningJob& job_;
  std::stop_token stop_;
  Spool spool_;
  BackupManifest manifest_;
  std::vector<const Capture*> unqueued_captures_;
  FileIndex unqueued_files_;  // Several captures can have one file.
  std::vector<storage::FileInfo> queued_files_;
  Semaphore queue_mutex_{1};
  std::uint64_t damaged_file_count_ = 0;
  std::multiset<std::string> named_damages_;
  Error last_error_{ErrorCode::unavailable, "no node responds"};
  std::uint64_t total_bytes_ = 0;
  std::uint64_t verified_bytes_ = 0;
};

Task<Result<>> VerificationDriver::run() {
  CO_ASSIGN_OR_RETURN(manifest_, co_await job_.retry([this] { return load_manifest(); }));
  CO_RETURN_IF_ERROR(co_await unqueued_files_.add_files(manifest_));
  for (const TableBackup& table : manifest_.tables) {
    for (const Capture& capture : table.captures) {
      unqueued_captures_.push_back(&capture);
    }
  }
  const std::uint64_t file_count = unqueued_files_.get_file_count();
  total_bytes_ = unqueued_files_.get_total_bytes();
  job_.set_byte_counts(total_bytes_, 0);
  job_.set_transferring();
  CO_RETURN_IF_ERROR(co_await job_.retry([this] { return verify_remaining_files(); }));
  if (damaged_file_count_ > 0) {
    co_return make_error(
        ErrorCode::corruption, "{} of the {} files of backup {} are damaged: {}{}", damaged_file_count_,
        file_count, manifest_.id, fmt::join(named_damages_, "; "),
        damaged_file_count_ > max_named_object_count ? "; the leader's log names the rest" : "");
  }
  job_.set_note(NoteKind::summary,
                fmt::format("all {} files of backup {} are intact", file_count, manifest_.id));
  co_return {};
}

Task<Result<BackupManifest>> VerificationDriver::load_manifest() {
  CO_ASSIGN_OR_RETURN(const auto store, context_.stores.open_store(job_.get_record().status.location));
  co_return co_await read_manifest(*store, job_.get_record().manifest_key, &spool_, stop_);
}

Task<Result<>> VerificationDriver::verify_remaining_files() {
  TaskGroup workers(co_await get_task_context());
  for (std::size_t count = 0; count < files_in_flight_for_each_shard; ++count) {
    for (const topology::NodeRecord& node : context_.list_nodes()) {
      for (ShardIndex shard = 0; shard < node.shard_count && context_.rpc.is_responsive(node.id); ++shard) {
        workers.spawn(verify_on_shard(node.id, shard));
      }
    }
  }
  co_await workers.join();
  co_return queued_files_.empty() && unqueued_files_.get_file_count() == 0 ? Result<>()
                                                                           : std::unexpected(last_error_);
}

Task<Result<std::optional<storage::FileInfo>>> VerificationDriver::take_next_file() {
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

void VerificationDriver::record_damage(std::string damage) {
  context_.runtime.logger.error("verification {}: {}", job_.get_record().status.id, damage);
  ++damaged_file_count_;
  named_damages_.insert(std::move(damage));
  if (named_damages_.size() > max_named_object_count) {
    named_damages_.erase(std::prev(named_damages_.end()));
  }
}

Task<> VerificationDriver::verify_on_shard(NodeId node, ShardIndex shard) {
  while (true) {
    const auto file = co_await take_next_file();
    if (!file || !*file) {
      last_error_ = file.error_or(last_error_);
      co_return;
    }
    const VerifyFileRequest request{job_.get_record().status.location, job_.get_record().manifest_key,
                                    **file};
    const rpc::CallOptions options{.timeout = compute_download_timeout(request.file.size_bytes),
                                   .stop = stop_};
    const auto verification = co_await context_.call_shard(node, shard, request, options);
    if (!verification) {
      queued_files_.push_back(request.file);
      last_error_.message =
          fmt::format("node {} cannot read a file: {}", context_.get_node_name(node), verification.error());
      co_return;
    }
    if (!verification->damage.empty()) {
      record_damage(verification->damage);
    }
    verified_bytes_ += request.file.size_bytes;
    job_.set_byte_counts(total_bytes_, verified_bytes_);
    job_.set_wait_cause("");
  }
}

Task<Result<>> check_file_object(ObjectStore& store, storage::FileInfo file, std::stop_token stop) {
  storage::FileChecksum checksum;
  co_return co_await read_file_object(
      store, file,
      [&](BytesView chunk) -> Task<Result<>> {
        checksum.update(chunk);
        co_return {};
      },
      [&]() -> Task<Result<>> { co_return checksum.verify(file); }, stop);
}

}  // namespace

Task<> drive_verification(BackupContext& context, RunningJob& job) {
  VerificationDriver driver(context, job);
  const Result<> result = co_await driver.run();
  co_await driver.close();
  co_await job.finish_with(result);
}

Task<Result<FileVerification>> verify_file(BackupContext& context, VerifyFileRequest request,
                                           rpc::CallContext call) {
  CO_ASSIGN_OR_RETURN(const auto store, context.stores.open_store(request.location));
  const StopScope scope(context.runtime.executor, call.stop, call.deadline);
  // A node that lacks the mount of a directory must not report the files as missing.
  CO_RETURN_IF_ERROR(co_await store->get_object_size(request.manifest_key, scope.get_token()));
  const Result<> result = co_await run_in_class(
      SchedulingClass::backup, [&] { return check_file_object(*store, request.file, scope.get_token()); });
  context.runtime.sync_points.mark("backup.file_verified");
  if (!result && !is_permanent_error(result.error())) {
    co_return std::unexpected(result.error());
  }
  co_return FileVerification{result ? "" : result.error().message};
}

}  // namespace tabletdb::backup
