#include "backup/upload/uploader.h"

#include <algorithm>
#include <set>

namespace tabletdb::backup {

namespace {

// Ranking visits every pin; this pause after it keeps its share of the core at a few percent.
constexpr Duration ranking_pause_for_each_pin = 10us;
// The same on a shard that is short of CPU time, as a multiple of the time until its next step.
constexpr int ranking_pause_factor = 20;
constexpr Duration max_ranking_interval = 1s;
constexpr Duration job_check_interval = 5s;
constexpr Duration retry_delay = 250ms;
constexpr Duration min_release_interval = 5ms;
// A new upload waits for at most one grant of spare bandwidth.
constexpr std::uint64_t spare_grants_per_second = 50;

}  // namespace

Uploader::Uploader(BackupContext& context, PinReceiver& pin_receiver)
    : context_(context),
      pin_receiver_(pin_receiver),
      pin_sender_(context, pin_receiver),
      resources_{.limiter = RateLimiter(context.runtime.executor)},
      tasks_(context.runtime.executor, SchedulingClass::flush) {
  resources_.is_any_queue_freeing_space = [this] {
    return std::ranges::any_of(queues_ | std::views::values, &UploadQueue::is_freeing_space);
  };
  resources_.on_unreadable_file = [this](const PendingFile& file, const Error& error) {
    context_.runtime.logger.error("file {} cannot be uploaded: {}", file.info.id, error);
    for (const BackupId backup : file.backups) {
      jobs_[backup].progress.abandoned_bytes += file.info.size_bytes;
      jobs_[backup].progress.read_error = error.message;
    }
  };
}

void Uploader::start() {
  apply_rate_limit();
  subscription_ = context_.catalog.get_view().subscribe(
      [this](const topology::TopologyUpdate& update) { apply_topology_update(update); });
  tasks_.spawn(watch_pins());
  tasks_.spawn(run_ranking());
  tasks_.spawn(run_job_checks());
  // This one must keep up with client writes.
  tasks_.spawn(run_space_checks(), SchedulingClass::foreground);
}

Task<> Uploader::close() {
  subscription_.reset();
  co_await tasks_.close();
  co_await pin_sender_.close();
  for (UploadQueue& queue : queues_ | std::views::values) {
    co_await queue.close();
  }
}

void Uploader::request_ranking() {
  is_ranking_stale_ = true;
  ranking_requested_.notify_all();
}

void Uploader::apply_topology_update(const topology::TopologyUpdate& update) {
  if (update.cluster || !update.nodes.empty()) {
    apply_rate_limit();
  }
  const NodeId local_node = context_.rpc.get_local_address().node;
  const auto has_local_replica = [&](const topology::TabletPointer& tablet) {
    return std::ranges::contains(tablet->replicas, local_node, &topology::ReplicaLocation::node);
  };
  if (!jobs_.empty() && (update.cluster || std::ranges::any_of(update.tablets, has_local_replica))) {
    request_ranking();
  }
}

void Uploader::apply_rate_limit() {
  const auto topology = context_.get_topology();
  const topology::NodeRecord* node = topology->find_node(context_.rpc.get_local_address().node);
  const std::uint64_t shard_count = node != nullptr ? node->shard_count : 1;
  const std::uint64_t node_rate = topology->get_cluster().background_work.upload_bytes_per_second;
  resources_.bytes_per_second = node_rate == 0 ? 0 : std::max<std::uint64_t>(1, node_rate / shard_count);
  resources_.node_bytes_per_second = node_rate;
  resources_.limiter.set_rate(resources_.bytes_per_second);
  resources_.limiter.set_paused(topology->get_cluster().background_work.is_upload_paused);
}

Task<Result<std::uint64_t>> Uploader::acquire_spare_bandwidth(std::uint64_t max_bytes, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto lock, co_await spare_bandwidth_mutex_.acquire(1, stop));
  while (std::ranges::any_of(queues_ | std::views::values, &UploadQueue::needs_bandwidth)) {
    co_await sleep_for(retry_delay, stop);
    CO_RETURN_IF_ERROR(check_stop(stop));
  }
  const std::uint64_t rate = resources_.bytes_per_second;
  const std::uint64_t byte_count =
      rate == 0 ? max_bytes : std::clamp<std::uint64_t>(rate / spare_grants_per_second, 1, max_bytes);
  CO_RETURN_IF_ERROR(co_await resources_.limiter.acquire(byte_count, stop));
  co_return byte_count;
}

Task<> Uploader::watch_pins() {
  Condition& pin_condition = context_.storage.get_durable_pins().get_change_condition();
  while (co_await pin_condition.wait(tasks_.get_stop_token()) == WaitStatus::ready) {
    request_ranking();
  }
}

