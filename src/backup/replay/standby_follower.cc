#include "backup/replay/standby_follower.h"

#include "backup/objects/manifest_roles.h"
#include "backup/replay/promotion_evidence.h"
#include "backup/replay/replay_dispatch.h"
#include "backup/replay/standby_schema.h"
#include "backup/replay/stream_end.h"
#include "backup/stream/segment.h"
#include "runtime/stop_scope.h"

namespace tabletdb::backup {

namespace {

using topology::StandbyRecord;
using topology::StandbyState;

constexpr Duration standby_poll_interval = 1s;
constexpr std::chrono::minutes max_checkpoint_delay{1};
// A promotion is refused once the steps have failed for this long.
constexpr Duration failed_replay_timeout = 45s;
// The command that waits for a promotion reads the message within this time.
constexpr Duration refusal_message_duration = 30s;

// A step ends with a checkpoint, because only there the schema has every table and column of the writes.
WallTime select_step_end(std::span<const CheckpointName> checkpoints, TimeInterval complete_interval) {
  WallTime end = complete_interval.start;
  for (const CheckpointName& name : checkpoints) {
    if (!name.is_gap && complete_interval.contains(name.interval.end) &&
        end < complete_interval.start + max_replay_step) {
      end = name.interval.end;
    }
  }
  return end;
}

Task<Result<std::string>> describe_silent_stream(ObjectStore& store, StreamId stream, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const std::string end, co_await describe_stream_end(store, stream, stop));
  co_return end.empty() ? "the continuous backup has no later writes"
                        : "the replay has stopped, because " + end;
}

// Follows one standby record, from its restore to its promotion.
class StandbyFollower {
 public:
  StandbyFollower(BackupContext& context, StandbyRecord standby, std::stop_token stop)
      : context_(context), standby_(std::move(standby)), stop_(std::move(stop)) {}

  [[nodiscard]] BackupId get_restore_job() const { return standby_.restore_job; }

  // `standby` is the record from before the stream is listed. Returns true if more can be replayed at once.
  Task<bool> run_step(StandbyRecord standby) {
    standby_ = std::move(standby);
    // A node of the previous release takes each poll for a new command, and leaves the message.
    const bool is_refused = context_.get_time() < refusal_end_time_ && standby_.message == refusal_;
    if (standby_.state != StandbyState::promoting || is_refused) {
      evidence_.reset();
    } else if (!evidence_) {
      evidence_.emplace();
      last_success_time_ = context_.get_time();
    }
    StandbyRecord next = standby_;
    if (is_refused) {
      next.state = StandbyState::following;
    }
    const Result<bool> has_more = co_await replay_until_promoted(next);
    if (has_more) {
      last_success_time_ = context_.get_time();
    } else {
      handle_failure(has_more.error(), next);
    }
    if (next.state == StandbyState::following && context_.get_time() < refusal_end_time_) {
      next.message = refusal_;
    }
    if (next == standby_ || stop_.stop_requested()) {
      co_return false;
    }
    const Result<> recorded = co_await record_step(next);
    if (recorded && next.message != standby_.message && !next.message.empty()) {
      context_.runtime.logger.warn("standby: {}", next.message);
    }
    co_return recorded.has_value() && has_more.value_or(false);
  }

 private:
  Task<Result<>> record_step(const StandbyRecord& next) {
    const auto record_progress = [&](topology::ClusterRecord& cluster) -> Result<> {
      if (!is_following(cluster.standby) || cluster.standby->restore_job != standby_.restore_job ||
          cluster.standby->replayed_time > next.replayed_time) {
        return make_error(ErrorCode::aborted, "the standby has been promoted, or has another leader");
      }
      if (next.replayed_time != standby_.replayed_time) {
        follow_role_changes(cluster, primary_roles_.at(*standby_.replayed_time),
                            primary_roles_.at(*next.replayed_time),
                            context_.runtime.version_gate.is_active(5));
      }
      const StandbyRecord stored = std::exchange(*cluster.standby, next);
      cluster.standby->copied_role_versions = stored.copied_role_versions;
      // The next step decides on a promotion that has begun or changed during this one.
      if (stored.state != standby_.state || stored.accepts_data_loss != standby_.accepts_data_loss) {
        cluster.standby->state = stored.state;
        cluster.standby->accepts_data_loss = stored.accepts_data_loss;
        cluster.standby->message = stored.message;
      }
      return {};
    };
    co_return co_await context_.catalog.update_cluster(record_progress, stop_);
  }

