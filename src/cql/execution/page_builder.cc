#include "cql/execution/page_builder.h"

#include <algorithm>

#include "cql/limits.h"
#include "model/dropped_columns.h"
#include "model/key_encoding.h"
#include "model/reconcile.h"

namespace tabletdb::cql {

namespace {

constexpr std::uint64_t read_row_count_limit = 5000;
constexpr std::uint64_t read_row_count_growth = 8;
// More rows than fit max_round_bytes.
constexpr std::uint64_t max_reread_row_count = max_round_bytes / 8;
// Read repair cannot copy omitted values, so only a result far above every byte limit goes without them.
constexpr std::size_t min_omitting_result_bytes = 32 * mebibyte;
constexpr std::size_t max_read_concurrency = 16;
// A scan begins when the reads have passed this many rows, and scan_selectivity for each result row.
constexpr std::uint64_t min_row_count_before_scan = 2000;
constexpr std::uint64_t scan_selectivity = 8;
constexpr std::uint64_t no_row_limit = std::numeric_limits<std::uint64_t>::max();

std::uint64_t evaluate_limit(const std::optional<Expression>& expression, const EvaluationContext& context,
                             std::string_view name) {
  const auto limit = expression ? evaluate_integer(*expression, context, name) : std::nullopt;
  if (limit && *limit <= 0) {
    throw_invalid("The {} is {}, but must be positive", name, *limit);
  }
  return limit ? *limit : no_row_limit;
}

bool ends_within(const std::optional<ReadPosition>& position, const PartitionKey& key) {
  return position && position->clustering_bound && position->partition_key == key.bytes;
}

ReadPosition get_position_before_row(const PartitionKey& key, BytesView clustering_key, bool is_reversed) {
  return get_position_after_row(key, clustering_key, !is_reversed);
}

std::uint64_t count_read_rows(const PackedResult& result) {
  std::uint64_t count = 0;
  for (const PackedPartition& partition : result.partitions) {
    count += std::max<std::uint64_t>(partition.row_count, 1);
  }
  return count;
}

std::vector<ColumnId> list_unused_columns(const SelectPlan& plan) {
  std::vector<ColumnId> column_ids;
  for (const Column& column : plan.table->schema.columns) {
    if (!may_select_column(plan, column.id)) {
      column_ids.push_back(column.id);
    }
  }
  std::ranges::sort(column_ids);
  return column_ids;
}

}  // namespace

PageBuilder::PageBuilder(const SelectPlan& plan, const EvaluationContext& context,
                         const QueryOptions& options)
    : plan_(plan),
      context_(context),
      cursor_(plan, context),
      filter_(plan.table->schema, plan.restrictions, context),
      page_size_(plan.is_single_group() ? std::nullopt : options.page_size),
      row_limit_(evaluate_limit(plan.limit, context, "LIMIT")),
      partition_row_limit_(evaluate_limit(plan.partition_limit, context, "PER PARTITION LIMIT")),
      rows_(plan, page_size_),
      max_read_row_count_(read_row_count_limit) {
  if (plan.sorts_across_partitions()) {
    if (options.page_size && (cursor_.get_command_count() > 0 || plan.grouping || plan.is_single_group())) {
      throw_invalid(
          "A statement with both ORDER BY and IN on the partition key cannot be paged; disable paging "
          "for it, or sort on the client");
    }
    partition_row_limit_ = std::min(partition_row_limit_, row_limit_);
  }
  for (const Selector& selector : plan.selectors) {
    check_constant_calls(selector.expression, context);
  }
  for (const AggregateCall& call : plan.aggregates) {
    check_constant_calls(call.argument, context);
  }
  if (options.paging_state) {
    restore_state(*options.paging_state);
  }
  if (plan.is_single_group()) {
    group_.emplace(plan);
  }
}

void PageBuilder::restore_state(BytesView encoded_state) {
  const PagingState state = decode_paging_state(encoded_state);
  if (state.table != plan_.table->schema.id || state.is_reversed != plan_.is_reversed ||
      plan_.is_single_group() || plan_.sorts_across_partitions()) {
    throw_invalid_paging_state("it belongs to another table or statement");
  }
  ReadPosition position = state.position;
  if (state.partition.result_row_count >= partition_row_limit_) {
    position.clustering_bound.reset();  // The client has lowered the limit.
  }
  cursor_.resume_after(position);
  if (position.clustering_bound) {
    partition_key_ = {position.token, *position.partition_key};
    partition_ = state.partition;
  }
  earlier_row_count_ = std::min(state.returned_row_count, row_limit_);
}

bool PageBuilder::has_reached_limit() const {
  return !plan_.sorts_across_partitions() && rows_.get_row_count() >= row_limit_ - earlier_row_count_;
}

bool PageBuilder::is_full() const {
  return has_reached_limit() || (page_size_ && rows_.get_row_count() >= *page_size_);
}

std::size_t PageBuilder::get_memory_bytes() const {
  return cursor_.get_memory_bytes() + rows_.get_size_bytes() + (group_ ? group_->get_memory_bytes() : 0);
}

std::uint64_t PageBuilder::count_needed_rows() const {
  std::uint64_t count = no_row_limit;
  if (!plan_.is_single_group() && !plan_.sorts_across_partitions()) {
    count = std::min(row_limit_ - earlier_row_count_, page_size_ ? *page_size_ : no_row_limit) -
            rows_.get_row_count();
  }
  if (!plan_.restrictions.partition_key.empty()) {
    count =
        std::min(count, plan_.reads_first_rows_only ? 1 : partition_row_limit_ - partition_.result_row_count);
  }
  return count;
}

KeyList<ReadCommand> PageBuilder::plan_reads(std::size_t read_bytes) {
  const std::uint64_t row_limit =
      std::max(std::min(count_needed_rows(), max_read_row_count_), min_read_row_count_);
  const std::size_t command_count = std::min(
      {needs_snapshot() ? 1 : read_concurrency_, cursor_.get_command_count(), read_bytes / min_read_bytes_});
  KeyList<ReadCommand> commands;
  for (std::size_t offset = 0; offset < command_count; ++offset) {
    ReadCommand& command = commands.emplace_back(cursor_.build_command(offset));
    command.last_token = last_read_token_.value_or(command.last_token);
    if (snapshot_start_) {
      command.first_token = command.last_token = snapshot_start_->key.token;
      command.partition_key = snapshot_start_->key.bytes;
      if (!ends_within(command.resume_after, snapshot_start_->key)) {
        command.resume_after.reset();
      }
    }
    command.row_limit = static_cast<std::uint32_t>(row_limit);
    command.byte_limit = static_cast<std::uint32_t>(read_bytes / command_count);
    command.max_result_bytes = 2 * std::uint64_t{command.byte_limit};
    if (omits_unused_values_) {
      command.omitted_column_ids = list_unused_columns(plan_);
    }
    read_limits_ = {command.row_limit, command.byte_limit};
  }
  read_concurrency_ = std::min(read_concurrency_ * 2, max_read_concurrency);
  pause_bytes_ = rows_.get_size_bytes() + (2 * read_bytes);
  planned_result_row_count_ = rows_.get_row_count();
  return commands;
}

bool PageBuilder::add_result(const PackedResult& result, WallSeconds now,
                             std::function<bool()> should_yield) {
  if (result.refused_bytes >= min_omitting_result_bytes && !std::exchange(omits_unused_values_, true)) {
    return false;
  }
  if (result.refused_bytes > 0) {
    min_read_bytes_ = std::max<std::size_t>(min_read_bytes_, result.refused_bytes);
    return false;
  }
  context_.now = now;
  skipped_row_count_ = 0;
  should_yield_ = std::move(should_yield);
  std::optional<ReadPosition> position = add_partitions(result);
  if (is_suspended()) {
    return false;
  }
  update_scan_start(result);
  if (std::optional<PartitionKey> key = std::exchange(reread_key_, std::nullopt)) {
    plan_reread(result, *std::move(key));
    return false;
  }
  if (snapshot_start_ && !ends_within(position, snapshot_start_->key)) {
    position = {snapshot_start_->key.token, std::move(snapshot_start_->key.bytes)};
    snapshot_start_.reset();
  }
  omits_unused_values_ = false;
  // Reads grow while they stop at their limit, as on dead or filtered rows. They shrink to twice their useful
  // part when they end in rows that a limit on the partition discards.
  if (position && position->partition_key) {
    max_read_row_count_ = skipped_row_count_ > 0 ? 2 * (count_read_rows(result) - skipped_row_count_ + 1)
                                                 : max_read_row_count_ * read_row_count_growth;
    max_read_row_count_ = std::min(max_read_row_count_, read_row_count_limit);
    min_read_row_count_ = std::min(min_read_row_count_ * read_row_count_growth, max_read_row_count_);
  }
  if (!position && last_read_token_) {
    position = ReadPosition{*last_read_token_};
  }
  if (!cursor_.advance_to(std::move(position))) {
    awaits_scan_ = last_read_token_ && cursor_.has_passed(*last_read_token_);
    read_concurrency_ = 1;
    return false;
  }
  return !must_pause() && cursor_.get_command_count() > 0;
}

void PageBuilder::update_scan_start(const PackedResult& result) {
  // Such reads seek past the rest of a partition, which a scan would read.
  const bool skips_rows = plan_.reads_first_rows_only || (plan_.partition_limit && plan_.aggregates.empty() &&
                                                          plan_.restrictions.filters.empty());
  if (skips_rows || !plan_.restrictions.partition_key.empty() || !result.stopped_at) {
    return;
  }
  const std::uint64_t row_count = count_read_rows(result);
  read_row_count_ += reread_key_ ? 0 : row_count;
  // The rows were large, or hidden by tombstones.
  const bool has_reached_byte_limit = result.stopped_at->partition_key &&
                                      row_count < read_limits_.row_count &&
                                      read_limits_.byte_count >= max_round_bytes / 4;
  if (read_row_count_ >= min_row_count_before_scan + (scan_selectivity * rows_.get_row_count()) ||
      (has_reached_byte_limit && !reread_key_ && rows_.get_row_count() == planned_result_row_count_)) {
    scan_start_token_ = result.stopped_at->token;
  }
}

std::optional<TokenRange> PageBuilder::try_begin_scan() {
  const std::optional<Token> token = std::exchange(scan_start_token_, std::nullopt);
  if (!token || last_read_token_ || *token >= cursor_.get_last_token()) {
    return std::nullopt;
  }
  read_rows_until(*token);
  return TokenRange{*token + 1, cursor_.get_last_token()};
}

void PageBuilder::read_rows_until(Token last_token) {
  last_read_token_ = last_token;
  awaits_scan_ = cursor_.has_passed(last_token);
}

void PageBuilder::add_scanned_group(messages::ScanGroup group, const messages::ScanGroup* next,
                                    WallSeconds now) {
  context_.now = now;
  if (plan_.is_single_group()) {
    return group_->merge_group(std::move(group));
  }
  const PartitionKey key = group.first_row.value().key;
  group_.emplace(plan_).merge_group(std::move(group));
  finish_group();
  if (next != nullptr && next->first_row.value().key == key) {
    partition_.has_live_rows = true;
    cursor_.advance_to(get_position_before_row(key, next->first_row->rows.at(0).clustering_key, false));
  } else {
    partition_ = {};
    cursor_.advance_to(ReadPosition{key.token, key.bytes});
  }
}

PageBuilder::PartitionStart PageBuilder::get_partition_start(std::size_t index) const {
  return {index, rows_.get_checkpoint(), partition_, partition_key_.has_value()};
}

void PageBuilder::restore_partition_start(const PartitionStart& start) {
  rows_.restore_checkpoint(start.checkpoint);
  partition_ = start.progress;
  if (!start.is_resumed) {
    partition_key_.reset();
  }
  if (plan_.grouping) {
    group_.reset();
  }
}

void PageBuilder::plan_reread(const PackedResult& result, PartitionKey key) {
  const ReadLimits limits = grow_read_limits(result);
  min_read_row_count_ = limits.row_count;
  if (limits.byte_count > read_limits_.byte_count) {
    min_read_bytes_ = limits.byte_count;
  }
  read_concurrency_ = 1;
  // If `result` has the end of the partition, then its rows have reached pause_bytes_.
  if (limits == read_limits_ || !ends_within(result.stopped_at, key)) {
    snapshot_start_.emplace(std::move(key), cursor_.build_command(0).resume_after, get_partition_start(0),
                            group_);
  }
}

void PageBuilder::restart_snapshot() {
  cursor_.rewind_to(snapshot_start_->cursor_position);
  restore_partition_start(snapshot_start_->partition);
  if (snapshot_start_->group) {
    group_.emplace(*snapshot_start_->group);
  }
}

PageBuilder::ReadLimits PageBuilder::grow_read_limits(const PackedResult& result) const {
  auto [row_count, byte_count] = read_limits_;
  if (count_read_rows(result) >= row_count) {
    row_count = count_read_rows(result) * read_row_count_growth;
  } else if (result.estimated_bytes < byte_count && row_count < max_reread_row_count) {
    row_count = max_reread_row_count;  // A replica has counted rows that are not in the result.
  } else if (byte_count < max_round_bytes) {
    byte_count = std::min<std::size_t>(byte_count * read_row_count_growth, max_round_bytes);
  }
  return {std::min(row_count, max_reread_row_count), byte_count};
}

// Returns the position up to which the command has now been read, or nothing at its end.
// Two reads can see different states of a partition. So if the page needs more of the last partition than
// `result` has, that partition is discarded and read again, until it fills the largest read alone.
// It is then read from a snapshot.
std::optional<ReadPosition> PageBuilder::add_partitions(const PackedResult& result) {
  std::optional<ReadPosition> position = result.stopped_at;
  std::optional<ReadPosition> previous_end = std::exchange(suspended_previous_end_, std::nullopt);
  const auto discard_partition = [&](const PartitionKey& key) {
    if (!previous_end) {
      reread_key_ = key;
    }
    return previous_end;
  };
  for (std::size_t index = is_suspended() ? partition_start_.index : 0; index < result.partitions.size();
       ++index) {
    const PackedPartition& partition = result.partitions[index];
    // The rest of the previous partition had no live data.
    if (partition_key_ && *partition_key_ != partition.header.key) {
      previous_end = finish_partition();
      if (must_pause()) {
        return previous_end;
      }
    }
    const bool is_continued = ends_within(result.stopped_at, partition.header.key);
    if (is_continued && !needs_snapshot() && plan_.is_single_group() && !plan_.reads_first_rows_only) {
      return discard_partition(partition.header.key);
    }
    if (!is_suspended()) {
      partition_start_ = get_partition_start(index);
    }
    std::optional<ReadPosition> stop_position = add_partition(partition, is_continued);
    if (is_suspended()) {
      suspended_previous_end_ = previous_end;
      return std::nullopt;
    }
    const bool has_remainder = stop_position ? stop_position->clustering_bound.has_value() : is_continued;
    if (has_remainder && !needs_snapshot() && !is_full()) {
      restore_partition_start(partition_start_);
      return discard_partition(partition.header.key);
    }
    if (stop_position && stop_position->clustering_bound) {
      return stop_position;
    }
    if (stop_position || !is_continued) {
      previous_end = finish_partition();
      if (is_continued || (must_pause() && &partition != &result.partitions.back())) {
        return previous_end;
      }
    }
  }
  if (partition_key_ && !ends_within(position, *partition_key_)) {
    previous_end = finish_partition();
  }
  const bool ends_in_absent_partition = position && position->clustering_bound && !partition_key_;
  return ends_in_absent_partition && !needs_snapshot()
             ? discard_partition({position->token, *position->partition_key})
             : position;
}

std::optional<ReadPosition> PageBuilder::add_partition(const PackedPartition& partition, bool is_continued) {
  const WorkBudget static_row_budget;
  const PartitionKey& key = partition.header.key;
  partition_key_ = key;
  skipped_row_count_ = 0;
  const auto partition_values =
      get_value_or_throw(decode_partition_key(plan_.table->schema, key.bytes), CqlErrorCode::server);
  Partition live_header{key, partition.header.deletion, partition.header.static_cells};
  remove_dropped_cells(live_header, plan_.table->schema.dropped_column_ids);
  remove_dead_data(live_header, context_.now);
  const RowView static_row{live_header, nullptr, partition_values};
  EvaluationContext context = context_;
  context.row = &static_row;
  if (!filter_.matches_partition(context)) {
    skipped_row_count_ = partition.row_count;
    return ReadPosition{key.token, key.bytes};
  }
  if (std::optional<ReadPosition> position = add_rows(partition, static_row); position || is_suspended()) {
    return position;
  }
  // DISTINCT needs no row if there is a static cell, since both give the same result.
  if ((!is_continued || (plan_.reads_first_rows_only && !plan_.grouping)) && !partition_.has_live_rows &&
      plan_.returns_static_only_rows && !live_header.static_cells.empty()) {
    add_matching_row(context);
    return ReadPosition{key.token, key.bytes};
  }
  return std::nullopt;
}

std::optional<ReadPosition> PageBuilder::add_rows(const PackedPartition& packed, const RowView& static_row) {
  const Partition& partition = static_row.partition;
  const std::span<const Bytes> partition_values = static_row.partition_values;
  bool is_resumed = is_suspended();
  PackedRowReader reader =
      std::exchange(suspended_reader_, std::nullopt).value_or(PackedRowReader(packed, plan_.is_reversed));
  const auto try_suspend = [&] {
    if (!std::exchange(is_resumed, false) && should_yield_ && should_yield_()) {
      suspended_reader_ = reader;
    }
    return is_suspended();
  };
  if (packed.row_count == 0 && try_suspend()) {
    return std::nullopt;
  }
  const auto skip_rest = [&] {
    skipped_row_count_ = reader.get_remaining_count();
    return ReadPosition{partition.key.token, partition.key.bytes};
  };
  EvaluationContext context = context_;
  Row row;
  while (reader.get_remaining_count() > 0 && !try_suspend()) {
    const WorkBudget row_budget;
    get_value_or_throw(reader.read_row(row), CqlErrorCode::server);
    remove_dropped_cells(row.cells, plan_.table->schema.dropped_column_ids);
    remove_dead_data(row, packed.header, context.now);
    if (row.is_empty()) {
      continue;
    }
    partition_.has_live_rows = true;
    const auto clustering_values =
        get_value_or_throw(decode_clustering_values(plan_.table->schema, row), CqlErrorCode::server);
    const RowView view{partition, &row, partition_values, clustering_values};
    context.row = &view;
    if (!filter_.matches_row(context)) {
      continue;
    }
    if (plan_.grouping && group_ && !group_->includes_row(context)) {
      finish_group();
      if (partition_.result_row_count >= partition_row_limit_) {
        return skip_rest();
      }
      if (must_pause()) {
        return get_position_before_row(partition.key, row.clustering_key, plan_.is_reversed);
      }
    }
    add_matching_row(context);
    if (plan_.reads_first_rows_only || partition_.result_row_count >= partition_row_limit_) {
      return skip_rest();
    }
    if (must_pause() && reader.get_remaining_count() > 0) {
      return get_position_after_row(partition.key, row.clustering_key, plan_.is_reversed);
    }
  }
  return std::nullopt;
}

void PageBuilder::add_matching_row(const EvaluationContext& context) {
  if (plan_.grouping && !group_) {
    group_.emplace(plan_);
  }
  if (group_) {
    group_->add_row(context);
  } else {
    add_result_row(context);
  }
}

void PageBuilder::add_result_row(const EvaluationContext& context) {
  rows_.add_row(context);
  ++partition_.result_row_count;
}

void PageBuilder::finish_group() {
  const WorkBudget group_budget;
  group_->visit_result(context_, [this](const EvaluationContext& context) { add_result_row(context); });
  group_.reset();
}

ReadPosition PageBuilder::finish_partition() {
  if (plan_.grouping && group_) {
    finish_group();
  }
  partition_ = {};
  PartitionKey key = *std::exchange(partition_key_, std::nullopt);
  return {key.token, std::move(key.bytes)};
}

Page PageBuilder::finish_page() {
  if (plan_.is_single_group()) {
    finish_group();
  }
  std::optional<Bytes> paging_state;
  if (cursor_.get_command_count() > 0 && !has_reached_limit()) {
    paging_state = encode_paging_state({plan_.table->schema.id, plan_.is_reversed, cursor_.get_position(),
                                        partition_, earlier_row_count_ + rows_.get_row_count()});
  }
  Page page = rows_.take_page(row_limit_);
  page.paging_state = std::move(paging_state);
  return page;
}

}  // namespace tabletdb::cql
