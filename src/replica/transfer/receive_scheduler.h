// Decides when a shard may request bulk data, how much and from whom. Single shard.
//
// A request needs room in two windows. That of the node's inbound link follows the delay of the network. That
// of its source also counts the time in the source's disk and rate limit, and has a higher target, so it
// binds only when the source is the bottleneck. Room goes to the waiter with the earliest priority whose
// source has room too. So transfers finish one after another, and a slow source leaves the rest of the link
// to others. Once the link's rate is known, the requests are also paced just below it.
#pragma once

#include <map>

#include "model/ids.h"
#include "replica/transfer/inbound_link.h"
#include "runtime/condition.h"
#include "runtime/runtime.h"
#include "runtime/scoped_timer.h"

namespace tabletdb::replica {

struct ReceivePriority {
  TimePoint rank;  // Of the transfer.
  std::uint64_t transfer_number = 0;
  std::uint64_t sequence = 0;  // Within the transfer.

  friend auto operator<=>(const ReceivePriority&, const ReceivePriority&) = default;
};

class ReceiveScheduler {
  struct Source;

 public:
  // Room for one response. Move-only.
  class Grant {
   public:
    [[nodiscard]] std::uint64_t get_bytes() const { return scheduler_.get_deleter().byte_count; }
    // Reports the response, and returns the room.
    void complete(std::uint64_t received_bytes, Duration service_time);

   private:
    friend ReceiveScheduler;
    struct Release {
      Source* source;
      std::uint64_t byte_count;
      void operator()(ReceiveScheduler* scheduler) const { scheduler->release(*source, byte_count); }
    };

    std::unique_ptr<ReceiveScheduler, Release> scheduler_{nullptr, {nullptr, 0}};
    TimePoint request_time_;
  };

  ReceiveScheduler(Runtime& runtime, InboundLink& link, NodeId local_node)
      : executor_(runtime.executor),
        cluster_clock_(runtime.cluster_clock),
        link_(link),
        local_node_(local_node) {}

  // Grants 1 to `max_bytes` bytes. Fails only with `cancelled`.
  Task<Result<Grant>> acquire(NodeId source, ReceivePriority priority, std::uint64_t max_bytes,
                              std::stop_token stop);

  // Returns the bytes per second that `source` delivers, if it has recently been the bottleneck.
  [[nodiscard]] std::optional<double> find_source_limit(NodeId source) const;
  // The most bytes per second that this shard has recently received from any one source.
  [[nodiscard]] double get_peak_rate() const;

 private:
  struct Source {
    NodeId node;
    bool is_local = false;
    DelayWindow window;
    std::uint64_t requested_bytes = 0;
    TimePoint progress_time;  // Of the last response, or of the first request after an idle time.
    // The shortest round trips of this calibration period and of the previous one that had a sample.
    std::array<Duration, 2> min_round_trips{Duration::max(), Duration::max()};
    std::int64_t period = 0;
    bool is_calibrated = false;  // It has had a sample while the queues were drained.
    std::uint64_t sample_count = 0;
    JitterEstimator network_jitter;
    JitterEstimator total_jitter;  // With the time in the source's handler.
    Duration mean_service_time{};
    // Moving averages over the window's intervals.
    double congestion = 0;
    double bytes_per_second = 0;
    double peak_bytes_per_second = 0;

    [[nodiscard]] Duration get_base_round_trip() const;
    [[nodiscard]] Duration get_target_delay() const;
    [[nodiscard]] std::uint64_t get_response_bytes(InboundLink::Share share) const;
  };

  struct Waiter {
    Source& source;
    std::uint64_t max_bytes = 0;
    std::optional<Grant> grant;
    Condition granted;
  };

  void grant_requests();
  // Calls grant_requests() at `deadline`, unless `timer` is already running.
  void start_timer(std::optional<ScopedTimer>& timer, TimePoint deadline);
  void grant_request(Waiter& waiter, std::uint64_t byte_count);
  void release(Source& source, std::uint64_t byte_count);
  void add_sample(Source& source, std::uint64_t byte_count, TimePoint request_time, Duration service_time);
  // The time since the epoch, as nearly equal on all nodes as possible.
  [[nodiscard]] Duration estimate_cluster_time() const;
  [[nodiscard]] bool is_calibration_time() const;
  [[nodiscard]] Duration get_shortest_base_round_trip() const;
  // Without the requests of sources that have stopped responding.
  [[nodiscard]] std::uint64_t count_expected_bytes() const;

  Executor& executor_;
  const ClusterClock& cluster_clock_;
  InboundLink& link_;
  NodeId local_node_;
  std::map<NodeId, Source> sources_;
  std::vector<Source*> busy_sources_;  // Those with requested bytes.
  std::multimap<ReceivePriority, Waiter*> waiters_;
  TimePoint next_comparison_time_;
  TimePoint next_request_time_;
  bool is_receiving_ = false;
  bool was_link_full_ = false;
  std::optional<ScopedTimer> stall_timer_;
  std::optional<ScopedTimer> pacing_timer_;
};

}  // namespace tabletdb::replica
