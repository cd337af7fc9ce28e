// Ends every backup pin of one shard: by an upload or a handover, because its job is over or does not need
// it, or because the disk is nearly full. The durable pins are its only state, so it resumes after a restart,
// and needs no leader for the files that hold disk space. Single shard.
#pragma once

#include "backup/shard_messages.h"
#include "backup/upload/pin_sender.h"
#include "backup/upload/upload_queue.h"

namespace tabletdb::backup {

class Uploader {
 public:
  Uploader(BackupContext& context, PinReceiver& pin_receiver);

  void start();
  Task<> close();

  Task<Result<UploadProgress>> get_progress(UploadProgressRequest request, rpc::CallContext call);
  Task<Result<ReleasedPins>> release_pins(ReleasePinsRequest request, rpc::CallContext call);
  Task<Result<StrandedPins>> list_stranded_pins(ListStrandedPinsRequest request, rpc::CallContext call);
  Task<Result<ReleasedPins>> release_stranded_pins(ReleaseStrandedPinsRequest request, rpc::CallContext call);
  Task<Result<DeferredFiles>> assign_generations(AssignGenerationsRequest request, rpc::CallContext call);
  // For an upload of data that has no pin. It shares the limit with the queues.
  Task<Result<>> acquire_bandwidth(std::uint64_t byte_count, std::stop_token stop) {
    return resources_.limiter.acquire(byte_count, std::move(stop));
  }
  // Waits until no upload needs the limit, and then takes up to `max_bytes` from it. Returns their number.
  Task<Result<std::uint64_t>> acquire_spare_bandwidth(std::uint64_t max_bytes, std::stop_token stop);
  [[nodiscard]] UploadStatistics get_statistics() const;

 private:
  struct PinningJob {
    std::string location;  // Empty until the job's record has been read.
    WallTime start_time;
    Generation generation = 0;
    TimePoint check_time;  // When to read the record, unless the job's driver calls before.
    bool has_pins = false;
    bool has_dropped_pins = false;
    bool is_released = false;  // It has finished, so any pin is from a late capture.
    UploadProgress progress;   // Only the fields on abandoned pins.
  };

  void request_ranking();
  void apply_topology_update(const topology::TopologyUpdate& update);
  void apply_rate_limit();
  Task<> watch_pins();
  Task<> run_ranking();
  void rank_pins(const std::vector<storage::DurablePin>& pins);
  // Returns nothing while the file waits for an AssignGenerationsRequest.
  [[nodiscard]] std::optional<Generation> find_pin_generation(const storage::DurablePin& pin) const;
  [[nodiscard]] UploadRank compute_rank(const topology::Topology& topology,
                                        const storage::DurablePin& pin) const;
  Task<> run_job_checks();
  Task<Result<>> check_job(BackupId backup);
  Task<> run_space_checks();
  Task<Result<>> drop_pins(std::uint64_t byte_count);

  BackupContext& context_;
  PinReceiver& pin_receiver_;
  PinSender pin_sender_;
  UploadResources resources_;
  std::map<BackupId, PinningJob> jobs_;
  std::map<std::string, UploadQueue> queues_;  // By location, so that one outage does not stop the others.
  Semaphore spare_bandwidth_mutex_{1};
  bool is_ranking_stale_ = true;
  Condition ranking_requested_;
  Condition pins_ranked_;
  topology::TopologyView::Subscription subscription_;
  TaskGroup tasks_;  // They start the handovers and releases of pins, so they do not queue behind uploads.
};

}  // namespace tabletdb::backup