Task<> Uploader::run_ranking() {
  const std::stop_token stop = tasks_.get_stop_token();
  while (!stop.stop_requested()) {
    is_ranking_stale_ = false;
    const TimePoint start_time = context_.get_time();
    const std::vector<storage::DurablePin> pins = context_.storage.get_durable_pins().list_pins();
    rank_pins(pins);
    context_.runtime.sync_points.mark("backup.pins_ranked");
    co_await yield();
    const Duration slow_pause =
        std::min((context_.get_time() - start_time) * ranking_pause_factor, max_ranking_interval);
    co_await sleep_for(std::max<Duration>(pins.size() * ranking_pause_for_each_pin, slow_pause), stop);
    co_await ranking_requested_.wait_until(
        [this] { return is_ranking_stale_; }, stop,
        pins.empty() && queues_.empty() ? no_deadline : context_.get_time() + max_ranking_interval);
  }
}

void Uploader::rank_pins(const std::vector<storage::DurablePin>& pins) {
  const auto topology = context_.get_topology();
  std::map<std::string, std::map<FileId, PendingFile>> files_by_location;
  std::vector<HeldPin> held_pins;
  pin_receiver_.forget_unpinned_files(pins);
  for (PinningJob& job : jobs_ | std::views::values) {
    job.has_pins = false;
  }
  for (const storage::DurablePin& pin : pins) {
    PinningJob& job = jobs_[pin.owner];
    job.has_pins = true;
    if (std::exchange(job.is_released, false)) {
      job.check_time = context_.get_time();
    }
    if (!job.location.empty()) {
      // The pins of one backup are in the order of their ids.
      auto& files = files_by_location[job.location];
      PendingFile& file = files.try_emplace(files.end(), pin.file.id)->second;
      const UploadRank rank = compute_rank(*topology, pin);
      const Generation generation = find_pin_generation(pin).value_or(job.generation);
      // If backups need different objects of the file, the more urgent one gets its object first.
      if (file.backups.empty() || (generation != file.generation && rank < file.rank)) {
        file = {.info = pin.file,
                .rank = rank,
                .is_adopted = pin_receiver_.is_adopted(pin.file.id),
                .generation = generation};
      }
      if (generation == file.generation) {
        file.rank = std::min(file.rank, rank);
        file.is_spare = (file.is_spare || file.backups.empty()) && context_.is_spare(pin);
        file.is_urgent |= context_.is_urgent(pin);
        file.backups.push_back(pin.owner);
        file.start_time = std::max(file.start_time, job.start_time);
      }
      if (pin.state != storage::FileState::live) {
        held_pins.push_back({pin, job.location});
      }
    }
  }
  pin_sender_.offer_pins(held_pins);
  for (const std::string& location : files_by_location | std::views::keys) {
    queues_.try_emplace(location, context_, resources_, location);
  }
  for (auto& [location, queue] : queues_) {
    queue.set_files(std::move(files_by_location[location]));
  }
  std::erase_if(queues_, [](const auto& entry) { return entry.second.is_idle(); });
  pins_ranked_.notify_all();
}

std::optional<Generation> Uploader::find_pin_generation(const storage::DurablePin& pin) const {
  const auto assigned = context_.assigned_generations.find(pin.owner);
  if (assigned == context_.assigned_generations.end()) {
    const auto job = jobs_.find(pin.owner);
    return job == jobs_.end() || job->second.generation == 0 ? std::optional(Generation()) : std::nullopt;
  }
  const auto file = assigned->second.find(pin.file.id);
  return file == assigned->second.end() ? std::nullopt : std::optional(file->second);
}

UploadRank Uploader::compute_rank(const topology::Topology& topology, const storage::DurablePin& pin) const {
  if (pin.state == storage::FileState::cleaned_up) {
    return UploadRank::cleaned_up;
  }
  if (pin.state == storage::FileState::compacted) {
    return UploadRank::compacted;
  }
  if (context_.is_spare(pin) || !find_pin_generation(pin) ||
      pin_receiver_.may_sender_be_uploading(pin.file.id)) {
    return UploadRank::spare;
  }
  if (context_.is_urgent(pin)) {
    return UploadRank::urgent;
  }
  const topology::TabletPointer tablet = topology.find_tablet(pin.table, pin.file.first_token);
  if (!tablet) {
    return UploadRank::moving;
  }
  const ShardAddress& local = context_.rpc.get_local_address();
  const auto replica = std::ranges::find_if(tablet->replicas, [&](const topology::ReplicaLocation& location) {
    return location.is_on_shard(local);
  });
  const bool is_leaving = replica == tablet->replicas.end() ||
                          (tablet->move && tablet->move->slot == replica - tablet->replicas.begin());
  return is_leaving ? UploadRank::moving : UploadRank::live;
}

