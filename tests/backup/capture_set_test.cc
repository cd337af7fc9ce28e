#include "backup/objects/capture_set.h"

#include <gtest/gtest.h>

#include "runtime/random.h"

namespace tabletdb::backup {
namespace {

constexpr std::uint8_t leaf_depth = 3;
constexpr std::uint8_t slot_count = 3;

TabletRange generate_range(Random& random) {
  const auto depth = static_cast<std::uint8_t>(random() % (leaf_depth + 1));
  return {depth, random() % (1U << depth)};
}

// The reference model: scans every capture for every smallest range.
bool is_covered_by_scan(const CaptureSet& captures, TabletRange range, std::uint8_t slot) {
  return std::ranges::all_of(std::views::iota(0U, 1U << leaf_depth), [&](std::uint64_t index) {
    const TabletRange leaf{leaf_depth, index};
    return !range.contains(leaf) ||
           std::ranges::any_of(captures.list_captures(), [&](const Capture& capture) {
             return capture.slot == slot && capture.range.contains(leaf);
           });
  });
}

void expect_invariants(const CaptureSet& captures) {
  for (const Capture& left : captures.list_captures()) {
    for (const Capture& right : captures.list_captures()) {
      if (&left != &right && left.range.overlaps(right.range)) {
        EXPECT_NE(left.slot, right.slot);
        EXPECT_EQ(left.basis, right.basis);
      }
    }
  }
}

TEST(CaptureSet, MatchesAScanAndKeepsOverlappingCapturesCompatible) {
  Random random(1);
  for (int history = 0; history < 500; ++history) {
    CaptureSet captures;
    for (int step = 0; step < 20; ++step) {
      const Capture added{
          .range = generate_range(random),
          .slot = static_cast<std::uint8_t>(random() % slot_count),
          .basis = {.purge_horizon = WallSeconds(std::chrono::seconds((step + (random() % 4)) / 8))}};
      const bool is_outdated = std::ranges::any_of(captures.list_captures(), [&](const Capture& capture) {
        return capture.range.overlaps(added.range) && capture.basis > added.basis;
      });
      captures.add_capture(added);
      ASSERT_TRUE(is_outdated || captures.is_covered(added.range, added.slot));
      expect_invariants(captures);
      const TabletRange range = generate_range(random);
      ASSERT_EQ(captures.is_covered(range, added.slot), is_covered_by_scan(captures, range, added.slot));
      ASSERT_EQ(captures.find_overlapping(range).size(),
                std::ranges::count_if(captures.list_captures(),
                                      [&](const Capture& capture) { return capture.range.overlaps(range); }));
    }
  }
}

TEST(RingTiling, NeedsEveryTokenExactlyOnce) {
  EXPECT_TRUE(is_ring_tiled({{0, 0}}));
  EXPECT_TRUE(is_ring_tiled({{2, 0}, {2, 1}, {1, 1}}));
  EXPECT_FALSE(is_ring_tiled({}));
  EXPECT_FALSE(is_ring_tiled({{2, 0}, {1, 1}}));
  EXPECT_FALSE(is_ring_tiled({{1, 0}, {2, 2}}));
  EXPECT_FALSE(is_ring_tiled({{1, 0}, {2, 1}, {1, 1}}));
  EXPECT_FALSE(is_ring_tiled({{0, 0}, {0, 0}}));
  EXPECT_FALSE(is_ring_tiled({{200, 0}}));
}

}  // namespace
}  // namespace tabletdb::backup
