#include "storage/compaction/compaction_job.h"

#include <deque>
#include <ranges>
#include <set>

#include "runtime/cluster_clock_wait.h"
#include "storage/compaction/overwrite_sampler.h"
#include "storage/compaction/purge_rules.h"
#include "storage/compaction/shadow_merge.h"
#include "storage/core/shard_core.h"
#include "storage/files/file_stream.h"
#include "storage/space/rewrite_limiter.h"
#include "storage/table/token_interval.h"
#include "storage/write/fragment_writer.h"

namespace tabletdb::storage {

namespace {

constexpr ByCompactionKind<std::string_view> sync_point_names = {{
    "storage.compaction.expiry.before_publish",
    "storage.compaction.split.before_publish",
    "storage.compaction.major.before_publish",
    "storage.compaction.regular.before_publish",
}};

// The files of one flush differ in their flush_time, so the bounds are spaced by doubling ages.
std::vector<FlushBound> list_flush_bounds(const std::vector<FileInfo>& inputs) {
  constexpr std::size_t max_bound_count = 4;
  constexpr WallTime::duration min_spacing = 4s;
  std::set<WallTime, std::greater<>> times;
  for (const FileInfo& file : inputs) {
    times.insert(file.flush_time);
    times.insert_range(file.flush_bounds | std::views::transform(&FlushBound::time));
  }
  times.erase(WallTime::max());
  std::vector<FlushBound> bounds;
  for (const WallTime time : times) {
    const bool is_spaced =
        bounds.empty() ||
        bounds.back().time - time >= std::max(min_spacing, bounds.front().time - bounds.back().time);
    if (is_spaced && bounds.size() < max_bound_count) {
      const auto get_bound = [time](const FileInfo& file) { return file.get_min_timestamp_since(time); };
      bounds.push_back({time, std::ranges::min(inputs | std::views::transform(get_bound))});
    }
  }
  return bounds;
}

class CompactionJob {
 public:
  CompactionJob(ShardCore& shard, const GroupHolder& group, const CompactionPlan& plan,
                CompactionClaim& claim, CompactionResources resources)
      : shard_(shard),
        group_(group),
        plan_(plan),
        claim_(claim),
        throttle_(std::move(resources.throttle)),
        space_(std::make_shared<SpaceReservation>(std::move(resources.space))),
        inputs_(list_files(plan.inputs)) {}

  CompactionJob(CompactionJob&&) = delete;
  ~CompactionJob() {
    writers_.clear();
    unpublished_files_.clear();
    shard_.registry.keep_working_space(space_);
  }

  Task<Result<>> run() {
    // The claim may have ended, and the inputs may have changed, before the first step.
    CO_RETURN_IF_ERROR(check_stop(claim_.stop.get_token()));
    if (plan_.min_freed_bytes > 0) {
      CO_ASSIGN_OR_RETURN(
          const std::uint64_t freed_bytes,
          co_await estimate_overwritten_bytes(shard_, group_, plan_.inputs, claim_.stop.get_token()));
      CO_RETURN_IF_ERROR(check_stop(claim_.stop.get_token()));
      if (freed_bytes < plan_.min_freed_bytes) {
        co_return {};
      }
    }
    if (plan_.action == CompactionAction::rewrite) {
      co_return co_await rewrite_inputs();
    }
    if (plan_.action == CompactionAction::reassign) {
      co_return co_await publish(group_->pin_files(inputs_, FileHolder::compaction), inputs_);
    }
    // A write may have arrived since the files were chosen.
    std::vector<FileInfo> files = pick_expired_files(create_purge_view(shard_, *group_), inputs_);
    for (const FileInfo& file : files) {
      add_purge_marks(group_->purge_history, file);
    }
    co_return co_await publish({}, std::move(files));
  }

 private:
  [[nodiscard]] std::vector<FilePin> pin_files(const std::vector<FileInfo>& files) const {
    std::vector<FilePin> pins = group_->pin_files(files, FileHolder::compaction);
    for (const std::shared_ptr<CompactionGroup>& pointer : group_->children) {
      if (const std::optional<GroupHolder> child = pointer->try_enter()) {
        pins.append_range(std::views::as_rvalue((*child)->pin_files(files, FileHolder::compaction)));
      }
    }
    return pins;
  }

  [[nodiscard]] std::vector<std::unique_ptr<PartitionStream>> open_files(std::vector<FilePin> pins) const {
    std::vector<std::unique_ptr<PartitionStream>> streams;
    add_file_streams(shard_.reader, std::move(pins), create_scan_command(group_->key.range),
                     {CachePolicy::bypass, throttle_}, streams);
    return streams;
  }

