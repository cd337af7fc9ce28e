#include "storage/table/row_hash.h"

#include <array>
#include <cstring>

#include <xxhash.h>

namespace tabletdb::storage {
namespace {

// A row is hashed as a sequence of words. Each has a tag, which tells what it is and so what follows it.
enum class WordKind : std::uint8_t {
  clustering_key,
  deletion,
  marker,
  cell_time,
  expiry,
  path,
  value,
  continuation,
  partition_deletion,
  range_bound,
};

constexpr std::uint64_t word_multiplier = 0x9E3779B97F4A7C15;
constexpr std::uint64_t tag_multiplier = 0xD6E8FEB86659FD93;
constexpr std::uint64_t size_multiplier = 0xA0761D6478BD642F;

constexpr std::uint64_t make_word_tag(WordKind kind, std::uint64_t detail = 0) {
  return ((detail << 4) + std::to_underlying(kind) + 1) * tag_multiplier;
}

std::uint64_t make_cell_tag(WordKind kind, ColumnId column, CellKind cell_kind) {
  return make_word_tag(kind,
                       (std::uint64_t{std::to_underlying(column)} << 2) | std::to_underlying(cell_kind));
}

// Folds the two halves of a 128-bit product, so that each input bit reaches each output bit.
[[gnu::always_inline]] inline std::uint64_t add_word(std::uint64_t state, std::uint64_t tag,
                                                     std::uint64_t word) {
  const __uint128_t product = static_cast<__uint128_t>((state + tag) ^ word) * word_multiplier;
  return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64);
}

// Without another round, the changes of two rows' last words could cancel in a sum.
[[gnu::always_inline]] inline std::uint64_t finish_hash(std::uint64_t state) {
  return add_word(add_word(state, tag_multiplier, 0), size_multiplier, 0);
}

template <typename Word>
[[gnu::always_inline]] inline std::uint64_t load_word(const char* bytes) {
  static_assert(std::endian::native == std::endian::little);
  Word word;
  std::memcpy(&word, bytes, sizeof word);
  return word;
}

// Short values are read as two overlapping halves.
[[gnu::always_inline]] inline std::uint64_t add_bytes(std::uint64_t state, std::uint64_t tag,
                                                      const char* bytes, std::size_t size) {
  tag += size * size_multiplier;
  if (size > 16) {
    return add_word(state, tag, XXH3_64bits(bytes, size));
  }
  if (size > 8) {
    return add_word(add_word(state, tag, load_word<std::uint64_t>(bytes)),
                    make_word_tag(WordKind::continuation), load_word<std::uint64_t>(bytes + size - 8));
  }
  if (size == 8) {
    return add_word(state, tag, load_word<std::uint64_t>(bytes));
  }
  if (size >= 4) {
    return add_word(state, tag,
                    load_word<std::uint32_t>(bytes) | (load_word<std::uint32_t>(bytes + size - 4) << 32));
  }
  if (size >= 2) {
    return add_word(state, tag,
                    load_word<std::uint16_t>(bytes) | (load_word<std::uint16_t>(bytes + size - 2) << 16));
  }
  return add_word(state, tag, size == 1 ? load_word<std::uint8_t>(bytes) : 0);
}

std::uint64_t add_bytes(std::uint64_t state, std::uint64_t tag, BytesView bytes) {
  return add_bytes(state, tag, bytes.data(), bytes.size());
}

[[gnu::always_inline]] inline std::uint64_t add_time(std::uint64_t state, WordKind kind,
                                                     std::uint64_t timestamp, std::uint64_t ttl,
                                                     std::uint64_t expiry_offset) {
  return add_word(add_word(state, make_word_tag(kind), timestamp), make_word_tag(WordKind::expiry, ttl),
                  expiry_offset);
}

std::uint64_t add_time(std::uint64_t state, WordKind kind, const Liveness& liveness) {
  return add_time(state, kind, liveness.timestamp, liveness.ttl_seconds, compute_expiry_offset(liveness));
}

std::uint64_t add_tombstone(std::uint64_t state, WordKind kind, const Tombstone& tombstone) {
  return add_time(state, kind, {tombstone.timestamp, 0, tombstone.deletion_time});
}

// As in a block, a cell has no time if that equals the previous one.
std::uint64_t add_cells(std::uint64_t state, const std::vector<Cell>& cells, const Liveness* previous) {
  for (const Cell& cell : cells) {
    if (previous == nullptr || *previous != cell.liveness) {
      state = add_time(state, WordKind::cell_time, cell.liveness);
      previous = &cell.liveness;
    }
    if (!cell.path.empty()) {
      state = add_bytes(state, make_word_tag(WordKind::path), cell.path);
    }
    state = add_bytes(state, make_cell_tag(WordKind::value, cell.column, cell.kind), cell.value);
  }
  return state;
}

// The states of several rows of one shape. They advance a field at a time, so their multiplications overlap.
class RowBatchHasher {
 public:
  static constexpr std::size_t max_row_count = 128;

