#include "backup/replay/damaged_segments.h"

#include "backup/stream/segment.h"
#include "backup/stream/stream_reader.h"

namespace tabletdb::backup {

namespace {

Task<Result<>> check_segment_contents(ObjectStore& store, SegmentInfo segment, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const Bytes contents,
                      co_await read_segment(store, std::move(segment), std::move(stop)));
  CO_ASSIGN_OR_RETURN(const auto frames, split_segment(contents));
  for (const BytesView frame : frames) {
    CO_RETURN_IF_ERROR(decompress_block(frame));
    co_await maybe_yield();
  }
  co_return {};
}

// The name of a segment is END-NODE-SHARD-NONCE.
std::string get_segment_node(std::string_view key) {
  const std::size_t start = key.find('-', key.rfind('/')) + 1;
  return std::string(key.substr(start, key.find('-', start) - start));
}

}  // namespace

Task<Result<bool>> DamagedSegmentCheck::can_skip_segment(SegmentInfo segment) {
  CO_ASSIGN_OR_RETURN(const bool is_damaged, co_await is_segment_damaged(segment));
  if (!is_damaged) {
    co_return false;
  }
  const TimeInterval window{segment.min_arrival_time - max_arrival_spread - 1us,
                            std::min(segment.max_arrival_time + max_arrival_spread, end_time_)};
  CO_ASSIGN_OR_RETURN(auto names, co_await list_checkpoints_around(store_, stream_, window, stop_));
  if (names.empty() || names.back().interval.end < window.end) {
    co_return make_error(ErrorCode::unavailable,
                         "{} is damaged, and later checkpoints must show that other copies have its writes",
                         store_.describe_object(segment.key));
  }
  std::erase_if(names, [&](const CheckpointName& name) { return !name.interval.overlaps(window); });
  std::set<std::string> incomplete_nodes{get_segment_node(segment.key)};
  std::uint32_t quorum_size = std::numeric_limits<std::uint32_t>::max();
  for (const CheckpointName& name : names) {
    CO_ASSIGN_OR_RETURN(const Checkpoint checkpoint, co_await read_checkpoint(store_, name.key, stop_));
    quorum_size = std::min(quorum_size, checkpoint.placement.min_quorum_size);
    for (const auto& [node, hole_end_time] : checkpoint.hole_end_times) {
      if (hole_end_time > window.start) {
        incomplete_nodes.insert(fmt::to_string(node));
      }
    }
    for (const SegmentInfo& other : checkpoint.segments) {
      if (incomplete_nodes.size() < quorum_size && other.overlaps(window) &&
          !incomplete_nodes.contains(get_segment_node(other.key))) {
        CO_ASSIGN_OR_RETURN(const bool is_other_damaged, co_await is_segment_damaged(other));
        if (is_other_damaged) {
          incomplete_nodes.insert(get_segment_node(other.key));
        }
      }
    }
  }
  co_return incomplete_nodes.size() < quorum_size;
}

Task<Result<bool>> DamagedSegmentCheck::is_segment_damaged(SegmentInfo segment) {
  if (!damage_by_key_.contains(segment.key)) {
    const Result<> result = co_await check_segment_contents(store_, segment, stop_);
    if (!result && result.error().code != ErrorCode::corruption &&
        result.error().code != ErrorCode::not_found) {
      co_return std::unexpected(result.error());
    }
    damage_by_key_[segment.key] = !result;
  }
  co_return damage_by_key_.at(segment.key);
}

}  // namespace tabletdb::backup