  void handle_failure(const Error& error, StandbyRecord& next) {
    next.message = "waiting: " + error.message;
    // The primary may have lacked the store too.
    silence_start_time_ = context_.get_time();
    if (evidence_ && context_.get_time() > last_success_time_ + failed_replay_timeout) {
      refuse_promotion(next, fmt::format("the replay fails: {}. `promote --force` takes writes without the "
                                         "rest, and with a part of the next step",
                                         error));
    }
  }

  void refuse_promotion(StandbyRecord& next, std::string_view cause) {
    refusal_ = fmt::format("the promotion was refused at the replayed time {}, because {}",
                           format_wall_time(*next.replayed_time), cause);
    if (evidence_->get_fence().get_send_time()) {
      refusal_ += ". The primary was asked to refuse writes, until its continuous backup is disabled";
    }
    refusal_end_time_ = context_.get_time() + refusal_message_duration;
    next.state = StandbyState::following;
    next.accepts_data_loss = false;
    evidence_.reset();
  }

  Task<Result<bool>> replay_until_promoted(StandbyRecord& next) {
    StopScope scope(stop_);
    const auto subscription = context_.catalog.get_view().subscribe([&](const topology::TopologyUpdate&) {
      if (!context_.get_topology()->get_cluster().is_standby()) {
        scope.request_stop();
      }
    });
    co_return co_await replay_next_interval(next, scope.get_token());
  }

  Task<Result<bool>> replay_next_interval(StandbyRecord& next, std::stop_token stop) {
    const WallTime start = *standby_.replayed_time;
    CO_ASSIGN_OR_RETURN(const auto store, context_.stores.open_store(standby_.location));
    if (evidence_) {
      CO_RETURN_IF_ERROR(co_await evidence_->read_initial_watermark(*store, stream_, stop));
    }
    const TimePoint listing_time = context_.get_time();
    CO_ASSIGN_OR_RETURN(const auto names, co_await list_checkpoints_around(
                                              *store, stream_, {start, start + max_replay_step}, stop));
    if (!names.empty()) {
      silence_start_time_ = context_.get_time();
    }
    const WallTime watermark = names.empty() ? start : names.back().interval.end;
    const std::vector<TimeInterval> gaps = find_gaps(names, {start, watermark});
    const WallTime last_complete_time = gaps.empty() ? watermark : gaps.front().start;
    const TimeInterval step{start, select_step_end(names, {start, last_complete_time})};
    if (step.start < step.end) {
      CO_RETURN_IF_ERROR(co_await replay_interval(*store, step, next, stop));
    }
    const bool has_more = step.end < last_complete_time;
    next.replayed_time = step.end;
    next.message =
        has_more || gaps.empty()
            ? ""
            : fmt::format("the replay has stopped at a gap of the continuous backup, from {} to {}",
                          format_wall_time(gaps.front().start), format_wall_time(gaps.front().end));
    if (evidence_) {
      evidence_->add_checkpoints(names);
    }
    if (evidence_ && !has_more) {
      const ReplayEnd end{step.end, last_arrival_time_, listing_time - silence_start_time_, next.message,
                          listing_time};
      CO_RETURN_IF_ERROR(co_await advance_promotion(*store, end, next, stop));
    } else if (names.empty() && context_.get_wall_time() > start + max_checkpoint_delay) {
      CO_ASSIGN_OR_RETURN(next.message, co_await describe_silent_stream(*store, stream_, stop));
    }
    co_return has_more;
  }

  Task<Result<>> advance_promotion(ObjectStore& store, ReplayEnd end, StandbyRecord& next,
                                   std::stop_token stop) {
    CO_ASSIGN_OR_RETURN(const auto verdict,
                        co_await evidence_->find_verdict(store, stream_, std::move(end),
                                                         standby_.accepts_data_loss, std::move(stop)));
    if (!verdict) {
      next.message = "waiting for the primary to show that nothing is missing";
    } else if (verdict->empty() || standby_.accepts_data_loss) {
      next.state = StandbyState::promoted;
      const std::string& fence_failure = evidence_->get_fence().get_failure_cause();
      next.message = verdict->empty() ? "" : "later writes can be missing, because " + *verdict;
      if (!evidence_->get_fence().get_send_time()) {
        next.message +=
            fmt::format("{}the old primary is not fenced, so stop it{}{}", verdict->empty() ? "" : "; ",
                        fence_failure.empty() ? "" : ": ", fence_failure);
      } else if (!verdict->empty()) {
        next.message += "; the old primary is not fenced until it reads the request, so stop it";
      }
    } else {
      refuse_promotion(
          next, fmt::format("{}. `promote {}` takes writes without the later ones of the primary", *verdict,
                            context_.runtime.version_gate.is_active(5) ? "--accept-data-loss" : "--force"));
    }
    co_return {};
  }

