#include "bench/write_history.h"

#include <algorithm>

#include <boost/crc.hpp>

#include "base/codec.h"

namespace tabletdb::bench {

namespace {

constexpr std::uint32_t state_format_version = 1;

// Consecutive rows with one status.
struct RowRun {
  bool is_sent = false;
  bool is_acknowledged = false;
  std::uint32_t row_count = 0;
};

struct StoredHistory {
  Workload workload;
  std::vector<std::vector<RowRun>> series;
};

struct StateFile {
  std::uint32_t checksum = 0;
  Bytes history;
};

std::uint32_t compute_checksum(BytesView bytes) {
  boost::crc_32_type crc;
  crc.process_bytes(bytes.data(), bytes.size());
  return crc.checksum();
}

std::vector<RowRun> list_runs(const SeriesHistory& series) {
  std::vector<RowRun> runs;
  for (std::uint32_t sequence = 0; sequence < series.get_end(); ++sequence) {
    const bool is_sent = series.is_sent(sequence);
    const bool is_acknowledged = series.is_acknowledged(sequence);
    if (runs.empty() || runs.back().is_sent != is_sent || runs.back().is_acknowledged != is_acknowledged) {
      runs.push_back({is_sent, is_acknowledged});
    }
    ++runs.back().row_count;
  }
  return runs;
}

void append_run(SeriesHistory& series, const RowRun& run) {
  for (std::uint32_t sequence = series.reserve_rows(run.row_count); sequence < series.get_end(); ++sequence) {
    if (run.is_sent) {
      series.mark_sent(sequence);
    }
    if (run.is_acknowledged) {
      series.mark_acknowledged(sequence);
    }
  }
}

}  // namespace

std::uint32_t SeriesHistory::reserve_rows(std::uint32_t row_count) {
  const std::uint32_t first = get_end();
  sent_.resize(first + row_count);
  acknowledged_.resize(first + row_count);
  return first;
}

std::vector<SeriesKey> WriteHistory::list_series(std::uint32_t worker_index,
                                                 std::uint32_t worker_count) const {
  std::vector<SeriesKey> keys;
  for (std::uint32_t vehicle = worker_index; vehicle < workload_.vehicle_count; vehicle += worker_count) {
    for (const Table table : all_tables) {
      keys.push_back({table, vehicle});
    }
  }
  return keys;
}

bool WriteHistory::has_rows(Table table) const {
  return std::ranges::any_of(
      list_series(), [&](SeriesKey key) { return key.table == table && get_series(key).get_end() > 0; });
}

std::uint64_t WriteHistory::count_acknowledged_rows() const {
  std::uint64_t row_count = 0;
  for (const SeriesHistory& series : series_) {
    for (const RowRun& run : list_runs(series)) {
      row_count += run.is_acknowledged ? run.row_count : 0;
    }
  }
  return row_count;
}

Result<> WriteHistory::restrict_to_checkpoint(const WriteHistory& checkpoint) {
  if (checkpoint.workload_ != workload_) {
    return make_error(ErrorCode::invalid_argument, "the checkpoint and the state have different workloads");
  }
  for (const SeriesKey key : list_series()) {
    SeriesHistory& series = get_series(key);
    const SeriesHistory& earlier = checkpoint.get_series(key);
    for (std::uint32_t sequence = 0; sequence < std::max(series.get_end(), earlier.get_end()); ++sequence) {
      if (earlier.is_acknowledged(sequence) && !series.is_acknowledged(sequence)) {
        return make_error(ErrorCode::invalid_argument,
                          "the checkpoint is not earlier than the state: only it has acknowledged {}",
                          workload_.format_key({key, sequence}));
      }
      if (series.is_acknowledged(sequence) && !earlier.is_acknowledged(sequence)) {
        series.mark_unknown(sequence);
      }
    }
  }
  return {};
}

Bytes WriteHistory::serialize() const {
  StoredHistory stored{workload_};
  for (const SeriesHistory& series : series_) {
    stored.series.push_back(list_runs(series));
  }
  const Bytes history = encode(stored);
  return encode_versioned(state_format_version, StateFile{compute_checksum(history), history});
}

Result<WriteHistory> WriteHistory::deserialize(BytesView bytes) {
  ASSIGN_OR_RETURN(const auto file, decode_versioned<StateFile>(state_format_version, bytes));
  if (compute_checksum(file.history) != file.checksum) {
    return make_error(ErrorCode::corruption, "checksum mismatch");
  }
  ASSIGN_OR_RETURN(const auto stored, decode<StoredHistory>(file.history));
  if (stored.workload.rows_per_partition == 0 ||
      stored.series.size() != all_tables.size() * stored.workload.vehicle_count) {
    return make_error(ErrorCode::corruption, "{} series for vehicle_count={} and rows_per_partition={}",
                      stored.series.size(), stored.workload.vehicle_count,
                      stored.workload.rows_per_partition);
  }
  WriteHistory history(stored.workload);
  for (std::size_t index = 0; index < stored.series.size(); ++index) {
    for (const RowRun& run : stored.series[index]) {
      append_run(history.series_[index], run);
    }
  }
  return history;
}

}  // namespace tabletdb::bench
