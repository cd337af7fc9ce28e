// Counts the reads and writes that the replicas of one shard serve, by table, tablet and partition.
// Single shard.
#pragma once

#include <map>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/latency_histogram.h"
#include "base/recent_window.h"
#include "model/read_command.h"
#include "storage/log/replica_descriptor.h"

namespace tabletdb::replica {

struct Activity {
  LatencyHistogram reads;
  LatencyHistogram writes;
  std::uint64_t read_bytes = 0;
  std::uint64_t written_bytes = 0;
};

// Estimated from a sample.
struct PartitionActivity {
  Bytes key;  // Empty if it is too long to keep.
  std::uint64_t read_count = 0;
  std::uint64_t write_count = 0;
  std::uint64_t rank = 0;  // The request count minus what evictions have subtracted.
};

class ActivityRecorder {
 public:
  struct TabletActivity {
    Activity activity;
    Activity* table_total = nullptr;
  };
  struct Period {
    // By table, depth and index.
    boost::unordered_flat_map<std::tuple<TableId, std::uint8_t, std::uint64_t>, TabletActivity> tablets;
    // A Misra-Gries summary: it has every partition with over 1/128 of the requests.
    boost::unordered_flat_map<std::pair<TableId, Token>, PartitionActivity> partitions;
    std::uint64_t request_count = 0;
  };

  // `partition` is a valid encode(Partition).
  void record_write(const storage::ReplicaDescriptor& replica, BytesView partition, TimePoint start_time,
                    TimePoint now);
  void record_read(const storage::ReplicaDescriptor& replica, const ReadCommand& command,
                   std::uint64_t byte_count, TimePoint start_time, TimePoint now);

  [[nodiscard]] RecentWindow<Period>& get_window() { return window_; }
  // Since the start of the process.
  [[nodiscard]] const std::map<TableId, Activity>& get_table_totals() const { return table_totals_; }

 private:
  TabletActivity& get_tablet(Period& period, const storage::ReplicaDescriptor& replica);
  // The number of requests for which this one counts; mostly 0.
  std::uint64_t draw_sample_weight(Period& period);

  RecentWindow<Period> window_;
  std::map<TableId, Activity> table_totals_;
  std::uint64_t sampler_state_ = 0;
};

}  // namespace tabletdb::replica
