// Admits a node's reads from object stores to its inbound link, in FIFO order and within the DownloadWindow.
// While moves and rebuilds wait for that link, the reads are also paced at a quarter of it. Thread-safe.
#pragma once

#include <list>
#include <memory>
#include <mutex>

#include "replica/transfer/download_window.h"
#include "runtime/condition.h"

namespace tabletdb::replica {

class DownloadScheduler {
 public:
  // Awaits `read`, which has not started and returns up to `byte_count` bytes, once it is admitted.
  Task<Result<Bytes>> run_download(std::uint64_t byte_count, Task<Result<Bytes>> read, std::stop_token stop);
  // Call at least every few tens of milliseconds while the link limits moves and rebuilds, with their rate.
  void yield_to_transfers(double bytes_per_second, TimePoint now);

 private:
  struct Download {
    Executor& executor;
    std::uint64_t byte_count = 0;
    std::optional<TimePoint> start_time;  // Set by the admission.
    bool is_sample = false;
    Condition admitted;  // Belongs to the shard of `executor`.
  };
  using DownloadPointer = std::shared_ptr<Download>;

  // Returns the time at which the download may start, unless `stop` was requested.
  Task<std::optional<TimePoint>> wait_for_admission(DownloadPointer download, std::stop_token stop);

  // These require the mutex.
  void admit_downloads(TimePoint now);
  void release(DownloadPointer download, std::uint64_t received_bytes, TimePoint now);

  std::mutex mutex_;
  DownloadWindow window_;
  std::list<DownloadPointer> waiting_;
  std::list<DownloadPointer> running_;  // Without those that have stalled.
  std::uint64_t expected_bytes_ = 0;    // Of running_.
  TimePoint next_start_time_;
  TimePoint yield_end_time_ = TimePoint::min();
  double transfer_bytes_per_second_ = 0;
};

}  // namespace tabletdb::replica
