#include "backup/capture/upload_monitor.h"

#include "runtime/task_group.h"

namespace tabletdb::backup {

namespace {

constexpr std::size_t poll_concurrency = 256;
constexpr std::size_t slow_shard_concurrency = 16;
// Bounds the memory. The next forecast finds the other files.
constexpr std::size_t max_slow_pin_count = 200'000;
constexpr Duration min_poll_interval = 100ms;
constexpr Duration poll_interval_for_each_shard = 200us;
// A poll visits every pin, which a shard that answers slowly can afford less often.
constexpr int slow_poll_pause_factor = 4;
constexpr Duration max_slow_poll_pause = 1s;
constexpr Duration poll_timeout = 5s;
constexpr Duration unresponsive_poll_timeout = 500ms;
constexpr Duration lost_shard_timeout = 10s;

Duration get_poll_interval(std::size_t shard_count) {
  return min_poll_interval + (shard_count * poll_interval_for_each_shard);
}

}  // namespace

UploadMonitor::ShardUploads& UploadMonitor::get_or_add_shard(ShardKey shard) {
  return shards_.try_emplace(shard, ShardUploads{.response_time = context_.get_time()}).first->second;
}

Task<Result<>> UploadMonitor::estimate_remaining_bytes(const BackupManifest& manifest) {
  for (ShardUploads& uploads : shards_ | std::views::values) {
    uploads = {.response_time = uploads.is_reachable ? context_.get_time() : uploads.response_time};
  }
  captured_bytes_ = 0;
  return visit_captures(manifest, [this](const Capture& capture, std::span<const storage::FileInfo> files) {
    ShardUploads& uploads = get_or_add_shard({capture.node, capture.shard});
    for (const storage::FileInfo& file : files) {
      captured_bytes_ += file.size_bytes;
      uploads.remaining_bytes += index_.is_stored(file.id) ? 0 : file.size_bytes;
    }
  });
}

Task<Result<>> UploadMonitor::wait_for_uploads(std::uint64_t total_bytes, Duration unreachable_timeout,
                                               std::function<Task<bool>(bool)> should_stop) {
  const std::stop_token stop = job_.get_stop_token();
  update_forecast();
  const auto are_all_shards = [&](bool ShardUploads::* state) {
    return std::ranges::all_of(shards_ | std::views::values, [&](const ShardUploads& uploads) {
      return uploads.is_reachable ? uploads.*state
                                  : context_.get_time() - uploads.response_time >= unreachable_timeout;
    });
  };
  for (bool was_idle = false; !stop.stop_requested();) {
    const TimePoint start_time = context_.get_time();
    co_await poll_shards();
    const Duration slow_poll_pause =
        std::min((context_.get_time() - start_time) * slow_poll_pause_factor, max_slow_poll_pause);
    const bool has_slow_nodes = update_forecast();
    report_progress(total_bytes);
    if (are_all_shards(&ShardUploads::has_stayed_idle)) {
      break;
    }
    if (should_stop) {
      if (const bool is_stopped = co_await should_stop(has_slow_nodes); is_stopped) {
        break;
      }
    }
    const bool is_idle = are_all_shards(&ShardUploads::is_idle);
    if (!std::exchange(was_idle, is_idle) && is_idle) {
      // A node that has just joined can have adopted pins. Without etcd, none can have joined.
      std::ignore = co_await context_.catalog.refresh_schema(stop);
    } else {
      co_await sleep_for(std::max(get_poll_interval(shards_.size()), slow_poll_pause), stop);
    }
  }
  co_return check_stop(stop);
}

bool UploadMonitor::update_forecast() {
  std::map<NodeId, std::uint64_t> remaining_bytes;
  for (const auto& [shard, uploads] : shards_) {
    if (context_.rpc.is_responsive(shard.first)) {
      // The bytes of a request count as sent before the store has confirmed it.
      remaining_bytes[shard.first] +=
          std::max<std::uint64_t>(uploads.remaining_bytes, uploads.is_idle ? 0 : 1);
    }
  }
  return forecast_.update(remaining_bytes, context_.get_time()) && !forecast_.get_slow_nodes().empty();
}

std::string UploadMonitor::describe_slow_nodes() const {
  for (const NodeId node : forecast_.get_slow_nodes()) {
    if (const std::uint64_t byte_count = forecast_.get_remaining_bytes(node); byte_count > 0) {
      return fmt::format("node {} uploads {:.0f} bytes/s, against a median of {:.0f}, and has {} bytes left",
                         context_.get_node_name(node), forecast_.get_rate(node), forecast_.get_median_rate(),
                         byte_count);
    }
  }
  return "";
}

Task<std::map<FileId, NodeId>> UploadMonitor::list_slow_pins() {
  return list_pins([this](ShardKey shard) { return forecast_.get_slow_nodes().contains(shard.first); },
                   &UploadProgress::pinned_files);
}

Task<std::map<FileId, NodeId>> UploadMonitor::list_stranded_pins() {
  return list_pins([this](ShardKey shard) { return shards_.at(shard).has_stranded_files; },
                   &UploadProgress::stranded_files);
}

Task<std::map<FileId, NodeId>> UploadMonitor::list_pins(std::function<bool(ShardKey)> is_selected,
                                                        std::vector<FileId> UploadProgress::* files) {
  const std::vector<ShardKey> shards(std::from_range,
                                     shards_ | std::views::keys | std::views::filter(is_selected));
  std::map<FileId, NodeId> nodes_by_file;
  const UploadProgressRequest request{job_.get_record().status.id, /*lists_files=*/true};
  const auto add_pins = [&](ShardKey shard) -> Task<Result<>> {
    const auto progress = co_await context_.call_shard(shard.first, shard.second, request,
                                                       get_call_options(shard.first, job_.get_stop_token()));
    if (!progress) {
      co_return {};
    }
    record_losses(shard, *progress);
    for (const FileId file : (*progress).*files) {
      if (nodes_by_file.size() < max_slow_pin_count && !index_.is_stored(file)) {
        nodes_by_file.emplace(file, shard.first);
      }
      co_await maybe_yield();
    }
    co_return {};
  };
  std::ignore = co_await for_each_concurrently(shards, slow_shard_concurrency, add_pins);
  co_return nodes_by_file;
}

void UploadMonitor::record_losses(ShardKey shard, const UploadProgress& progress) {
  const std::string node_name = context_.get_node_name(shard.first);
  shards_.at(shard).abandoned_bytes += progress.abandoned_bytes;
  shards_.at(shard).has_dropped_pins = progress.has_dropped_pins;
  if (progress.abandoned_bytes > 0) {
    fault_time_ = context_.get_time();
  }
  if (progress.has_dropped_pins) {
    job_.set_note(NoteKind::dropped_pins, describe_dropped_pins(node_name));
  }
  if (!progress.read_error.empty()) {
    read_error_ = fmt::format("node {} reported: {}", node_name, progress.read_error);
  }
}

Task<> UploadMonitor::poll_shards() {
  for (const ShardKey& shard : context_.list_shards()) {
    get_or_add_shard(shard);
  }
  std::erase_if(shards_, [this](const auto& entry) { return context_.is_removed(entry.first.first); });
  std::ignore = co_await for_each_concurrently(
      shards_, poll_concurrency, [this](auto& entry) { return poll_shard(entry.first, entry.second); });
}

rpc::CallOptions UploadMonitor::get_call_options(NodeId node, std::stop_token stop) const {
  return {.timeout = context_.rpc.is_responsive(node) ? poll_timeout : unresponsive_poll_timeout,
          .stop = std::move(stop)};
}

Task<Result<UploadProgress>> UploadMonitor::request_progress(ShardKey shard, ShardUploads& uploads) {
  const std::uint64_t review_number = review_number_;
  const UploadProgressRequest request{job_.get_record().status.id, uploads.review_number != review_number};
  Semaphore::Permit review_slot;
  if (request.lists_files && context_.rpc.is_responsive(shard.first)) {
    CO_ASSIGN_OR_RETURN(review_slot, co_await review_slots_.acquire(1, job_.get_stop_token()));
  }
  const rpc::CallOptions options = get_call_options(shard.first, job_.get_stop_token());
  CO_ASSIGN_OR_RETURN(UploadProgress progress,
                      co_await context_.call_shard(shard.first, shard.second, request, options));
  if (!progress.pinned_files.empty()) {
    ReleasePinsRequest release{request.backup, std::vector<FileId>()};
    for (const FileId file : progress.pinned_files) {
      index_.set_pinned(file);
      const bool is_captured = index_.contains(file);
      if (!is_captured && spare_index_.contains(file)) {
        release.spare_files.push_back(file);
      } else if (!is_captured || index_.is_stored(file)) {
        release.files->push_back(file);
      } else if (urgent_index_.contains(file) && context_.runtime.version_gate.is_active(4)) {
        release.urgent_files.push_back(file);
      }
      co_await maybe_yield();
    }
    CO_RETURN_IF_ERROR(co_await context_.call_shard(shard.first, shard.second, release, options));
    progress.pinned_file_count =
        progress.pinned_files.size() - release.spare_files.size() - release.files->size();
  }
  // After an adoption or a restart, the shard does not know which of its files are spare.
  const bool needs_review = progress.adoption_number != uploads.adoption_number;
  uploads.review_number = request.lists_files || !needs_review ? review_number : 0;
  uploads.listed_review_number = request.lists_files ? review_number : uploads.listed_review_number;
  review_slot = {};
  if (progress.is_deferred) {
    CO_RETURN_IF_ERROR(co_await assign_generations(shard, job_.get_stop_token()));
  }
  co_return progress;
}

Task<Result<>> UploadMonitor::assign_generations(ShardKey shard, std::stop_token stop) {
  if (!objects_.is_loaded()) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const auto review_slot, co_await review_slots_.acquire(1, stop));
  AssignGenerationsRequest request{job_.get_record().status.id};
  const rpc::CallOptions options = get_call_options(shard.first, stop);
  CO_ASSIGN_OR_RETURN(const DeferredFiles deferred,
                      co_await context_.call_shard(shard.first, shard.second, request, options));
  for (const FileId file : deferred.files) {
    if (objects_.is_loaded()) {
      request.generations.emplace(file, objects_.get_generation(file));
    }
    co_await maybe_yield();
  }
  if (!request.generations.empty()) {
    CO_RETURN_IF_ERROR(co_await context_.call_shard(shard.first, shard.second, request, options));
  }
  co_return {};
}

