#include "backup/maintenance/verification.h"

#include "backup/maintenance/file_verifier.h"
#include "backup/objects/file_object.h"
#include "runtime/run_on.h"
#include "runtime/task_group.h"
#include "storage/files/file_checksum.h"

namespace tabletdb::backup {

namespace {

Task<Result<>> verify_backup(BackupContext& context, RunningJob& job, Spool& spool, BackupManifest& manifest,
                             FileIndex& files) {
  const auto load_manifest = [&]() -> Task<Result<BackupManifest>> {
    CO_ASSIGN_OR_RETURN(const auto store, context.stores.open_store(job.get_record().status.location));
    co_return co_await read_manifest(*store, job.get_record().manifest_key, &spool, job.get_stop_token());
  };
  CO_ASSIGN_OR_RETURN(manifest, co_await job.retry(load_manifest));
  CO_RETURN_IF_ERROR(co_await files.add_files(manifest));
  const std::uint64_t file_count = files.get_file_count();
  const auto report_progress = std::bind_front(&RunningJob::set_byte_counts, &job, files.get_total_bytes());
  report_progress(0);
  job.set_transferring();
  FileVerifier verifier(context, job, job.get_record().manifest_key, files, report_progress);
  CO_RETURN_IF_ERROR(co_await verifier.verify_files(manifest));
  job.set_note(NoteKind::summary,
               fmt::format("all {} files of backup {} are intact", file_count, manifest.id));
  co_return {};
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

// A store with checksums of its own lists a corrupt object, but fails every read of it.
Task<Result<>> check_reused_object(ObjectStore& store, const VerifyFileRequest& request,
                                   std::stop_token stop) {
  constexpr int max_read_attempt_count = 3;
  constexpr Duration read_retry_delay = 1s;
  for (int attempt_count = 1;; ++attempt_count) {
    const Result<> result = co_await check_file_object(store, request.file, stop);
    if (result || is_permanent_error(result.error())) {
      co_return result;
    }
    // An outage of the store marks no object.
    CO_RETURN_IF_ERROR(co_await read_manifest_header(store, request.manifest_key, stop));
    if (attempt_count == max_read_attempt_count) {
      co_return std::unexpected(co_await mark_object_corrupt(store, request.file.id, result.error(), stop));
    }
    co_await sleep_for(read_retry_delay, stop);
  }
}

}  // namespace

Task<> drive_verification(BackupContext& context, RunningJob& job) {
  Spool spool(context.runtime, context.storage);
  BackupManifest manifest;
  FileIndex files;
  const Result<> result = co_await verify_backup(context, job, spool, manifest, files);
  co_await clear_captures(manifest);
  co_await files.clear();
  co_await spool.close();
  co_await job.finish_with(result);
}

Task<Result<FileVerification>> verify_file(BackupContext& context, VerifyFileRequest request,
                                           rpc::CallContext call) {
  CO_ASSIGN_OR_RETURN(const auto store, context.stores.open_store(request.location));
  const StopScope scope(context.runtime.executor, call.stop, call.deadline);
  // A node that lacks the mount of a directory must not report the files as missing.
  CO_RETURN_IF_ERROR(co_await store->get_object_size(request.manifest_key, scope.get_token()));
  const Result<> result = co_await run_in_class(SchedulingClass::backup, [&] {
    return request.marks_unreadable_object ? check_reused_object(*store, request, scope.get_token())
                                           : check_file_object(*store, request.file, scope.get_token());
  });
  context.runtime.sync_points.mark("backup.file_verified");
  if (!result && !is_permanent_error(result.error())) {
    co_return std::unexpected(result.error());
  }
  co_return FileVerification{result ? "" : result.error().message};
}

}  // namespace tabletdb::backup
