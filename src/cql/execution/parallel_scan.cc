#include "cql/execution/parallel_scan.h"

#include "model/reconcile.h"

namespace tabletdb::cql {

namespace {

using coordinator::ScanPiece;

constexpr std::size_t lanes_per_shard = 2;
constexpr std::size_t initial_lane_limit = 2;
constexpr std::size_t target_row_result_bytes = 64 * kibibyte;
constexpr std::size_t max_first_lane_result_bytes = 256 * kibibyte;
constexpr std::size_t typical_row_bytes = 64;
constexpr std::size_t target_aggregate_result_bytes = 8 * kibibyte;
constexpr std::size_t piece_overhead_bytes = 512;  // With that of its lane.

double count_tokens(Token first, Token last) {
  return static_cast<double>(static_cast<std::uint64_t>(last) - static_cast<std::uint64_t>(first)) + 1;
}

std::size_t estimate_group_bytes(const messages::ScanGroup& group) {
  std::size_t size = sizeof group + (group.first_row ? estimate_size(*group.first_row) : 0);
  for (const Bytes& state : group.aggregate_states) {
    size += sizeof(Bytes) + state.size();
  }
  return size;
}

std::size_t estimate_piece_bytes(const ScanPiece& piece) {
  std::size_t size = piece_overhead_bytes;
  for (const messages::ScanGroup& group :
       piece.groups ? *piece.groups : std::span<const messages::ScanGroup>()) {
    size += estimate_group_bytes(group);
  }
  return size;
}

}  // namespace

ParallelScan::ParallelScan(coordinator::Coordinator& coordinator, const SelectPlan& plan,
                           messages::ScanQuery query, const Options& options)
    : coordinator_(coordinator),
      plan_(plan),
      query_(std::move(query)),
      options_(options),
      lane_limit_(plan.is_single_group() ? SIZE_MAX : initial_lane_limit),
      next_token_(options.tokens.first),
      tasks_(coordinator.get_context().runtime.executor) {
  query_.target_result_bytes =
      plan.is_single_group() ? target_aggregate_result_bytes : target_row_result_bytes;
  first_lane_query_ = query_;
  if (!plan.is_single_group()) {
    const std::uint64_t row_count =
        std::min<std::uint64_t>(options.needed_row_count, max_first_lane_result_bytes / typical_row_bytes);
    first_lane_query_.target_result_bytes = std::max<std::uint64_t>(
        std::min<std::uint64_t>(row_count * typical_row_bytes, options.memory_limit_bytes / 4),
        query_.target_result_bytes);
  }
  for (const auto& [id, node] : coordinator.get_context().view.get_snapshot()->get_nodes()) {
    max_lane_count_ += node.is_removed() ? 0 : lanes_per_shard * node.shard_count;
  }
  max_lane_count_ = std::max<std::size_t>(
      std::min<std::size_t>(max_lane_count_, options.memory_limit_bytes / query_.target_result_bytes), 1);
  lane_limit_ = std::min(lane_limit_, max_lane_count_);
  start_lanes();
}

bool ParallelScan::can_read_ahead() const {
  const std::uint64_t expected_row_count = lanes_.empty() ? 0 : lanes_.front()->expected_row_count;
  return get_memory_bytes() < options_.memory_limit_bytes &&
         received_row_count_ + expected_row_count < options_.needed_row_count;
}

void ParallelScan::start_lanes() {
  const topology::Topology& topology = *coordinator_.get_context().view.get_snapshot();
  while (next_token_ && (lanes_.empty() || (running_lane_count_ < lane_limit_ && can_read_ahead()))) {
    const topology::TabletPointer tablet = topology.find_tablet(query_.schema.id, *next_token_);
    const Token last_token =
        std::min(tablet ? tablet->range.get_last_token() : max_token, options_.tokens.last);
    lanes_.push_back(std::make_shared<Lane>(TokenRange{*next_token_, last_token}));
    next_token_ = last_token < options_.tokens.last ? std::optional(last_token + 1) : std::nullopt;
    ++running_lane_count_;
    tasks_.spawn(run_lane(lanes_.back()));
  }
}

Task<> ParallelScan::run_lane(std::shared_ptr<Lane> lane) {
  const std::stop_token stop = tasks_.get_stop_token();
  const auto can_request = [&] {
    return can_read_ahead() || (lane == lanes_.front() && lane->pieces.empty());
  };
  for (std::optional<Token> token = lane->tokens.first; token;) {
    co_await piece_removed_.wait_until(can_request, stop);
    if (stop.stop_requested()) {
      co_return;
    }
    const messages::ScanQuery& query = lane == lanes_.front() ? first_lane_query_ : query_;
    requested_bytes_ += query.target_result_bytes;
    std::vector<ScanPiece> pieces = co_await coordinator_.get_scan_coordinator().scan_range(
        query, options_.consistency, *token, lane->tokens.last, stop);
    requested_bytes_ -= query.target_result_bytes;
    const Token last_token = pieces.back().last_token;
    const double remaining_ratio =
        (count_tokens(last_token, lane->tokens.last) - 1) / count_tokens(*token, last_token);
    const std::uint64_t previous_row_count = received_row_count_;
    token = last_token < lane->tokens.last ? std::optional(last_token + 1) : std::nullopt;
    for (ScanPiece& piece : pieces) {
      append_piece(*lane, std::move(piece));
    }
    lane->expected_row_count = static_cast<std::uint64_t>(std::min<double>(
        static_cast<double>(received_row_count_ - previous_row_count) * remaining_ratio, UINT32_MAX));
    running_lane_count_ -= token ? 0 : 1;
    lane_limit_ = std::min(lane_limit_ + 1, max_lane_count_);
    start_lanes();
    piece_added_.notify_all();
  }
}

void ParallelScan::merge_groups(std::vector<messages::ScanGroup>& groups) const {
  RowGroup merged(plan_);
  for (messages::ScanGroup& group : std::exchange(groups, {})) {
    merged.merge_group(std::move(group));
  }
  groups.push_back(std::move(merged).export_group());
}

// A lane without GROUP BY keeps one group for all of its consecutive pieces.
void ParallelScan::append_piece(Lane& lane, ScanPiece piece) {
  const bool is_first_lane = &lane == lanes_.front().get();
  if (piece.groups && !is_first_lane && !lane.pieces.empty() && lane.pieces.back().groups &&
      (lane.pieces.back().groups->empty() || (plan_.is_single_group() && !plan_.has_unaggregated_columns))) {
    ScanPiece& previous = lane.pieces.back();
    buffered_bytes_ -= estimate_piece_bytes(previous);
    piece.first_token = previous.first_token;
    piece.groups->insert_range(piece.groups->begin(), std::views::as_rvalue(*previous.groups));
    lane.pieces.pop_back();
  }
  if (piece.groups && !plan_.is_single_group()) {
    received_row_count_ += piece.groups->size();
  } else if (piece.groups && piece.groups->size() > 1 &&
             !catch_cql_error([&] { merge_groups(*piece.groups); })) {
    piece.groups.reset();  // The read of its rows reports the error.
  }
  buffered_bytes_ += estimate_piece_bytes(piece);
  lane.pieces.push_back(std::move(piece));
}

Task<bool> ParallelScan::wait_for_piece(TimePoint deadline) {
  co_return co_await piece_added_.wait_until([this] { return !lanes_.front()->pieces.empty(); }, {},
                                             deadline) == WaitStatus::ready;
}

void ParallelScan::feed_builder(PageBuilder& builder) {
  Lane& lane = *lanes_.front();
  ScanPiece& piece = lane.pieces.front();
  if (piece.groups && next_group_index_ < piece.groups->size()) {
    const std::span groups = std::span(*piece.groups).subspan(next_group_index_++);
    buffered_bytes_ -= estimate_group_bytes(groups[0]);
    return builder.add_scanned_group(std::move(groups[0]), groups.size() > 1 ? &groups[1] : nullptr,
                                     piece.time);
  }
  coordinator_.get_context().runtime.sync_points.mark(piece.groups ? "cql.scan.used_replica_result"
                                                                   : "cql.scan.read_rows");
  if (piece.groups) {
    builder.finish_scanned_piece(piece.last_token);
  } else {
    builder.read_rows_until(piece.last_token);
  }
  const bool is_lane_finished = piece.last_token == lane.tokens.last;
  next_group_index_ = 0;
  buffered_bytes_ -= piece_overhead_bytes;
  lane.pieces.pop_front();
  if (is_lane_finished) {
    lanes_.pop_front();
  }
  start_lanes();
  piece_removed_.notify_all();
}

}  // namespace tabletdb::cql
