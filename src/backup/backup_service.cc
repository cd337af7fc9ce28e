#include "backup/backup_service.h"

#include "backup/capture/batch_recorder.h"
#include "backup/capture/late_capture_check.h"
#include "backup/capture/replica_capture.h"
#include "backup/jobs/backup_age.h"
#include "backup/jobs/backup_schedule.h"
#include "backup/jobs/job_admission.h"
#include "backup/jobs/job_scheduler.h"
#include "backup/maintenance/verification.h"
#include "backup/replay/segment_replay.h"
#include "backup/replay/standby.h"
#include "backup/replay/write_replayer.h"
#include "backup/restore/importer.h"
#include "backup/upload/uploader.h"

namespace tabletdb::backup {

struct BackupService::Parts {
  BackupContext context;
  PinReceiver pin_receiver{context};
  Uploader uploader{context, pin_receiver};
  MemtableUploader memtable_uploader{context, uploader};
  ObjectVerifier object_verifier{context, uploader};
  Importer importer{context};
  WriteReplayer write_replayer{context};
  PromotionPoll promotion_poll;
  std::optional<JobScheduler> scheduler;
};

BackupService::BackupService(Runtime& runtime, storage::ShardStorage& storage,
                             replica::ReplicaService& replicas, coordinator::Coordinator& coordinator,
                             topology::Catalog& catalog, rpc::RpcService& rpc, StoreAccess store_access,
                             PartitionKeyCodec key_codec, topology::LeaderElection* election) {
  const ShardAddress& address = rpc.get_local_address();
  store_access.download_scheduler = &replicas.get_inbound_link().get_download_scheduler();
  StoreFactory stores(std::move(store_access), {.name = fmt::format("{}-{}", address.node, address.shard),
                                                .run_id = runtime.random()});
  parts_ = std::make_unique<Parts>(BackupContext{runtime, storage, replicas, coordinator, catalog, rpc,
                                                 std::move(stores), JobStore(runtime, catalog.get_store())});
  parts_->context.key_codec = key_codec;
  const auto context = std::ref(parts_->context);
  // In the foreground class of a saturated shard, each step would wait behind all queued requests.
  rpc.register_handler<CaptureRequest>(
      std::bind_front(capture_replica, context, std::ref(parts_->memtable_uploader)), SchedulingClass::flush);
  rpc.register_handler<RetainBatchesRequest>(std::bind_front(retain_batches, context));
  rpc.register_handler<OverwriteScanRequest>(std::bind_front(scan_for_overwrites, context));
  rpc.register_handler<UploadProgressRequest>(std::bind_front(&Uploader::get_progress, &parts_->uploader));
  rpc.register_handler<ReleasePinsRequest>(std::bind_front(&Uploader::release_pins, &parts_->uploader));
  rpc.register_handler<ListStrandedPinsRequest>(
      std::bind_front(&Uploader::list_stranded_pins, &parts_->uploader), SchedulingClass::flush);
  rpc.register_handler<ReleaseStrandedPinsRequest>(
      std::bind_front(&Uploader::release_stranded_pins, &parts_->uploader), SchedulingClass::flush);
  rpc.register_handler<AssignGenerationsRequest>(
      std::bind_front(&Uploader::assign_generations, &parts_->uploader));
  rpc.register_handler<AdoptPinsRequest>(std::bind_front(&PinReceiver::adopt_pins, &parts_->pin_receiver));
  rpc.register_handler<FindOverlapsRequest>(
      std::bind_front(&PinReceiver::find_overlaps, &parts_->pin_receiver));
  rpc.register_handler<ReplaySegmentRequest>(std::bind_front(replay_segment, context),
                                             SchedulingClass::backup);
  rpc.register_handler<ReplayWritesRequest>(
      std::bind_front(&WriteReplayer::replay_writes, &parts_->write_replayer), SchedulingClass::backup);
  rpc.register_handler<ApplyPromotionRequest>(
      std::bind_front(apply_promotion, context, std::ref(parts_->write_replayer)));
  rpc.register_handler<ImportRequest>(std::bind_front(&Importer::start_import, &parts_->importer));
  rpc.register_handler<ImportProgressRequest>(std::bind_front(&Importer::get_progress, &parts_->importer));
  rpc.register_handler<ListImportsRequest>(std::bind_front(&Importer::list_imports, &parts_->importer));
  rpc.register_handler<VerifyFileRequest>(
      std::bind_front(&ObjectVerifier::verify_file, &parts_->object_verifier));
  if (election != nullptr) {
    parts_->scheduler.emplace(parts_->context, *election);
    rpc.register_handler<StartBackupRequest>(std::bind_front(start_backup, context));
    rpc.register_handler<StartRestoreRequest>(std::bind_front(start_restore, context));
    rpc.register_handler<StartRecoveryRequest>(std::bind_front(start_recovery, context));
    rpc.register_handler<PromoteRequest>(
        std::bind_front(promote_standby, context, std::ref(parts_->promotion_poll)));
    rpc.register_handler<StartVerificationRequest>(std::bind_front(start_verification, context));
    rpc.register_handler<StartDeletionRequest>(std::bind_front(start_deletion, context));
    rpc.register_handler<CancelJobRequest>(std::bind_front(cancel_job, context));
    rpc.register_handler<ListBackupsRequest>(std::bind_front(list_backups, context));
    rpc.register_handler<SetScheduleRequest>(std::bind_front(set_schedule, context));
    rpc.register_handler<GetScheduleRequest>(std::bind_front(get_schedule, context));
    rpc.register_handler<ClearScheduleRequest>(std::bind_front(clear_schedule, context));
    rpc.register_handler<ListJobsRequest>(std::bind_front(list_jobs, context));
    rpc.register_handler<BackupAgeRequest>(std::bind_front(get_backup_age, context));
    rpc.register_handler<CheckLocationRequest>(std::bind_front(check_location, context));
  }
}

BackupService::~BackupService() = default;

void BackupService::start() {
  parts_->uploader.start();
  parts_->importer.start();
  if (parts_->scheduler) {
    parts_->scheduler->start();
  }
}

Task<> BackupService::close() {
  if (parts_->scheduler) {
    co_await parts_->scheduler->close();
  }
  parts_->write_replayer.close();
  co_await parts_->importer.close();
  co_await parts_->uploader.close();
}

UploadStatistics BackupService::get_statistics() const { return parts_->uploader.get_statistics(); }

}  // namespace tabletdb::backup