Task<> Uploader::run_job_checks() {
  const std::stop_token stop = tasks_.get_stop_token();
  const auto get_check_time = [](const auto& entry) { return entry.second.check_time; };
  while (!stop.stop_requested()) {
    const auto job = std::ranges::min_element(jobs_, {}, get_check_time);
    if (job == jobs_.end() || job->second.check_time > context_.get_time()) {
      co_await pins_ranked_.wait(stop, job == jobs_.end() ? no_deadline : job->second.check_time);
    } else if (!job->second.has_pins && (job->second.is_released || !job->second.has_dropped_pins)) {
      context_.spare_files.erase(job->first);
      context_.urgent_files.erase(job->first);
      context_.assigned_generations.erase(job->first);
      jobs_.erase(job);
    } else {
      job->second.check_time = context_.get_time() + job_check_interval;
      // Only this task erases jobs.
      if (!co_await check_job(job->first)) {
        job->second.check_time = context_.get_time() + retry_delay;
      }
    }
  }
}

Task<Result<>> Uploader::check_job(BackupId backup) {
  CO_ASSIGN_OR_RETURN(const auto record, co_await context_.jobs.find_job(backup, tasks_.get_stop_token()));
  // A job is created before its first capture, so one without a record has finished.
  if (!record || record->is_finished()) {
    context_.runtime.sync_points.mark("backup.pins_of_finished_job");
    const ReleasePinsRequest request{backup};
    CO_RETURN_IF_ERROR(co_await release_pins(request, {}));
    jobs_[backup].is_released = true;
    request_ranking();
    co_return {};
  }
  jobs_[backup].location = record->status.location;
  jobs_[backup].start_time = record->status.start_time;
  jobs_[backup].generation = record->generation;
  request_ranking();
  // The driver does not poll during the captures, and a restart would lose the cause of the backup's failure.
  if (jobs_[backup].has_dropped_pins && !record->notes.contains(NoteKind::dropped_pins)) {
    const auto add_note = [this](JobRecord& stored) {
      stored.notes[NoteKind::dropped_pins] =
          describe_dropped_pins(context_.get_node_name(context_.rpc.get_local_address().node));
    };
    CO_RETURN_IF_ERROR(co_await context_.jobs.update_job(backup, add_note, tasks_.get_stop_token()));
  }
  co_return {};
}

Task<Result<ReleasedPins>> Uploader::release_pins(ReleasePinsRequest request, rpc::CallContext /*call*/) {
  std::vector<FileId> files;
  for (const storage::DurablePin& pin : context_.storage.get_durable_pins().list_pins()) {
    if (pin.owner == request.backup &&
        (!request.files || std::ranges::binary_search(*request.files, pin.file.id))) {
      files.push_back(pin.file.id);
    }
  }
  if (!files.empty()) {
    CO_RETURN_IF_ERROR(
        co_await context_.storage.get_durable_pins().release_pins(request.backup, std::move(files)));
  }
  context_.spare_files.erase(request.backup);
  context_.urgent_files.erase(request.backup);
  if (!request.urgent_files.empty()) {
    context_.urgent_files[request.backup].insert_range(request.urgent_files);
  }
  if (!request.files) {
    context_.assigned_generations.erase(request.backup);
  }
  if (!request.spare_files.empty()) {
    context_.spare_files[request.backup].insert_range(request.spare_files);
  }
  request_ranking();
  co_return ReleasedPins{};
}

Task<Result<StrandedPins>> Uploader::list_stranded_pins(ListStrandedPinsRequest request,
                                                        rpc::CallContext /*call*/) {
  co_return StrandedPins{pin_sender_.list_stranded_files(request.backup),
                         pin_receiver_.get_adoption_number()};
}

Task<Result<ReleasedPins>> Uploader::release_stranded_pins(ReleaseStrandedPinsRequest request,
                                                           rpc::CallContext /*call*/) {
  if (request.adoption_number != pin_receiver_.get_adoption_number()) {
    co_return make_error(ErrorCode::conflict, "the shard has adopted pins since it listed the stranded ones");
  }
  CO_RETURN_IF_ERROR(co_await pin_sender_.release_pins(request.backup, request.files));
  context_.runtime.logger.info("released {} files that another node has mirrored", request.files.size());
  co_return ReleasedPins{};
}

Task<Result<DeferredFiles>> Uploader::assign_generations(AssignGenerationsRequest request,
                                                         rpc::CallContext /*call*/) {
  DeferredFiles deferred;
  for (const storage::DurablePin& pin : context_.storage.get_durable_pins().list_pins()) {
    if (pin.owner != request.backup) {
      continue;
    }
    if (const auto assigned = request.generations.find(pin.file.id); assigned != request.generations.end()) {
      context_.assigned_generations[pin.owner][pin.file.id] = assigned->second;
      request_ranking();
    } else if (!find_pin_generation(pin)) {
      deferred.files.push_back(pin.file.id);
    }
  }
  co_return deferred;
}

