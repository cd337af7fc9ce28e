// The budget of a node's inbound link for bulk data: a window, of which each receiving shard gets an equal
// share, and a rate. Downloads from object stores get what moves and rebuilds leave. Thread-safe.
#pragma once

#include <mutex>

#include "model/ids.h"
#include "replica/transfer/delay_window.h"
#include "replica/transfer/download_scheduler.h"
#include "replica/transfer/link_pacer.h"

namespace tabletdb::replica {

class InboundLink {
 public:
  struct Share {
    std::uint64_t window_bytes = 0;
    std::uint64_t max_response_bytes = UINT64_MAX;
  };
  struct Sample {
    NodeId source;
    TimePoint request_time;
    Duration round_trip;
    Duration base_round_trip;
    Duration target_delay;
    std::uint64_t byte_count = 0;
    bool was_full = false;
  };

  void add_receiving_shards(int count);
  [[nodiscard]] Share get_share() const;
  // Returns the time before which the calling shard must not send another request.
  TimePoint add_request(NodeId source, std::uint64_t byte_count, TimePoint now);
  void add_sample(const Sample& sample, TimePoint now);
  [[nodiscard]] DownloadScheduler& get_download_scheduler() { return downloads_; }

 private:
  DownloadScheduler downloads_;
  mutable std::mutex mutex_;
  DelayWindow window_;
  LinkPacer pacer_;
  // Of the window's current interval.
  int sample_count_ = 0;
  int queued_sample_count_ = 0;
  // The last node that has sent a response, and since when it has been the only one. A rate that was measured
  // within that time can be that of its link.
  NodeId last_source_;
  TimePoint source_change_time_;
  bool is_rate_of_last_source_ = false;
  double bytes_per_second_ = 0;  // A moving average.
  Duration mean_target_delay_{};
  double peak_bytes_per_second_ = 0;
  int shard_count_ = 0;
};

}  // namespace tabletdb::replica