  // Leaves only those of `time` in primary_roles_.
  Task<Result<>> keep_primary_roles(ObjectStore& store, WallTime time, std::stop_token stop) {
    std::erase_if(primary_roles_, [time](const auto& entry) { return entry.first != time; });
    if (primary_roles_.empty()) {
      CO_ASSIGN_OR_RETURN(
          const ReplayPlan plan,
          co_await plan_complete_replay(store, stream_, {time - 1us, time}, ReplayStart::earlier_plan, stop));
      CO_ASSIGN_OR_RETURN(SchemaSnapshot schema,
                          co_await read_serving_schema(store, plan.schemas.back().key, stop));
      primary_roles_[time] = std::move(schema.roles);
    }
    co_return {};
  }

  Task<Result<>> replay_interval(ObjectStore& store, TimeInterval step, StandbyRecord& next,
                                 std::stop_token stop) {
    CO_ASSIGN_OR_RETURN(const ReplayPlan plan,
                        co_await plan_complete_replay(store, stream_, step, ReplayStart::earlier_plan, stop));
    CO_ASSIGN_OR_RETURN(const SchemaSnapshot schema,
                        co_await read_serving_schema(store, plan.schemas.back().key, stop));
    CO_RETURN_IF_ERROR(co_await keep_primary_roles(store, step.start, stop));
    primary_roles_[step.end] = schema.roles;
    context_.runtime.sync_points.mark("backup.standby_step_started");
    CO_RETURN_IF_ERROR(co_await apply_primary_schema(context_, schema, step.end, stop));
    ReplayScope scope{.location = standby_.location};
    for (const topology::TableRecord& source : schema.tables) {
      const topology::TablePointer table = find_table_by_source(*context_.get_topology(), source.schema.id);
      if (!table) {
        co_return make_error(ErrorCode::aborted, "the table {} was dropped",
                             get_qualified_name(source.schema));
      }
      scope.tables[source.schema.id] = {table->schema.id, source.schema.next_column_id};
      co_await maybe_yield();
    }
    for (const SegmentInfo& segment : plan.segments) {
      if (!segment.key.ends_with(copy_segment_suffix)) {
        last_arrival_time_ = std::max(last_arrival_time_, segment.max_arrival_time);
      }
    }
    CO_RETURN_IF_ERROR(co_await dispatch_replay(context_, scope, plan, stream_, WallTime::max(), stop));
    if (context_.runtime.version_gate.is_active(5)) {
      next.purge_horizons = plan.purge_horizons;
    }
    co_return {};
  }

  BackupContext& context_;
  StandbyRecord standby_;  // At the start of the step.
  std::stop_token stop_;
  const StreamId stream_ = StreamId::parse(standby_.stream).value_or(StreamId());
  WallTime last_arrival_time_ = *standby_.replayed_time;
  TimePoint silence_start_time_ = context_.get_time();
  TimePoint last_success_time_;
  std::optional<PromotionEvidence> evidence_;            // During a promotion.
  std::map<WallTime, topology::RoleMap> primary_roles_;  // At the start and the end of the step.
  std::string refusal_;
  TimePoint refusal_end_time_ = TimePoint::min();
};

}  // namespace

bool is_following(const std::optional<StandbyRecord>& standby) {
  return standby && (standby->state == StandbyState::following || standby->state == StandbyState::promoting);
}

Task<> follow_primary(BackupContext& context, std::stop_token stop) {
  std::optional<StandbyFollower> follower;
  while (!stop.stop_requested()) {
    bool has_more = false;
    if (const auto standby = context.get_topology()->get_cluster().standby; is_following(standby)) {
      if (!follower || follower->get_restore_job() != standby->restore_job) {
        follower.emplace(context, *standby, stop);
      }
      has_more = co_await follower->run_step(*standby);
    }
    if (!has_more) {
      co_await sleep_for(standby_poll_interval, stop);
    }
  }
}

}  // namespace tabletdb::backup