  [[nodiscard]] std::vector<std::unique_ptr<PartitionStream>> open_sources(
      const std::vector<FileInfo>& inputs, std::vector<FilePin> shadows) const {
    if (shadows.empty()) {
      return open_files(pin_files(inputs));
    }
    shard_.runtime.sync_points.mark("storage.compaction.read_shadows");
    std::vector<std::unique_ptr<PartitionStream>> sources;
    sources.push_back(
        merge_with_shadows(open_files(pin_files(inputs)), open_files(std::move(shadows)),
                           std::ranges::max(inputs, {}, &FileInfo::max_timestamp).max_timestamp));
    return sources;
  }

  // In format version 1, only the checksum of the whole file detects a block of another file.
  Task<Result<>> verify_version_1_inputs() {
    for (const FileInfo& input : inputs_) {
      if (!input.summary) {
        CO_RETURN_IF_ERROR(co_await throttle_(input.size_bytes));
        const std::vector<FilePin> pins = group_->pin_files({input}, FileHolder::compaction);
        for (const FilePin& pin : pins) {
          CO_RETURN_IF_ERROR(co_await pin.verify(claim_.stop.get_token()));
        }
      }
    }
    co_return check_stop(claim_.stop.get_token());
  }

  Task<Result<>> rewrite_inputs() {
    CO_RETURN_IF_ERROR(co_await verify_version_1_inputs());
    const TabletRange range = group_->key.range;
    const std::vector<TabletRange> fragments =
        plan_fragments(range, inputs_, plan_.fragment_bytes, plan_.kind == CompactionKind::split);
    const std::size_t step_size = plan_.is_incremental ? 1 : fragments.size();
    const auto steps = std::views::chunk(std::span(fragments), std::max<std::size_t>(step_size, 1));
    for (const std::span<const TabletRange> step : steps) {
      step_ends_.push_back(step.back().get_last_token());
    }
    CO_ASSIGN_OR_RETURN(std::vector<FilePin> shadows, co_await pin_overlapping_shadows());
    if (!shadows.empty()) {
      const auto get_flush_time = [](const std::vector<FileInfo>& files) {
        return std::ranges::max(files | std::views::transform(&FileInfo::flush_time));
      };
      unrecorded_overwrite_time_ = std::min(get_guaranteed_upper_bound(shard_.runtime),
                                            std::max(get_flush_time(inputs_), get_flush_time(plan_.shadows)));
    }
    if (plan_.kind == CompactionKind::split && shadows.empty()) {
      for (const std::vector<FileInfo>& files : group_split_inputs(plan_.inputs, group_->policy.options)) {
        writers_.emplace_back(shard_, open_sources(files, {}), *space_, create_fragment_options(files));
      }
    } else {
      writers_.emplace_back(shard_, open_sources(inputs_, std::move(shadows)), *space_,
                            create_fragment_options(inputs_));
    }
    for (const std::span<const TabletRange> step : steps) {
      CO_RETURN_IF_ERROR(check_stop(claim_.stop.get_token()));
      CO_RETURN_IF_ERROR(co_await run_step(step));
    }
    co_return {};
  }

  Task<Result<std::vector<FilePin>>> pin_overlapping_shadows() {
    if (plan_.shadows.empty()) {
      co_return {};
    }
    CO_ASSIGN_OR_RETURN(std::vector<FilePin> shadows, co_await select_overlapping_shadows(
                                                          shard_.reader, pin_files(inputs_),
                                                          pin_files(plan_.shadows), claim_.stop.get_token()));
    CO_RETURN_IF_ERROR(check_stop(claim_.stop.get_token()));
    if (shadows.size() < plan_.shadows.size()) {
      shard_.runtime.sync_points.mark("storage.compaction.skipped_shadows");
    }
    co_return shadows;
  }

  [[nodiscard]] FragmentOptions create_fragment_options(const std::vector<FileInfo>& inputs) const {
    const auto get_max = [&](auto field) { return std::ranges::max(inputs | std::views::transform(field)); };
    MinTimestamps unrepaired_timestamps;
    for (const FileInfo& file : inputs) {
      file.add_unrepaired_timestamps(group_->policy.repaired_version, {},
                                     MinTimestamps::max_stored_outlier_count, unrepaired_timestamps);
    }
    return {.compaction = group_->policy.options,
            .windows_per_run = plan_.windows_per_run,
            .space_recipient = space_,
            .stop = claim_.stop.get_token(),
            .epoch = get_max(&FileInfo::epoch),
            .overwrite_time = get_max(&FileInfo::overwrite_time),
            .flush_time = plan_.shadows.empty() ? get_max(&FileInfo::flush_time) : WallTime::max(),
            .flush_bounds = list_flush_bounds(inputs),
            .unrepaired_timestamps = std::move(unrepaired_timestamps),
            .dropped_column_ids = group_->policy.dropped_column_ids};
  }

