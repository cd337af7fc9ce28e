#include "model/range_tombstones.h"

#include <algorithm>

namespace tabletdb {
namespace {

using Tombstones = std::span<const RangeTombstone>;

Tombstones skip_ranges_before(Tombstones tombstones, BytesView key) {
  return {std::ranges::partition_point(
              tombstones, [&](const RangeTombstone& tombstone) { return tombstone.range.end <= key; }),
          tombstones.end()};
}

void append_range(std::vector<RangeTombstone>& output, BytesView start, BytesView end, Tombstone deletion) {
  if (!deletion.is_present()) {
    return;
  }
  if (!output.empty() && output.back().deletion == deletion && output.back().range.end == start) {
    output.back().range.end = end;
  } else {
    output.push_back({{Bytes(start), Bytes(end)}, deletion});
  }
}

// Returns the tombstone at `position`, and lowers `next` to the key at which that changes.
Tombstone get_deletion_at(Tombstones tombstones, BytesView position, std::optional<BytesView>& next) {
  if (tombstones.empty()) {
    return {};
  }
  const RangeTombstone& first = tombstones.front();
  const bool is_open = first.range.start <= position;
  const BytesView boundary = is_open ? first.range.end : first.range.start;
  next = std::min(next.value_or(boundary), boundary);
  return is_open ? first.deletion : Tombstone{};
}

// Appends select(left tombstone, right tombstone) for each interval between two boundaries of the inputs.
template <typename Select>
void combine_ranges(std::vector<RangeTombstone>& output, Tombstones left, Tombstones right, Select select) {
  for (BytesView position; !left.empty() || !right.empty();) {
    std::optional<BytesView> next;
    const Tombstone left_deletion = get_deletion_at(left, position, next);
    const Tombstone right_deletion = get_deletion_at(right, position, next);
    append_range(output, position, *next, select(left_deletion, right_deletion));
    position = *next;
    for (Tombstones* input : {&left, &right}) {
      if (!input->empty() && input->front().range.end <= position) {
        *input = input->subspan(1);
      }
    }
  }
}

std::vector<RangeTombstone> merge_recursively(Tombstones tombstones) {
  if (tombstones.size() <= 1) {
    return {tombstones.begin(), tombstones.end()};
  }
  std::vector<RangeTombstone> merged = merge_recursively(tombstones.first(tombstones.size() / 2));
  merge_range_tombstones(merged, merge_recursively(tombstones.subspan(tombstones.size() / 2)));
  return merged;
}

}  // namespace

void normalize_range_tombstones(std::vector<RangeTombstone>& tombstones) {
  std::erase_if(tombstones, [](const RangeTombstone& tombstone) {
    return tombstone.range.is_empty() || !tombstone.deletion.is_present();
  });
  if (tombstones.size() > 1) {
    tombstones = merge_recursively(tombstones);
  }
}

void merge_range_tombstones(std::vector<RangeTombstone>& target, Tombstones source) {
  if (source.empty()) {
    return;
  }
  const auto overlap = target.end() - std::ssize(skip_ranges_before(target, source.front().range.start));
  const std::vector<RangeTombstone> suffix(std::make_move_iterator(overlap),
                                           std::make_move_iterator(target.end()));
  target.erase(overlap, target.end());
  combine_ranges(target, suffix, source,
                 [](Tombstone left, Tombstone right) { return std::max(left, right); });
}

std::vector<RangeTombstone> clip_range_tombstones(Tombstones tombstones, const ClusteringRange& range) {
  std::vector<RangeTombstone> parts;
  for (const RangeTombstone& tombstone : skip_ranges_before(tombstones, range.start)) {
    ClusteringRange part = tombstone.range.intersect(range);
    if (part.is_empty()) {
      break;
    }
    parts.push_back({std::move(part), tombstone.deletion});
  }
  return parts;
}

std::vector<RangeTombstone> subtract_range_tombstones(Tombstones tombstones, Tombstones other) {
  std::vector<RangeTombstone> parts;
  combine_ranges(parts, tombstones, other,
                 [](Tombstone left, Tombstone right) { return left > right ? left : Tombstone{}; });
  return parts;
}

Tombstone find_range_deletion(Tombstones tombstones, BytesView key) {
  const Tombstones rest = skip_ranges_before(tombstones, key);
  return !rest.empty() && rest.front().range.start <= key ? rest.front().deletion : Tombstone{};
}

}  // namespace tabletdb
