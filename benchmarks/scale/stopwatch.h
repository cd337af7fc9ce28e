// Measures wall time together with the CPU time of the calling thread and of the etcd members.
#pragma once

#include <ctime>

#include "tests/topology/etcd_cluster.h"

namespace tabletdb::scale_benchmark {

inline double read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_nsec) / 1e9);
}

class Stopwatch {
 public:
  explicit Stopwatch(const topology::EtcdCluster& etcd) : etcd_(etcd) {}

  [[nodiscard]] double get_wall_seconds() const { return read_clock(CLOCK_MONOTONIC) - wall_seconds_; }
  [[nodiscard]] double get_thread_seconds() const {
    return read_clock(CLOCK_THREAD_CPUTIME_ID) - thread_seconds_;
  }
  [[nodiscard]] double get_etcd_seconds() const { return read_etcd_clocks() - etcd_seconds_; }

 private:
  [[nodiscard]] double read_etcd_clocks() const {
    double seconds = 0;
    for (std::size_t index = 0; index < etcd_.get_client_urls().size(); ++index) {
      clockid_t clock{};
      clock_getcpuclockid(etcd_.get_process_id(index), &clock);
      seconds += read_clock(clock);
    }
    return seconds;
  }

  const topology::EtcdCluster& etcd_;
  double wall_seconds_ = read_clock(CLOCK_MONOTONIC);
  double thread_seconds_ = read_clock(CLOCK_THREAD_CPUTIME_ID);
  double etcd_seconds_ = read_etcd_clocks();
};

}  // namespace tabletdb::scale_benchmark