  // Adds to unpublished_files_ and unpublished_purges_.
  Task<Result<>> write_outputs(std::span<const TabletRange> fragments, TokenInterval tokens) {
    const PurgeLimits limits = get_purge_limits(tokens.first, tokens.last);
    const std::size_t file_count = unpublished_files_.size();
    for (FragmentWriter& writer : writers_) {
      CO_ASSIGN_OR_RETURN(std::vector<FilePin> outputs, co_await writer.write_files(fragments, limits));
      unpublished_files_.append_range(std::views::as_rvalue(outputs));
      if (writer.get_max_purged_timestamp() != no_timestamp) {
        shard_.runtime.sync_points.mark("storage.compaction.purged");
        unpublished_purges_.emplace_back(tokens, writer.get_max_purged_timestamp());
      }
    }
    if (unpublished_files_.size() > file_count) {
      CO_RETURN_IF_ERROR(co_await shard_.registry.sync_directory());
    }
    co_return {};
  }

  // The overwrite of a value by a shadow stays in that file, and no output need cover the value's token. So
  // the replica records it, in place of FileInfo::overwrite_time.
  Task<Result<>> record_shadowed_overwrites() {
    if (!unrecorded_overwrite_time_ || !writers_.front().has_overwrites()) {
      co_return {};
    }
    co_return co_await shard_.on_history_lost(group_->key, *std::exchange(unrecorded_overwrite_time_, {}),
                                              claim_.stop.get_token());
  }

  Task<Result<>> run_step(std::span<const TabletRange> fragments) {
    const Token first_token = fragments.front().get_first_token();
    const Token last_token = fragments.back().get_last_token();
    CO_RETURN_IF_ERROR(co_await write_outputs(fragments, {first_token, last_token}));
    CO_RETURN_IF_ERROR(co_await record_shadowed_overwrites());
    co_await shard_.runtime.sync_points.reach(sync_point_names[plan_.kind], claim_.stop.get_token());

    const auto is_finished = [&](const FileInfo& file) { return file.last_token <= last_token; };
    const auto finished_inputs = std::ranges::to<std::vector>(std::views::filter(inputs_, is_finished));
    if (!try_add_growth(finished_inputs)) {
      shard_.runtime.sync_points.mark("storage.compaction.deferred_step");
      // A major compaction that ends here has found that it can free nothing in these windows.
      if (last_token != step_ends_.back() || (plan_.kind == CompactionKind::major &&
                                              plan_.next_major_cursor != group_->compaction.major_cursor)) {
        co_return {};
      }
      co_return make_error(ErrorCode::disk_full,
                           "the disk has no space for output that is larger than its inputs");
    }
    for (const auto& [tokens, purged_timestamp] : std::exchange(unpublished_purges_, {})) {
      if (purged_timestamp >= get_purge_limits(tokens.first, tokens.last).min_overlapping_timestamp) {
        shard_.runtime.sync_points.mark("storage.compaction.purge_conflict");
        co_return make_error(ErrorCode::conflict,
                             "data arrived that a purged tombstone of timestamp {} may hide",
                             purged_timestamp);
      }
    }
    std::erase_if(inputs_, is_finished);
    const std::uint64_t pinned_bytes =
        shard_.registry.sum_held_bytes(finished_inputs, FileHolder::durable_pin);
    if (!shard_.budget.get_rewrite_limiter().can_rewrite_pinned_files(pinned_bytes)) {
      co_return make_error(ErrorCode::disk_full, "the disk has no space to rewrite {} bytes of pinned files",
                           pinned_bytes);
    }
    const std::uint64_t kept_bytes = claim_input_space(finished_inputs);
    for (const FragmentWriter& writer : writers_) {
      group_->purge_history.merge(writer.get_purge_history());
    }
    CO_RETURN_IF_ERROR(co_await publish(std::exchange(unpublished_files_, {}), finished_inputs));
    space_->shrink_working_space(kept_bytes);
    // The deletions of the whole shard can take seconds, for which a cancelled job must not hold its group.
    co_await shard_.registry.wait_for_deletions(claim_.stop.get_token());
    co_return {};
  }

