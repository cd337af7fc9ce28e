#include "model/read_command.h"

#include <algorithm>

#include "model/reconcile.h"

namespace tabletdb {

bool is_before(const std::optional<Bytes>& left, const std::optional<Bytes>& right, bool is_reversed) {
  return left && (!right || (is_reversed ? *left > *right : *left < *right));
}

ClusteringRange get_range_before(const Bytes& bound, bool is_reversed) {
  return is_reversed ? ClusteringRange{.start = bound} : ClusteringRange{.end = bound};
}

ReadPosition get_position_after_row(const PartitionKey& key, BytesView clustering_key, bool is_reversed) {
  return {key.token, key.bytes, is_reversed ? Bytes(clustering_key) : Bytes(clustering_key) + '\0'};
}

bool is_before(const ReadPosition& left, const ReadPosition& right, bool is_reversed) {
  if (left.token != right.token) {
    return left.token < right.token;
  }
  if (left.partition_key != right.partition_key) {
    return is_before(left.partition_key, right.partition_key, false);
  }
  return left.partition_key && is_before(left.clustering_bound, right.clustering_bound, is_reversed);
}

Token ReadCommand::get_start_token() const {
  if (!resume_after) {
    return first_token;
  }
  const bool is_token_read = !resume_after->partition_key && resume_after->token != max_token;
  return std::max(first_token, resume_after->token + (is_token_read ? 1 : 0));
}

void truncate_result(ReadResult& result, const ReadPosition& position, bool is_reversed) {
  std::vector<Partition>& partitions = result.partitions;
  while (!partitions.empty() && partitions.back().key.token >= position.token) {
    Partition& last = partitions.back();
    const bool has_same_token = last.key.token == position.token;
    if (has_same_token && (!position.partition_key || last.key.bytes < *position.partition_key)) {
      break;
    }
    if (has_same_token && last.key.bytes == *position.partition_key) {
      if (const std::optional<Bytes>& bound = position.clustering_bound) {
        clip_partition(last, get_range_before(*bound, is_reversed));
      }
      if (!last.is_empty()) {
        break;
      }
    }
    partitions.pop_back();
  }
  result.stopped_at = position;
}

}  // namespace tabletdb
