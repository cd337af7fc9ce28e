// The contents of several files whose blocks overlap in some places and not in others, with inserted rows and
// with every other kind of data.
#pragma once

#include <map>

#include "tests/model/random_partition.h"

namespace tabletdb::storage {

struct RandomFileOptions {
  std::size_t partition_count = 1;
  std::size_t row_count = 4000;                // Of all partitions.
  std::size_t irregular_period = 1000;         // On average, one row in this many is not an insert.
  std::size_t interleaving_period = SIZE_MAX;  // And one in this many is in another file than its neighbours.
  // Expiry and deletion times are 500 or 1,500 s before or after this.
  WallSeconds now = make_time(10'000);
  std::optional<std::size_t>
      overwrite_period;  // One row in this many is written again, mostly to other files.
};

using FileContents = std::map<PartitionKey, Partition>;

class RandomFiles {
 public:
  static constexpr std::size_t file_count = 3;
  // The timestamps of each file mostly lie in their own interval of this size.
  static constexpr Timestamp timestamp_interval = 1'000'000;
  static constexpr ColumnId rare_column{3};

  RandomFiles(std::uint64_t seed, const RandomFileOptions& options) : generator_(seed), options_(options) {
    generator_.max_value_bytes = 30;
    generator_.timestamp_count = file_count * timestamp_interval;
  }

  std::vector<FileContents> draw_files() {
    std::vector<FileContents> files(file_count);
    const std::size_t rows_per_partition = options_.row_count / options_.partition_count;
    generator_.key_count = rows_per_partition + 1;
    for (const PartitionKey& key : draw_keys()) {
      for (std::size_t row = 0; row < rows_per_partition; ++row) {
        if (generator_.draw_chance(500)) {
          begin_segment();
        }
        const std::size_t file_index = generator_.draw_chance(options_.interleaving_period)
                                           ? generator_.draw_below(file_count)
                                           : file_index_;
        merge_partition(files[file_index].try_emplace(key, key).first->second, draw_write(key, row));
        while (options_.overwrite_period && generator_.draw_chance(*options_.overwrite_period)) {
          FileContents& file = files[generator_.draw_below(file_count)];
          merge_partition(file.try_emplace(key, key).first->second, draw_write(key, row));
        }
      }
    }
    std::erase_if(files, [](const FileContents& file) { return file.empty(); });
    return files;
  }

 private:
  // Every two share a token.
  std::vector<PartitionKey> draw_keys() {
    std::vector<PartitionKey> keys;
    for (std::size_t index = 0; index < options_.partition_count; ++index) {
      keys.push_back({compute_token(make_big_endian(index / 2)), make_big_endian(index)});
    }
    std::ranges::sort(keys);
    return keys;
  }

  void begin_segment() {
    file_index_ = generator_.draw_below(file_count);
    expiry_index_ = generator_.draw_element<std::int64_t>({0, 0, 0, 1, 2, 3, 4, 4});
  }

  [[nodiscard]] WallSeconds get_time(std::int64_t index) const {
    return options_.now + std::chrono::seconds((index * 1000) - 2500);
  }

  Partition draw_write(const PartitionKey& key, std::size_t row_index) {
    const Bytes clustering_key = PartitionGenerator::make_clustering_key(row_index);
    Liveness marker{static_cast<Timestamp>((file_index_ * timestamp_interval) + generator_.draw_below(1000))};
    if (expiry_index_ > 0) {
      marker = {marker.timestamp, 7, get_time(expiry_index_) + (generator_.draw_below(10) * 1s)};
    }
    Partition write{.key = key, .rows = {{clustering_key, marker}}};
    write.rows[0].cells = {
        {ColumnId{1}, CellKind::value, marker, {}, make_big_endian(generator_.draw_below(1000))},
        {ColumnId{9}, CellKind::value, marker, {}, generator_.draw_bytes(1 + generator_.draw_below(200))}};
    if (generator_.draw_chance(options_.irregular_period)) {
      merge_partition(write, draw_irregular_write(key, clustering_key));
    }
    return write;
  }

  Partition draw_irregular_write(const PartitionKey& key, const Bytes& clustering_key) {
    Partition write = generator_.draw_raw_partition(key);
    const auto shift_time = [&](WallSeconds& time) {
      time = time == WallSeconds() ? time : get_time(time.time_since_epoch().count());
    };
    const auto shift_cells = [&](std::vector<Cell>& cells) {
      std::ranges::for_each(cells, [&](Cell& cell) { shift_time(cell.liveness.expiry_time); });
    };
    if (write.deletion.is_present()) {
      write.deletion.timestamp %= 300;  // Else little survives.
    }
    shift_time(write.deletion.deletion_time);
    shift_cells(write.static_cells);
    for (RangeTombstone& tombstone : write.range_tombstones) {
      shift_time(tombstone.deletion.deletion_time);
    }
    for (Row& row : write.rows) {
      row.clustering_key = generator_.draw_chance(10) ? row.clustering_key : clustering_key;
      shift_time(row.marker.expiry_time);
      shift_time(row.deletion.deletion_time);
      shift_cells(row.cells);
    }
    if (!generator_.draw_chance(4)) {
      write = {.key = key, .rows = std::move(write.rows)};
    }
    normalize_partition(write);
    return write;
  }

  PartitionGenerator generator_;
  RandomFileOptions options_;
  std::size_t file_index_ = 0;
  std::int64_t expiry_index_ = 0;  // 0 for no TTL.
};

// Goes through partition sizes, and shares of irregular and of interleaved rows.
inline RandomFileOptions choose_random_file_options(std::uint64_t seed) {
  constexpr std::array partition_counts{1UZ, 4UZ, 20UZ, 200UZ, 4000UZ};
  constexpr std::array irregular_periods{3UZ, 100UZ, 1000UZ, 1'000'000UZ};
  constexpr std::array interleaving_periods{20UZ, 500UZ, 1'000'000UZ};
  return {.partition_count = partition_counts.at(seed % partition_counts.size()),
          .irregular_period = irregular_periods.at(seed % irregular_periods.size()),
          .interleaving_period = interleaving_periods.at(seed / 2 % interleaving_periods.size())};
}

}  // namespace tabletdb::storage
