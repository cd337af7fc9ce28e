#include "backup/replay/promotion_evidence.h"

#include "backup/replay/replay_dispatch.h"
#include "backup/replay/stream_end.h"
#include "backup/stream/stream_reader.h"

namespace tabletdb::backup {

namespace {

// A primary that has lost its leader writes no checkpoint for about 25 s.
constexpr Duration evidence_timeout = 60s;
constexpr Duration failover_silence_timeout = 20s;
// A primary that has had no write for this long counts as having no clients.
constexpr std::chrono::seconds min_idle_duration{10};
// The last requests of the clients end within this time.
constexpr std::chrono::seconds max_drain_duration{10};

}  // namespace

Task<Result<>> PromotionEvidence::read_initial_watermark(ObjectStore& store, StreamId stream,
                                                         std::stop_token stop) {
  if (!initial_watermark_) {
    CO_ASSIGN_OR_RETURN(initial_watermark_, co_await find_watermark(store, stream, std::move(stop)));
  }
  co_return {};
}

// A checkpoint that starts after the initial watermark follows one that was stored after the start of the
// promotion, so it was created later too. Its interval can still be earlier.
void PromotionEvidence::add_checkpoints(std::span<const CheckpointName> names) {
  for (const CheckpointName& name : names) {
    if (initial_watermark_ && name.interval.start > *initial_watermark_ && !target_time_) {
      target_time_ = name.creation_time;
      undated_end_time_ = undated_end_time_.value_or(name.interval.end);
    }
  }
}

Task<Result<std::optional<std::string>>> PromotionEvidence::find_verdict(ObjectStore& store, StreamId stream,
                                                                         ReplayEnd end,
                                                                         bool accepts_data_loss,
                                                                         std::stop_token stop) {
  if (!end.gap_description.empty()) {
    co_return end.gap_description;
  }
  CO_ASSIGN_OR_RETURN(const std::string stream_end, co_await describe_stream_end(store, stream, stop));
  if (!stream_end.empty()) {
    co_return stream_end;
  }
  CO_ASSIGN_OR_RETURN(const auto shutdown_time, co_await find_shutdown_time(store, stream, stop));
  // Some node has run since the record if a checkpoint follows it.
  if (end.replayed_time == shutdown_time) {
    // A node that has started before the request has voided the record, so that is read again.
    const bool was_requested = fence_.get_send_time().has_value();
    CO_RETURN_IF_ERROR(co_await fence_.send(store, stream, end.time, stop));
    co_return was_requested || !fence_.get_send_time() ? std::optional<std::string>("") : std::nullopt;
  }
  const bool has_passed_target = target_time_ && end.replayed_time >= *target_time_;
  if (fence_.get_send_time() ||
      (has_passed_target && end.last_arrival_time + min_idle_duration <= end.replayed_time)) {
    CO_ASSIGN_OR_RETURN(const auto verdict, co_await fence_idle_primary(store, stream, end, stop));
    if (verdict) {
      co_return verdict;
    }
  } else if (has_passed_target) {
    if (accepts_data_loss || end.last_arrival_time > *target_time_ + max_drain_duration) {
      co_return fmt::format("the primary still takes writes, the last one at {}",
                            format_wall_time(end.last_arrival_time));
    }
  }
  if (!target_time_ && undated_end_time_ &&
      end.replayed_time > *undated_end_time_ + failover_silence_timeout) {
    co_return "the checkpoints of the primary are no evidence that nothing is missing, because it has an earlier release";
  }
  if (end.silence_duration > (accepts_data_loss ? failover_silence_timeout : evidence_timeout)) {
    if (accepts_data_loss) {
      // For a primary that returns. A failover does not wait for a store that refuses this.
      std::ignore = co_await fence_.send(store, stream, end.time, stop);
    }
    co_return fmt::format(
        "there is no evidence that nothing is missing: the primary has stored no checkpoint for {} s, and "
        "has not shut down cleanly",
        end.silence_duration / 1s);
  }
  co_return std::nullopt;
}

Task<Result<std::optional<std::string>>> PromotionEvidence::fence_idle_primary(ObjectStore& store,
                                                                               StreamId stream,
                                                                               const ReplayEnd& end,
                                                                               std::stop_token stop) {
  CO_RETURN_IF_ERROR(co_await fence_.send(store, stream, end.time, stop));
  if (!fence_.get_send_time()) {
    co_return "";
  }
  CO_ASSIGN_OR_RETURN(const std::optional<WallTime> fence_time,
                      co_await find_fence_time(store, stream, stop));
  if (fence_time && end.replayed_time >= *fence_time) {
    co_return "";
  }
  if (!fence_time && end.time > *fence_.get_send_time() + evidence_timeout) {
    co_return fmt::format("the primary has not confirmed its fence in {} s", evidence_timeout / 1s);
  }
  co_return std::nullopt;
}

}  // namespace tabletdb::backup
