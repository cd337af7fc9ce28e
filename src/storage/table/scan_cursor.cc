#include "storage/table/scan_cursor.h"

#include <algorithm>
#include <ranges>

namespace tabletdb::storage {
namespace {

constexpr std::size_t max_chunk_row_count = 128;

}  // namespace

ScanCursor::ScanCursor(ReadCommand command)
    : command_(std::move(command)),
      key_{command_.first_token, command_.partition_key.value_or(Bytes())},
      chunk_row_limit_(std::clamp<std::size_t>(command_.row_limit, 1, max_chunk_row_count)) {
  if (const std::optional<ReadPosition>& position = command_.resume_after) {
    PartitionKey resume_key{command_.get_start_token()};
    if (position->partition_key) {
      resume_key = {position->token, *position->partition_key};
      resume_key.bytes.append(position->clustering_bound ? 0 : 1, '\0');
    }
    const bool is_after_last_token = !position->partition_key && position->token == max_token;
    if (is_after_last_token || (command_.partition_key && key_ < resume_key)) {
      finish();
    }
    key_ = std::max(key_, resume_key);
  }
  if (key_.token > command_.last_token) {
    finish();
  }
}

void ScanCursor::begin_partition(Token token, BytesView key) {
  if (token > command_.last_token || (command_.partition_key && (token != key_.token || key != key_.bytes))) {
    return finish();
  }
  state_ = State::in_partition;
  key_.token = token;
  key_.bytes = key;
  const std::optional<ReadPosition>& position = command_.resume_after;
  if (position && position->token == token && position->partition_key == key_.bytes) {
    select_range(get_range_before(*position->clustering_bound, !command_.is_reversed).intersect({}));
  } else {
    select_range({});
  }
}

void ScanCursor::select_range(const ClusteringRange& remaining) {
  const std::vector<ClusteringRange>& ranges = command_.clustering_ranges;
  auto first = std::ranges::upper_bound(ranges, remaining.start, {}, &ClusteringRange::end);
  auto last = std::ranges::lower_bound(first, ranges.end(), remaining.end, {}, &ClusteringRange::start);
  while (first != last) {
    range_ = remaining.intersect(command_.is_reversed ? *--last : *first++);
    if (!range_.is_empty()) {
      return;
    }
  }
  range_ = {Bytes(), Bytes()};
}

PartitionChunk ScanCursor::finish_chunk(Partition partition, const ClusteringRange& covered) {
  chunk_row_limit_ = std::min(chunk_row_limit_ * 2, max_chunk_row_count);
  const bool is_reversed = command_.is_reversed;
  if (!range_.is_empty()) {
    select_range(get_range_before(is_reversed ? covered.start : covered.end, !is_reversed));
  }
  if (!range_.is_empty()) {
    return {std::move(partition), is_reversed ? range_.end : range_.start};
  }
  state_ = command_.partition_key ? State::finished : State::between_partitions;
  key_.bytes.push_back('\0');
  return {std::move(partition), std::nullopt};
}

PartitionChunk ScanCursor::finish_chunk(RowSlice slice, const ClusteringRange& covered) {
  PartitionChunk chunk = finish_chunk(Partition{key_}, covered);
  if (slice.first < slice.last) {
    chunk.row_slices.push_back(std::move(slice));
  }
  return chunk;
}

bool ScanCursor::selects_all_until(Token token) const {
  return token <= command_.last_token && !command_.partition_key && command_.min_timestamp == no_timestamp &&
         command_.clustering_ranges.size() == 1 && command_.clustering_ranges[0] == ClusteringRange{};
}

void ScanCursor::skip_to(Token token, BytesView key, const Bytes& bound) {
  begin_partition(token, key);
  std::ignore = finish_chunk(Partition{}, {.end = bound});
}

}  // namespace tabletdb::storage