Task<> UploadMonitor::assign_generations_while(std::function<bool()> is_capturing, std::stop_token stop) {
  const auto assign_on_shard = [&](ShardKey shard) -> Task<Result<>> {
    if (context_.rpc.is_responsive(shard.first)) {
      std::ignore = co_await assign_generations(shard, stop);  // The next round repeats it.
    }
    co_return {};
  };
  while (is_capturing() && !stop.stop_requested()) {
    const std::vector<ShardKey> shards = context_.list_shards();
    std::ignore = co_await for_each_concurrently(shards, poll_concurrency, assign_on_shard);
    co_await sleep_for(get_poll_interval(shards.size()), stop);
  }
}

Task<Result<>> UploadMonitor::poll_shard(ShardKey shard, ShardUploads& uploads) {
  const auto progress = co_await request_progress(shard, uploads);
  const std::string node_name = context_.get_node_name(shard.first);
  if (!progress && uploads.is_reachable) {
    fault_time_ = context_.get_time();
  }
  uploads.is_reachable = progress.has_value();
  uploads.has_stranded_files = progress && progress->has_stranded_files;
  if (uploads.has_stranded_files) {
    watch_stranded_shard_(shard);
  }
  if (!progress) {
    uploads.wait_cause = fmt::format("node {} does not answer: {}", node_name, progress.error());
    uploads.is_idle = false;
    co_return {};
  }
  uploads.response_time = context_.get_time();
  uploads.is_deferred = progress->is_deferred;
  const bool was_idle =
      std::exchange(uploads.is_idle, progress->pinned_file_count == 0 && !progress->is_uploading);
  const bool has_adopted =
      std::exchange(uploads.adoption_number, progress->adoption_number) != progress->adoption_number;
  uploads.has_stayed_idle = was_idle && uploads.is_idle && !has_adopted;
  const std::uint64_t previous_bytes = std::exchange(uploads.remaining_bytes, progress->remaining_bytes);
  forecast_.add_progress(shard.first, previous_bytes - std::min(previous_bytes, uploads.remaining_bytes));
  record_losses(shard, *progress);
  uploads.wait_cause = progress->store_error.empty()
                           ? ""
                           : fmt::format("node {} cannot upload: {}", node_name, progress->store_error);
  co_return {};
}

