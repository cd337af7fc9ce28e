// Gives the simulated etcd a limited number of cores. Each request waits for one in FIFO order, occupies it
// for its cost, and times out as it would with the real client. A request that times out still has its cost.
#pragma once

#include <memory>
#include <set>

#include "runtime/runtime.h"
#include "topology/metadata_store.h"

namespace tabletdb::test {

// CPU time, over all members.
struct EtcdCosts {
  std::size_t core_count = 6;
  Duration read{};
  Duration listed_record{};
  Duration commit{};
  Duration watch_creation{};
  Duration watch_event{};
  // Each simulated tablet record costs as much as this many real ones.
  std::int64_t tablet_weight = 1;
};

class EtcdCostModel {
 public:
  // Until this call, everything is free.
  void set_costs(EtcdCosts costs) {
    costs_ = costs;
    core_idle_times_.clear();
  }
  // For ClusterOptions::wrap_metadata_store. REQUIRES: the model outlives the result.
  [[nodiscard]] std::unique_ptr<topology::MetadataStore> wrap_store(
      Runtime& runtime, std::unique_ptr<topology::MetadataStore> store);

  [[nodiscard]] Duration get_cpu_time() const { return cpu_time_; }
  [[nodiscard]] Duration get_max_queue_delay() const { return max_queue_delay_; }

 private:
  class Store;

  // Returns the time at which the work ends.
  TimePoint schedule_work(TimePoint now, Duration cost);
  [[nodiscard]] std::int64_t count_records(const std::vector<topology::KeyValue>& entries) const;

  EtcdCosts costs_;
  std::multiset<TimePoint> core_idle_times_;
  Duration cpu_time_{};
  Duration max_queue_delay_{};
};

}  // namespace tabletdb::test
