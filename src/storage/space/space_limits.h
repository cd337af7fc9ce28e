// The limits of the space policy, in basis points of the capacity. Internal to storage.
#pragma once

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>

#include "storage/space/disk_budget.h"

namespace tabletdb::storage {

struct PriorityLimit {
  std::string_view name;
  std::uint64_t basis_points;
};

// Indexed by SpacePriority. journal/disk-space-allocator.md explains these values.
inline constexpr std::array<PriorityLimit, 5> priority_limits = {{
    {"incoming moves", 9300},
    {"client writes", 9600},
    {"rebuilds and restores", 9625},
    {"deletions", 9650},
    {"flushes and metadata", 9795},
}};
inline constexpr std::uint64_t critical_basis_points = 9500;
inline constexpr std::uint64_t negligible_pinned_basis_points = 50;
// These apply to the used bytes.
inline constexpr std::uint64_t borrowing_basis_points = 9400;
inline constexpr std::array<std::uint64_t, 2> revocation_basis_points = {9500, 9600};  // By RevocableHolder.
inline constexpr std::uint64_t total_basis_points = 9790;
inline constexpr std::uint64_t reserve_basis_points =
    total_basis_points - priority_limits[std::to_underlying(SpacePriority::reclaim)].basis_points;

[[nodiscard]] constexpr std::uint64_t scale_bytes(std::uint64_t bytes, std::uint64_t basis_points) {
  return bytes / 1000 * basis_points / 10;
}

[[nodiscard]] constexpr std::uint64_t subtract_saturating(std::uint64_t minuend, std::uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

}  // namespace tabletdb::storage