void UploadMonitor::report_progress(std::uint64_t total_bytes) {
  std::uint64_t missing_bytes = 0;
  std::string wait_cause;
  for (const ShardUploads& uploads : shards_ | std::views::values) {
    missing_bytes += uploads.remaining_bytes + uploads.abandoned_bytes;
    if (!uploads.is_idle && wait_cause.empty()) {
      wait_cause = uploads.wait_cause;
    }
  }
  if (captured_bytes_ > total_bytes) {
    // Replicas share files after a rebuild. Each shard reports them, but `total_bytes` counts them once.
    missing_bytes =
        static_cast<std::uint64_t>(static_cast<double>(missing_bytes) / static_cast<double>(captured_bytes_) *
                                   static_cast<double>(total_bytes));
  }
  job_.set_byte_counts(total_bytes, total_bytes - std::min(total_bytes, missing_bytes));
  if (wait_cause.empty() && !objects_.is_loaded()) {
    const bool is_deferred = std::ranges::any_of(shards_ | std::views::values, &ShardUploads::is_deferred);
    wait_cause = deferral_cause_.empty() && is_deferred ? "the manifests of earlier backups are being read"
                                                        : deferral_cause_;
  }
  if (wait_cause.empty()) {
    wait_cause = describe_slow_nodes();
  }
  job_.set_wait_cause(std::move(wait_cause));
}