  [[nodiscard]] PurgeLimits get_purge_limits(Token first_token, Token last_token) const {
    PurgeLimits limits{.now = shard_.runtime.cluster_clock.get_lower_bound_seconds(),
                       .lifetime_horizon = group_->get_lifetime_horizon(),
                       .has_ballot_marks = shard_.runtime.version_gate.is_active(5)};
    if (plan_.kind == CompactionKind::split) {
      return limits;
    }
    const PurgeView view = create_purge_view(shard_, *group_);
    const auto step_inputs = std::ranges::to<std::vector>(std::views::filter(
        inputs_, [&](const FileInfo& file) { return overlaps(file, first_token, last_token); }));
    limits.purge_horizon = view.horizon;
    limits.timestamps = view.timestamps;
    limits.min_overlapping_timestamp =
        std::min(view.get_min_timestamp_outside(claim_.files, first_token, last_token),
                 get_min_outliving_timestamp(step_inputs, step_ends_, view.horizon));
    return limits;
  }

  Task<Result<>> publish(std::vector<FilePin> outputs, std::vector<FileInfo> finished_inputs) {
    std::uint64_t output_bytes = 0;
    for (const FilePin& file : outputs) {
      claim_.files.insert(file.get_info().id);
      output_bytes += file.get_info().size_bytes;
    }
    std::vector<GroupChange> changes = distribute_files(group_.get_group(), *group_, std::move(outputs));
    changes.front().removed_files = std::move(finished_inputs);
    claim_.is_publishing = true;
    const Result<> result = co_await publish_changes(shard_, std::move(changes), claim_.stop.get_token());
    claim_.is_publishing = false;
    if (result && plan_.action == CompactionAction::rewrite) {
      shard_.statistics.compacted_bytes += output_bytes;
    }
    co_return result;
  }

  // What an edit adds stays on disk if the job then stops, so it cannot come from the reserve. Returns false
  // if the disk has no space to replace `finished_inputs` by the unpublished files.
  [[nodiscard]] bool try_add_growth(const std::vector<FileInfo>& finished_inputs) {
    std::uint64_t growth_bytes = growth_bytes_;
    for (const FilePin& file : unpublished_files_) {
      growth_bytes += round_up_to_blocks(file.get_info().size_bytes);
    }
    growth_bytes -= std::min(growth_bytes, sum_sizes(group_into_runs(finished_inputs)));
    if (growth_bytes > growth_bytes_ && !shard_.budget.can_admit(SpacePriority::recovery, growth_bytes)) {
      return false;
    }
    growth_bytes_ = growth_bytes;
    return true;
  }

  // The space of each input returns to this job in the step of its deletion, so that no other writer takes
  // it. Returns the bytes of the inputs that will stay on disk.
  std::uint64_t claim_input_space(const std::vector<FileInfo>& finished_inputs) {
    std::uint64_t kept_bytes = 0;
    for (const FilePin& file : group_->pin_files(finished_inputs, FileHolder::compaction)) {
      if (file.is_held_by(FileHolder::durable_pin) || file.is_held_by(FileHolder::stream)) {
        kept_bytes += round_up_to_blocks(file.get_info().size_bytes);
      } else {
        file.set_space_recipient(space_);
      }
    }
    return kept_bytes;
  }

  ShardCore& shard_;
  const GroupHolder& group_;
  const CompactionPlan& plan_;
  CompactionClaim& claim_;
  const std::function<Task<Result<>>(std::uint64_t)> throttle_;
  const std::shared_ptr<SpaceReservation> space_;
  std::vector<FileInfo> inputs_;        // Those that have not been released.
  std::deque<FragmentWriter> writers_;  // One for each set of inputs that are merged.
  std::vector<Token> step_ends_;
  std::optional<WallTime> unrecorded_overwrite_time_;  // With shadows: all data was applied by then.
  std::vector<FilePin> unpublished_files_;
  std::vector<std::pair<TokenInterval, Timestamp>>
      unpublished_purges_;          // With the greatest purged timestamp.
  std::uint64_t growth_bytes_ = 0;  // By which the published files exceed the released inputs.
};

}  // namespace

Task<Result<>> run_compaction(ShardCore& shard, const GroupHolder& group, const CompactionPlan& plan,
                              CompactionClaim& claim, CompactionResources resources) {
  CompactionJob job(shard, group, plan, claim, std::move(resources));
  co_return co_await job.run();
}

}  // namespace tabletdb::storage
