// Which rows were sent, and which of them were acknowledged: two bits for each row. A row that was sent and
// not acknowledged is in flight or has an unknown outcome, so a read may or may not return it.
// Threads may use different series at the same time.
#pragma once

#include <vector>

#include "base/result.h"
#include "bench/workload.h"

namespace tabletdb::bench {

class SeriesHistory {
 public:
  // One past the highest reserved sequence.
  [[nodiscard]] std::uint32_t get_end() const { return static_cast<std::uint32_t>(sent_.size()); }
  [[nodiscard]] bool is_sent(std::uint32_t sequence) const { return sequence < get_end() && sent_[sequence]; }
  [[nodiscard]] bool is_acknowledged(std::uint32_t sequence) const {
    return sequence < get_end() && acknowledged_[sequence];
  }

  // Adds unsent rows, and returns the sequence of the first.
  std::uint32_t reserve_rows(std::uint32_t row_count);
  // REQUIRES: the row is reserved.
  void mark_sent(std::uint32_t sequence) { sent_[sequence] = true; }
  // REQUIRES: the row is sent.
  void mark_acknowledged(std::uint32_t sequence) { acknowledged_[sequence] = true; }
  void mark_unknown(std::uint32_t sequence) { acknowledged_[sequence] = false; }

 private:
  std::vector<bool> sent_;
  std::vector<bool> acknowledged_;
};

class WriteHistory {
 public:
  explicit WriteHistory(Workload workload)
      : workload_(workload), series_(all_tables.size() * workload.vehicle_count) {}

  [[nodiscard]] const Workload& get_workload() const { return workload_; }
  [[nodiscard]] SeriesHistory& get_series(SeriesKey key) { return series_[get_index(key)]; }
  [[nodiscard]] const SeriesHistory& get_series(SeriesKey key) const { return series_[get_index(key)]; }
  // The series of the vehicles that one of `worker_count` workers owns.
  [[nodiscard]] std::vector<SeriesKey> list_series(std::uint32_t worker_index = 0,
                                                   std::uint32_t worker_count = 1) const;
  [[nodiscard]] bool has_rows(Table table) const;
  [[nodiscard]] std::uint64_t count_acknowledged_rows() const;

  // Makes every row optional that `checkpoint`, an earlier copy of this history, had not seen acknowledged.
  Result<> restrict_to_checkpoint(const WriteHistory& checkpoint);

  // The contents of a state file.
  [[nodiscard]] Bytes serialize() const;
  static Result<WriteHistory> deserialize(BytesView bytes);

 private:
  [[nodiscard]] std::size_t get_index(SeriesKey key) const {
    return (key.vehicle * all_tables.size()) + static_cast<std::size_t>(key.table);
  }

  Workload workload_;
  std::vector<SeriesHistory> series_;
};

}  // namespace tabletdb::bench
