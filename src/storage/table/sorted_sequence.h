// An insert-only sorted sequence in two levels: an array of leaves, each a short array. It has the locality
// of a B-tree, and costs one allocation while it is small. The caller supplies the order. Single shard.
#pragma once

#include <algorithm>
#include <compare>
#include <span>
#include <vector>

#include <boost/container/small_vector.hpp>

namespace tabletdb::storage {

template <typename T>
class SortedSequence {
 public:
  // Invalid after an insertion. The end is the index after the last element of the last leaf.
  struct Position {
    std::size_t leaf = 0;
    std::size_t index = 0;

    friend auto operator<=>(const Position&, const Position&) = default;
  };

  // Returns the first position whose element does not satisfy `is_before`. Constant time at both ends.
  template <typename Predicate>
  [[nodiscard]] Position find_partition_point(Predicate is_before) const {
    if (leaves_.back().empty() || is_before(leaves_.back().back())) {
      return get_end();
    }
    if (!is_before(leaves_.front().front())) {
      return {};
    }
    const auto leaf = std::partition_point(leaves_.begin(), leaves_.end() - 1, [&](const Leaf& candidate) {
      return is_before(candidate.back());
    });
    return {static_cast<std::size_t>(leaf - leaves_.begin()),
            static_cast<std::size_t>(std::ranges::partition_point(*leaf, is_before) - leaf->begin())};
  }

  [[nodiscard]] Position get_end() const { return {leaves_.size() - 1, leaves_.back().size()}; }
  // REQUIRES: `position` is not the end.
  [[nodiscard]] Position get_next(Position position) const {
    const bool is_leaf_end =
        position.index + 1 == leaves_[position.leaf].size() && position.leaf + 1 < leaves_.size();
    return is_leaf_end ? Position{position.leaf + 1, 0} : Position{position.leaf, position.index + 1};
  }
  // REQUIRES: `position` is not the first.
  [[nodiscard]] Position get_previous(Position position) const {
    return position.index > 0 ? Position{position.leaf, position.index - 1}
                              : Position{position.leaf - 1, leaves_[position.leaf - 1].size() - 1};
  }

  // The elements from `position` on that are contiguous in memory.
  [[nodiscard]] std::span<const T> get_rest_of_leaf(Position position) const {
    return std::span(leaves_[position.leaf]).subspan(position.index);
  }

  // Loads the memory that an insertion at the end writes into the CPU cache.
  void prefetch_end() const { __builtin_prefetch(leaves_.back().data() + leaves_.back().size(), 1); }

  T& operator[](Position position) { return leaves_[position.leaf][position.index]; }
  const T& operator[](Position position) const { return leaves_[position.leaf][position.index]; }

  T& insert(Position position, T element) {
    if (leaves_[position.leaf].size() == leaf_capacity) {
      position = split_leaf(position);
    }
    Leaf& leaf = leaves_[position.leaf];
    return *leaf.insert(leaf.begin() + position.index, std::move(element));
  }

 private:
  using Leaf = std::vector<T>;
  static constexpr std::size_t leaf_capacity = 256;

  // At either end of the sequence the full leaf stays full, so that appends leave no unused capacity.
  Position split_leaf(Position position) {
    if (position == Position{} || position == get_end()) {
      const std::size_t leaf = position.index == 0 ? 0 : leaves_.size();
      leaves_.emplace(leaves_.begin() + leaf)->reserve(leaf_capacity);
      return {leaf, 0};
    }
    constexpr std::size_t half = leaf_capacity / 2;
    Leaf& lower = leaves_[position.leaf];
    Leaf upper(std::make_move_iterator(lower.begin() + half), std::make_move_iterator(lower.end()));
    lower.resize(half);
    leaves_.insert(leaves_.begin() + position.leaf + 1, std::move(upper));
    return position.index < half ? position : Position{position.leaf + 1, position.index - half};
  }

  // Only the single leaf of an empty sequence is empty.
  boost::container::small_vector<Leaf, 1> leaves_ = boost::container::small_vector<Leaf, 1>(1);
};

}  // namespace tabletdb::storage