  RowBatchHasher(const RowRun& run, std::span<std::uint64_t> states)
      : run_(run), states_(states), time_index_(run.get_time_index(run.first)) {}

  std::uint64_t compute_sum(std::uint64_t seed) {
    std::ranges::fill(states_, seed);
    add_values(make_word_tag(WordKind::clustering_key), run_.rows.clustering_keys, run_.first, 1);
    if ((run_.shape.flags & shape_flags::has_deletion) != 0) {
      add_times(WordKind::deletion);
    }
    if ((run_.shape.flags & shape_flags::has_marker) != 0) {
      add_times(WordKind::marker);
    }
    auto cells = std::span(run_.rows.cell_shapes).subspan(run_.shape.first_cell);
    for (std::size_t index = 0; index < run_.shape.column_count; ++index) {
      const ColumnShape& shape = run_.rows.column_shapes[run_.shape.first_column + index];
      add_column(run_.get_column(index), cells.first(shape.cell_count), run_.get_offsets(index, run_.first),
                 shape.counts);
      cells = cells.subspan(shape.cell_count);
    }
    std::uint64_t sum = 0;
    for (const std::uint64_t state : states_) {
      sum += finish_hash(state);
    }
    return sum;
  }

 private:
  void add_column(const CellColumn& column, std::span<const CellShape> cells, CellOffsets offsets,
                  CellOffsets strides) {
    for (const CellShape& cell : cells) {
      if (cell.has_flag(shape_flags::has_liveness)) {
        add_times(WordKind::cell_time);
      }
      if (cell.has_flag(shape_flags::has_path)) {
        add_values(make_word_tag(WordKind::path), column.paths, offsets.path++, strides.path);
      }
      const std::uint64_t tag = make_cell_tag(WordKind::value, cell.column, cell.get_kind());
      if (cell.has_flag(shape_flags::has_value)) {
        add_values(tag, column.values, offsets.value++, strides.value);
      } else {
        add_uniform_values<0>(tag, nullptr, 0);
      }
    }
  }

  void add_times(WordKind kind) {
    // A column of one element has it for all entries.
    const auto get_elements = [&](const IntegerColumn& column) {
      return column.size() == 1 ? std::pair(column.data(), 0UZ)
                                : std::pair(column.data() + time_index_, run_.shape.time_count);
    };
    const auto [timestamps, timestamp_stride] = get_elements(run_.rows.timestamps);
    const auto [ttls, ttl_stride] = get_elements(run_.rows.ttls);
    const auto [offsets, offset_stride] = get_elements(run_.rows.expiry_offsets);
    for (std::size_t row = 0; std::uint64_t& state : states_) {
      state = add_time(state, kind, timestamps[row * timestamp_stride], ttls[row * ttl_stride],
                       offsets[row * offset_stride]);
      ++row;
    }
    ++time_index_;
  }

  template <std::size_t Size>
  void add_uniform_values(std::uint64_t tag, const char* bytes, std::size_t stride) {
    for (std::size_t row = 0; std::uint64_t& state : states_) {
      state = add_bytes(state, tag, bytes + (row++ * stride * Size), Size);
    }
  }

