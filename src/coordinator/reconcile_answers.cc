#include "coordinator/reconcile_answers.h"

#include <algorithm>
#include <span>

#include "model/reconcile.h"

namespace tabletdb::coordinator {

namespace {

void truncate_to_shortest(std::vector<ReadResult>& answers, bool is_reversed) {
  std::optional<ReadPosition> end;
  for (const ReadResult& answer : answers) {
    if (answer.stopped_at && (!end || is_before(*answer.stopped_at, *end, is_reversed))) {
      end = answer.stopped_at;
    }
  }
  for (ReadResult& answer : answers) {
    if (answer.stopped_at != end) {
      truncate_result(answer, *end, is_reversed);
    }
  }
}

const PartitionKey* find_lowest_key(const std::vector<std::span<Partition>>& remainders) {
  const PartitionKey* lowest = nullptr;
  for (const auto remainder : remainders) {
    if (!remainder.empty() && (lowest == nullptr || remainder.front().key < *lowest)) {
      lowest = &remainder.front().key;
    }
  }
  return lowest;
}

// `versions` has one element for each answer, which is empty if the answer lacks the partition.
void reconcile_partition(std::vector<Partition>& versions, WallSeconds now, ReconciledAnswers& output) {
  if (std::ranges::adjacent_find(versions, std::not_equal_to{}) == versions.end()) {
    output.merged.partitions.push_back(std::move(versions.front()));
    return;
  }
  Partition merged{.key = versions.front().key};
  for (const Partition& version : versions) {
    merge_partition(merged, version);
  }
  for (std::size_t index = 0; index < versions.size(); ++index) {
    if (Partition difference = compute_difference(merged, versions[index], now); !difference.is_empty()) {
      output.differences[index].push_back(std::move(difference));
    }
  }
  output.merged.partitions.push_back(std::move(merged));
}

}  // namespace

ReconciledAnswers reconcile_answers(std::vector<ReadResult> answers, bool is_reversed, WallSeconds now) {
  truncate_to_shortest(answers, is_reversed);
  ReconciledAnswers output{.merged = {.stopped_at = answers.front().stopped_at}};
  output.differences.resize(answers.size());
  std::vector<std::span<Partition>> remainders;
  remainders.reserve(answers.size());
  for (ReadResult& answer : answers) {
    remainders.emplace_back(answer.partitions);
  }
  std::vector<Partition> versions;
  while (const PartitionKey* lowest_key = find_lowest_key(remainders)) {
    const PartitionKey key = *lowest_key;
    versions.clear();
    for (auto& remainder : remainders) {
      if (!remainder.empty() && remainder.front().key == key) {
        versions.push_back(std::move(remainder.front()));
        remainder = remainder.subspan(1);
      } else {
        versions.push_back({.key = key});
      }
    }
    reconcile_partition(versions, now, output);
  }
  return output;
}

}  // namespace tabletdb::coordinator
