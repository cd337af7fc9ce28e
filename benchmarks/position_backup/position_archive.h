// What a fleet has written to the table positions on each of many days, and which rows remain of it.
// Everything is a function of the options and the time of construction. Immutable and thread-safe.
#pragma once

#include "bench/write_history.h"
#include "model/schema.h"
#include "runtime/random.h"
#include "storage/table/partition_stream.h"

namespace tabletdb {

struct ArchiveOptions {
  bench::Workload workload;
  std::uint32_t day_count = 90;
  // On the next day, half of the partitions get a tenth of their rows, and one in a hundred gets a deletion.
  bool has_corrections = false;
  // If not 0, rows have a TTL with which those that were written on the first day have expired at this time.
  std::int64_t first_expiry_seconds = 0;
};

// What one partition has received on one day.
struct PartitionWrite {
  PartitionKey key;
  bench::RowKey first;
  bool is_correction = false;
};

class PositionArchive {
 public:
  explicit PositionArchive(const ArchiveOptions& options);

  [[nodiscard]] TableSchema create_schema(Random& random) const;
  // In key order.
  [[nodiscard]] std::vector<PartitionWrite> list_writes(std::uint32_t day_index) const;
  [[nodiscard]] storage::PartitionChunk generate_chunk(const PartitionWrite& write) const;
  // The rows that remain after the first expiry are acknowledged. The others are unsent, and so invalid.
  [[nodiscard]] bench::WriteHistory create_history(std::uint32_t max_vehicle_count) const;

 private:
  struct Correction {
    enum class Kind : std::uint8_t { none, late_rows, range_deletion, partition_deletion };

    Kind kind = Kind::none;
    std::uint32_t first_index = 0;
    std::uint32_t end_index = 0;

    [[nodiscard]] bool contains(std::uint32_t index) const {
      return first_index <= index && index < end_index;
    }
  };

  [[nodiscard]] Correction draw_correction(bench::RowKey first) const;
  [[nodiscard]] std::shared_ptr<storage::RowColumns> generate_rows(const PartitionWrite& write,
                                                                   const Correction& late_rows) const;
  [[nodiscard]] Timestamp get_write_timestamp(bench::RowKey key) const;

  ArchiveOptions options_;
  std::chrono::seconds ttl_{0};
  WallSeconds deletion_time_;
};

}  // namespace tabletdb
