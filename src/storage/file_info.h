#pragma once

#include "model/partition.h"

namespace tabletdb::storage {

// What the manifest, a move and a backup know of an SSTable without opening it.
struct FileInfo {
  FileId id;
  FileId run;  // Files with the same run id are disjoint in key order.
  std::uint64_t size_bytes = 0;
  std::uint64_t checksum = 0;  // XXH3-64 of the whole file.
  std::uint64_t row_count = 0;
  Token first_token = 0;  // Inclusive.
  Token last_token = 0;
  Timestamp min_timestamp = 0;
  Timestamp max_timestamp = 0;
  // The earliest and the latest expiry or deletion time; WallSeconds::max() stands for data that never
  // expires.
  WallSeconds min_expiry_time;
  WallSeconds max_expiry_time;
  // By this time about half of the rows and tombstones are wholly expired or deleted. From a sample.
  WallSeconds median_expiry_time;
  // At least the fence that the replica had when it applied any of the data. Not stored in the file.
  std::uint64_t epoch = 0;

  friend bool operator==(const FileInfo&, const FileInfo&) = default;
};

}  // namespace tabletdb::storage