Task<> Uploader::run_space_checks() {
  const std::stop_token stop = tasks_.get_stop_token();
  while (const std::uint64_t revoked_bytes =
             co_await context_.storage.get_durable_pins().wait_for_revocation(stop)) {
    // A failed release is repeated.
    std::ignore = co_await drop_pins(revoked_bytes);
    co_await sleep_for(min_release_interval, stop);
  }
}

// Drops the pins of files that are not live, the spare ones and then the least urgent uploads first, until
// they add up to `byte_count`.
Task<Result<>> Uploader::drop_pins(std::uint64_t byte_count) {
  std::vector<storage::DurablePin> pins = context_.storage.get_durable_pins().list_pins();
  std::erase_if(pins, [](const storage::DurablePin& pin) { return pin.state == storage::FileState::live; });
  std::ranges::sort(pins, std::greater(), [this](const storage::DurablePin& pin) {
    // In token order, so that few captures are lost.
    return std::tuple(context_.is_spare(pin), !context_.is_urgent(pin), pin.state, pin.table,
                      pin.file.first_token, pin.file.id, pin.owner);
  });
  std::map<BackupId, std::vector<FileId>> files_by_backup;
  std::set<FileId> files;
  std::uint64_t dropped_bytes = 0;
  for (const storage::DurablePin& pin : pins) {
    if (dropped_bytes >= byte_count && !files.contains(pin.file.id)) {
      break;
    }
    dropped_bytes += files.insert(pin.file.id).second ? pin.file.size_bytes : 0;
    files_by_backup[pin.owner].push_back(pin.file.id);
    jobs_[pin.owner].progress.abandoned_bytes += context_.is_spare(pin) ? 0 : pin.file.size_bytes;
    if (!std::exchange(jobs_[pin.owner].has_dropped_pins, true)) {
      jobs_[pin.owner].check_time = context_.get_time();
    }
  }
  for (auto& [backup, backup_files] : files_by_backup) {
    context_.runtime.sync_points.mark("backup.pins_dropped");
    context_.runtime.logger.warn("the disk is nearly full: backup {} drops {} pins", backup,
                                 backup_files.size());
    CO_RETURN_IF_ERROR(
        co_await context_.storage.get_durable_pins().release_pins(backup, std::move(backup_files)));
  }
  request_ranking();
  co_return {};
}

Task<Result<UploadProgress>> Uploader::get_progress(UploadProgressRequest request,
                                                    rpc::CallContext /*call*/) {
  context_.runtime.sync_points.mark("backup.progress_reported");
  UploadProgress progress;
  const UploadQueue* queue = nullptr;
  if (const auto entry = jobs_.find(request.backup); entry != jobs_.end()) {
    PinningJob& job = entry->second;
    progress = std::exchange(job.progress, {});
    progress.has_dropped_pins = job.has_dropped_pins;
    if (const auto location = queues_.find(job.location); location != queues_.end()) {
      queue = &location->second;
      progress.is_uploading = queue->is_uploading(request.backup);
      const auto retried_error = context_.stores.find_lasting_error(job.location, context_.get_time());
      progress.store_error = retried_error ? retried_error->message : queue->get_store_error();
      job.check_time = context_.get_time() + job_check_interval;
    }
  }
  const bool reports_stranded_files = context_.runtime.version_gate.is_active(4);
  context_.storage.get_durable_pins().visit_pins(request.backup, [&](const storage::DurablePin& pin) {
    if (request.lists_files) {
      progress.pinned_files.push_back(pin.file.id);
    }
    progress.is_deferred |= !find_pin_generation(pin);
    if (!context_.is_spare(pin)) {
      ++progress.pinned_file_count;
      progress.remaining_bytes +=
          pin.file.size_bytes - (queue != nullptr ? queue->get_sent_bytes(pin.file.id) : 0);
    }
    if (reports_stranded_files && pin.state != storage::FileState::live && pin_sender_.is_stranded(pin)) {
      progress.has_stranded_files = true;
      if (request.lists_files) {
        progress.stranded_files.push_back(pin.file.id);
      }
    }
  });
  progress.adoption_number = pin_receiver_.get_adoption_number();
  co_return progress;
}

UploadStatistics Uploader::get_statistics() const {
  UploadStatistics statistics = resources_.statistics;
  statistics.pending_bytes = context_.storage.get_durable_pins().get_file_bytes();
  statistics.pending_file_count = context_.storage.get_durable_pins().get_file_count();
  return statistics;
}

}  // namespace tabletdb::backup
