#include "scan/row_digest.h"

#include <xxhash.h>

namespace tabletdb::scan {

DigestHasher::DigestHasher(std::uint64_t seed) { std::ranges::generate(seeds_, Random(seed)); }

std::uint64_t DigestHasher::hash_long_bytes(BytesView bytes) const {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seeds_[0]);
}

bool RowDigest::is_purgeable(Tombstone deletion) const {
  const messages::ScanHorizons& horizons = plan_.request.horizons;
  return deletion.deletion_time < horizons.purge_horizon ||
         horizons.lifetime_horizon.covers_tombstone(deletion.timestamp, deletion.deletion_time);
}

void RowDigest::add_tombstone(Tombstone deletion) {
  if (deletion.timestamp > deleted_through_ && !is_purgeable(deletion)) {
    sum_.sum += hasher_.hash_element(key_hash_, ElementState::row_deleted,
                                     {deletion.timestamp, 0, deletion.deletion_time});
  }
}

std::optional<ElementState> RowDigest::classify_value(const Liveness& liveness, bool has_expired) {
  const WallSeconds end_time = liveness.get_end_time();
  if (end_time > plan_.request.now) {
    sum_.next_expiry_time = std::min(sum_.next_expiry_time, end_time);
    return has_expired ? ElementState::expired : ElementState::live;
  }
  if (liveness == marker_ || is_expiry_purgeable(plan_.request.horizons, liveness.timestamp, end_time)) {
    return std::nullopt;
  }
  return ElementState::expired;
}

void RowDigest::add_marker(const Liveness& marker) {
  if (marker.timestamp <= deleted_through_) {
    return;
  }
  if (const std::optional<ElementState> state = classify_value(marker, false)) {
    sum_.sum += hasher_.hash_element(key_hash_, *state, marker);
    is_live_ = has_live_marker_ = state == ElementState::live;
  }
  marker_ = marker;
}

bool RowDigest::add_cell(ColumnId column, CellKind kind, const Liveness& liveness, BytesView path,
                         BytesView value, bool is_needed) {
  if (liveness.timestamp <= deleted_through_) {
    return false;
  }
  std::optional<ElementState> state;
  if (kind == CellKind::value || kind == CellKind::expired) {
    state = classify_value(liveness, kind == CellKind::expired);
  } else if (!is_purgeable({liveness.timestamp, liveness.expiry_time})) {
    state = kind == CellKind::deleted ? ElementState::deleted : ElementState::collection_deleted;
  }
  const bool is_live = state == ElementState::live;
  if (state) {
    sum_.sum += hasher_.hash_cell(hasher_.hash_element(key_hash_, *state, liveness),
                                  hasher_.hash_column(column, path),
                                  is_live && is_needed ? hasher_.hash_value(value) : 0);
  }
  is_live_ |= is_live;
  return is_live;
}

void RowDigest::add_cells(std::span<const Cell> cells) {
  for (const Cell& cell : cells) {
    const bool is_needed = plan_.needs_column(cell.column);
    if (cell.column == original_key_column) {
      // It is the last cell, and lasts only as long as the rest of its row, so its timestamp can differ.
      sum_.sum += is_live_ ? hasher_.hash_cell(key_hash_, 0, hasher_.hash_value(cell.value)) : 0;
    } else if (is_needed || (!has_live_marker_ && !plan_.is_dropped(cell.column))) {
      add_cell(cell.column, cell.kind, cell.liveness, cell.path, cell.value, is_needed);
    }
  }
}

std::uint64_t hash_range_tombstone(const ScanPlan& plan, const DigestHasher& hasher, BytesView start,
                                   BytesView end, Tombstone deletion) {
  const auto hash_bound = [&](BytesView bound) {
    RowDigest digest(plan, hasher, ~hasher.hash_key(bound), no_timestamp);
    digest.add_tombstone(deletion);
    return digest.get_sum().sum;
  };
  return hash_bound(start) - hash_bound(end);
}

}  // namespace tabletdb::scan