bool UploadMonitor::has_unreachable_shard() const {
  return !std::ranges::all_of(shards_ | std::views::values, &ShardUploads::is_reachable);
}

bool UploadMonitor::has_stranded_files() const {
  return std::ranges::any_of(shards_ | std::views::values, &ShardUploads::has_stranded_files);
}

bool UploadMonitor::is_lost(const ShardUploads& uploads) const {
  return !uploads.is_reachable && context_.get_time() - uploads.response_time >= lost_shard_timeout;
}

bool UploadMonitor::has_failed(NodeId node) const {
  for (auto entry = shards_.lower_bound({node, 0}); entry != shards_.end() && entry->first.first == node;
       ++entry) {
    if (entry->second.has_dropped_pins || is_lost(entry->second)) {
      return true;
    }
  }
  return context_.is_removed(node);
}

Task<> UploadMonitor::request_pin_listing() {
  listing_review_number_ = UINT64_MAX;
  co_await index_.clear_pins();
  listing_review_number_ = ++review_number_;
}

bool UploadMonitor::has_listed_all_pins() const {
  return !shards_.empty() &&
         std::ranges::all_of(shards_ | std::views::values, [this](const ShardUploads& uploads) {
           return uploads.is_reachable ? uploads.listed_review_number >= listing_review_number_
                                       : is_lost(uploads);
         });
}

Task<> UploadMonitor::release_all_pins(std::stop_token stop) {
  const ReleasePinsRequest request{job_.get_record().status.id};
  const std::vector<ShardKey> shards = context_.list_shards();
  std::ignore =
      co_await for_each_concurrently(shards, poll_concurrency, [&](ShardKey shard) -> Task<Result<>> {
        std::ignore = co_await context_.call_shard(shard.first, shard.second, request,
                                                   get_call_options(shard.first, stop));
        co_return {};
      });
}

}  // namespace tabletdb::backup