  // Row i has the value at index `first + i * stride`.
  void add_values(std::uint64_t tag, const BytesColumn& column, std::size_t first, std::size_t stride) {
    const std::size_t size = column.get_uniform_size().value_or(0);
    const char* const bytes = column[first].data();
    if (size == 8) {
      add_uniform_values<8>(tag, bytes, stride);
    } else if (size == 4) {
      add_uniform_values<4>(tag, bytes, stride);
    } else if (size > 0) {
      for (std::size_t row = 0; std::uint64_t& state : states_) {
        state = add_bytes(state, tag, bytes + (row++ * stride * size), size);
      }
    } else {
      for (std::size_t row = 0; std::uint64_t& state : states_) {
        const BytesView value = column[first + (row++ * stride)];
        state = add_bytes(state, tag, value.data(), value.size());
      }
    }
  }

  const RowRun& run_;
  std::span<std::uint64_t> states_;
  std::size_t time_index_;  // Of the next entry of the first row.
};

}  // namespace

std::uint64_t hash_partition_key(const PartitionKey& key) {
  return XXH3_64bits_withSeed(key.bytes.data(), key.bytes.size(), key.token);
}

std::uint64_t hash_row(std::uint64_t seed, const Row& row) {
  std::uint64_t state = add_bytes(seed, make_word_tag(WordKind::clustering_key), row.clustering_key);
  if (row.deletion.is_present()) {
    state = add_tombstone(state, WordKind::deletion, row.deletion);
  }
  if (row.marker.is_present()) {
    state = add_time(state, WordKind::marker, row.marker);
  }
  return finish_hash(add_cells(state, row.cells, row.marker.is_present() ? &row.marker : nullptr));
}

std::uint64_t hash_rows(std::uint64_t seed, const RowRun& run) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): a short run sets only the states that it uses.
  std::array<std::uint64_t, RowBatchHasher::max_row_count> states;
  std::uint64_t sum = 0;
  for (std::size_t first = run.first; first < run.last; first += states.size()) {
    const RowRun batch = run.get_part(first, std::min(run.last, first + states.size()));
    sum += RowBatchHasher(batch, std::span(states).first(batch.get_row_count())).compute_sum(seed);
  }
  return sum;
}

std::uint64_t hash_static_data(std::uint64_t seed, const Partition& partition) {
  if (!partition.deletion.is_present() && partition.static_cells.empty()) {
    return 0;
  }
  const std::uint64_t state = add_tombstone(seed, WordKind::partition_deletion, partition.deletion);
  return finish_hash(add_cells(state, partition.static_cells, nullptr));
}

std::uint64_t hash_range_tombstones(std::uint64_t seed, const Partition& partition) {
  std::uint64_t sum = 0;
  for (const RangeTombstone& tombstone : partition.range_tombstones) {
    const std::uint64_t state = add_tombstone(seed, WordKind::range_bound, tombstone.deletion);
    const std::uint64_t tag = make_word_tag(WordKind::range_bound);
    sum += finish_hash(add_bytes(state, tag, tombstone.range.end)) -
           finish_hash(add_bytes(state, tag, tombstone.range.start));
  }
  return sum;
}

std::uint64_t hash_header(const Partition& partition) {
  if (!partition.deletion.is_present() && partition.static_cells.empty() &&
      partition.range_tombstones.empty()) {
    return 0;
  }
  const std::uint64_t seed = hash_partition_key(partition.key);
  return hash_static_data(seed, partition) + hash_range_tombstones(seed, partition);
}

std::uint64_t hash_block(const DataBlock& block, std::span<const Partition> headers, TokenInterval tokens) {
  const auto is_selected = [&](Token token) { return tokens.first <= token && token <= tokens.last; };
  std::uint64_t sum = 0;
  for (const Partition& header : headers) {
    sum += is_selected(header.key.token) ? hash_header(header) : 0;
  }
  for (std::size_t piece = 0; piece < block.get_piece_count(); ++piece) {
    if (!is_selected(block.get_token(piece))) {
      continue;
    }
    const std::uint64_t seed = hash_partition_key(block.copy_key(piece));
    const auto [first, last] = block.get_piece_rows(piece);
    block.get_rows().visit_runs(first, last, [&](const RowRun& run) { sum += hash_rows(seed, run); });
  }
  return sum;
}

}  // namespace tabletdb::storage
