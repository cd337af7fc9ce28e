// The SSTables of a simulated table, which exist only as numbers. Every process derives the same ones.
#pragma once

#include "storage/table/file_info.h"
#include "topology/records.h"

namespace tabletdb::backup_benchmark {

inline constexpr std::uint32_t replication_factor = 3;
inline constexpr std::uint64_t file_bytes = 100'000'000;

struct GeneratedFiles {
  // Between the first and the second backup, each replica replaces this many files.
  static constexpr std::uint64_t replaced_file_count = 4;

  std::uint64_t tablet_count = 32768;
  std::uint64_t files_per_replica = 37;

  [[nodiscard]] std::uint64_t get_numbers_per_replica() const {
    return files_per_replica + replaced_file_count;
  }
  [[nodiscard]] std::uint64_t get_number_count() const {
    return tablet_count * replication_factor * get_numbers_per_replica();
  }
  // The index of the first backup that has the file.
  [[nodiscard]] std::size_t get_generation(std::uint64_t number) const {
    return number % get_numbers_per_replica() < files_per_replica ? 0 : 1;
  }
  // The high half is the number, with a bit that gives it the encoded size of a random id.
  [[nodiscard]] static FileId get_file_id(std::uint64_t number) {
    return {number | (1ULL << 63U), number * 0x9e3779b97f4a7c15};
  }
  [[nodiscard]] static std::uint64_t get_number(FileId file) { return file.high & ~(1ULL << 63U); }

  [[nodiscard]] std::vector<storage::FileInfo> list_replica_files(TabletRange range, std::uint8_t slot,
                                                                  std::size_t generation) const {
    constexpr WallSeconds write_time(1'800'000'000s);
    constexpr WallSeconds expiry_time = write_time + std::chrono::days(90);
    constexpr Timestamp timestamp = 1'800'000'000'000'000;
    std::vector<storage::FileInfo> files;
    for (std::uint64_t number = (((range.index * replication_factor) + slot) * get_numbers_per_replica()) +
                                (generation * replaced_file_count);
         files.size() < files_per_replica; ++number) {
      const FileId id = get_file_id(number);
      files.push_back({id, id, file_bytes, id.low, 1'000'000, range.get_first_token(), range.get_last_token(),
                       timestamp, timestamp, expiry_time, expiry_time, expiry_time, 1, write_time, timestamp,
                       storage::ContentSummary{write_time, 90, {expiry_time, expiry_time, expiry_time}}});
    }
    return files;
  }
};

}  // namespace tabletdb::backup_benchmark
