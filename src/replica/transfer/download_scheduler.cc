#include "replica/transfer/download_scheduler.h"

#include <algorithm>

namespace tabletdb::replica {

namespace {

// A smaller read takes the link for no noticeable time, and a job or a command often waits for it.
constexpr std::uint64_t min_scheduled_download_bytes = 32 * kibibyte;
// After the larger of these, a read no longer occupies the window. So a store that hangs blocks no other.
constexpr Duration min_download_stall_timeout = 1s;
constexpr int download_stall_latency_factor = 8;
constexpr Duration download_stall_check_interval = 250ms;
// Moves and rebuilds free disks and restore redundancy, so they get the rest.
constexpr double yielding_download_fraction = 0.25;
constexpr Duration download_yield_duration = 250ms;

}  // namespace

Task<Result<Bytes>> DownloadScheduler::run_download(std::uint64_t byte_count, Task<Result<Bytes>> read,
                                                    std::stop_token stop) {
  if (byte_count < min_scheduled_download_bytes) {
    co_return co_await read;
  }
  Executor& executor = *(co_await get_task_context()).executor;
  const auto download = std::make_shared<Download>(executor, byte_count);
  const std::optional<TimePoint> start_time = co_await wait_for_admission(download, stop);
  if (start_time > executor.get_time()) {
    co_await sleep_until(*start_time, stop);
  }
  const Result<> is_running = check_stop(stop);
  Result<Bytes> bytes = is_running ? Result<Bytes>() : std::unexpected(is_running.error());
  if (is_running) {
    bytes = co_await read;
  }
  const std::scoped_lock lock(mutex_);
  waiting_.remove(download);
  release(download, bytes ? bytes->size() : 0, executor.get_time());
  admit_downloads(executor.get_time());
  co_return bytes;
}

void DownloadScheduler::yield_to_transfers(double bytes_per_second, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  transfer_bytes_per_second_ = bytes_per_second;
  yield_end_time_ = now + download_yield_duration;
}

Task<std::optional<TimePoint>> DownloadScheduler::wait_for_admission(DownloadPointer download,
                                                                     std::stop_token stop) {
  for (bool is_new = true; !stop.stop_requested(); is_new = false) {
    {
      const std::scoped_lock lock(mutex_);
      if (is_new) {
        waiting_.push_back(download);
      }
      admit_downloads(download->executor.get_time());
      if (download->start_time) {
        co_return download->start_time;
      }
    }
    co_await download->admitted.wait(stop, download->executor.get_deadline(download_stall_check_interval));
  }
  co_return std::nullopt;
}

void DownloadScheduler::admit_downloads(TimePoint now) {
  const Duration stall_timeout =
      std::max(min_download_stall_timeout, download_stall_latency_factor * window_.get_latency());
  while (!running_.empty() && running_.front()->start_time < now - stall_timeout) {
    release(running_.front(), 0, now);
  }
  while (!waiting_.empty() && window_.has_space(waiting_.front()->byte_count, expected_bytes_)) {
    running_.splice(running_.end(), waiting_, waiting_.begin());
    const DownloadPointer& download = running_.back();
    expected_bytes_ += download->byte_count;
    download->start_time = now;
    if (now < yield_end_time_) {
      // A slow source also delays the transfers, so their rate can be far below that of the link.
      const double link_rate = std::max(
          {transfer_bytes_per_second_ / (1 - yielding_download_fraction), window_.get_peak_rate(), 1.0});
      const std::chrono::duration<double> interval(static_cast<double>(download->byte_count) /
                                                   (yielding_download_fraction * link_rate));
      download->start_time = std::max(now, next_start_time_);
      next_start_time_ =
          *download->start_time + std::min(std::chrono::duration_cast<Duration>(interval), stall_timeout);
    } else {
      download->is_sample = window_.add_request(download->byte_count, expected_bytes_);
    }
    download->executor.post([download] { download->admitted.notify_one(); });
  }
}

void DownloadScheduler::release(DownloadPointer download, std::uint64_t received_bytes, TimePoint now) {
  if (received_bytes > 0) {
    window_.add_response(received_bytes, now - download->start_time.value_or(now));
  }
  if (running_.remove(download) == 0) {
    return;
  }
  expected_bytes_ -= download->byte_count;
  if (download->is_sample) {
    window_.add_sample(received_bytes, now - download->start_time.value_or(now));
  }
}

}  // namespace tabletdb::replica
