#include "runtime/disk/scheduled_file_system.h"

#include <ranges>

#include "runtime/task_group.h"

namespace tabletdb {

namespace {

// The data and a flush of the device's cache. A sync also writes metadata.
constexpr std::uint64_t durable_write_operation_count = 2;
constexpr std::uint64_t sync_operation_count = 3;
// The latency of a larger write is mostly its own transfer time.
constexpr std::uint64_t max_sampled_bytes = mebibyte;
constexpr std::uint64_t background_read_ahead_bytes = 256 * kibibyte;
// Hides the latency of a network volume from a file that is written alone.
constexpr std::size_t write_back_piece_concurrency = 8;

enum class LatencyUse : std::uint8_t { sample, ignore };
enum class ReadPath : std::uint8_t { cached, direct };

// Awaits `operation`, which has not started, once the scheduler has admitted it.
template <typename T>
Task<T> run_request(DiskScheduler& scheduler, StallDetector& stalls, DiskScheduler::Request request,
                    LatencyUse latency_use, Task<T> operation) {
  const TaskContext context = co_await get_task_context();
  co_await scheduler.admit_request(request);
  const TimePoint start_time = context.executor->get_time();
  const StallDetector::Operation watched(stalls);
  T result = co_await operation;
  const bool is_sample = latency_use == LatencyUse::sample && request.cost.bytes <= max_sampled_bytes;
  const Duration latency = std::max(context.executor->get_ready_time() - start_time, Duration());
  scheduler.complete_request(context, request, is_sample ? latency : Duration());
  co_return result;
}

// For a change that does not pass the scheduler.
Task<Result<>> run_change(StallDetector& stalls, Task<Result<>> operation) {
  const StallDetector::Operation watched(stalls);
  Result<> result = co_await operation;
  stalls.record_write(result, /*is_durable=*/false);
  co_return result;
}

class ScheduledFile final : public File {
 public:
  ScheduledFile(std::unique_ptr<File> file, DiskScheduler& scheduler, ShardWindow& window,
                StallDetector& stalls)
      : file_(std::move(file)), scheduler_(scheduler), window_(window), stalls_(stalls) {}

  Task<Result<Bytes>> read(std::uint64_t offset, std::size_t size) override {
    const TaskContext context = co_await get_task_context();
    if (context.scheduling_class == SchedulingClass::foreground) {
      scheduler_.record_client_activity(context.executor->get_time());
    } else if (file_->count_uncached_bytes(offset, size) > 0) {
      co_return co_await read_in_pieces(offset, size, ReadPath::cached);
    }
    co_return co_await file_->read(offset, size);
  }

  Task<Result<Bytes>> read_directly(std::uint64_t offset, std::size_t size) override {
    return read_in_pieces(offset, size, ReadPath::direct);
  }

  Task<Result<>> write(std::uint64_t offset, BytesView bytes) override {
    dirty_offset_ = get_dirty_bytes() == 0 ? offset : std::min(dirty_offset_, offset);
    dirty_end_offset_ = std::max(dirty_end_offset_, offset + bytes.size());
    return run_change(stalls_, file_->write(offset, bytes));
  }

  Task<Result<>> write_back(std::uint64_t offset, std::uint32_t size, PageRetention retention) override {
    if (offset + size <= dirty_offset_ || offset >= dirty_end_offset_) {
      return file_->write_back(offset, size, retention);
    }
    if (offset <= dirty_offset_) {
      mark_clean(offset + size);
    }
    return write_back_in_pieces(offset, size, retention);
  }

  // A sync waits for the journal, so its latency is no sample, and it leaves the window to others.
  Task<Result<>> sync() override {
    const TaskContext context = co_await get_task_context();
    const std::uint64_t offset = dirty_offset_;
    std::uint64_t dirty_bytes = get_dirty_bytes();
    mark_clean(dirty_end_offset_);
    if (context.scheduling_class != SchedulingClass::foreground &&
        dirty_bytes > scheduler_.get_request_bytes()) {
      CO_RETURN_IF_ERROR(
          co_await write_back_in_pieces(offset, std::exchange(dirty_bytes, 0), PageRetention::keep));
    }
    const DiskScheduler::Request request{{dirty_bytes, sync_operation_count}};
    Result<> result = co_await run_request(scheduler_, stalls_, request, LatencyUse::ignore, file_->sync());
    stalls_.record_write(result, /*is_durable=*/true);
    co_return result;
  }

  Task<Result<>> write_durably(std::uint64_t offset, BytesView bytes) override {
    return run_durable_write(offset, bytes.size(), file_->write_durably(offset, bytes));
  }
  Task<Result<>> append_durably(std::uint64_t offset, BytesView bytes) override {
    return run_durable_write(offset, bytes.size(), file_->append_durably(offset, bytes));
  }

  Task<Result<>> allocate(std::uint64_t offset, std::uint64_t size) override {
    return run_change(stalls_, file_->allocate(offset, size));
  }
  Task<Result<>> truncate(std::uint64_t size) override { return run_change(stalls_, file_->truncate(size)); }
  Task<bool> is_stored(std::uint64_t offset, BytesView bytes) override {
    return file_->is_stored(offset, bytes);
  }
  Task<> close() override { return file_->close(); }
  [[nodiscard]] std::uint64_t count_uncached_bytes(std::uint64_t offset, std::uint64_t size) const override {
    return file_->count_uncached_bytes(offset, size);
  }
  Task<> prefetch(std::uint64_t offset, std::uint32_t size) override { return file_->prefetch(offset, size); }

 private:
  [[nodiscard]] std::uint64_t get_dirty_bytes() const { return dirty_end_offset_ - dirty_offset_; }

  void mark_clean(std::uint64_t end_offset) {
    dirty_offset_ = end_offset;
    if (dirty_offset_ >= dirty_end_offset_) {
      dirty_offset_ = dirty_end_offset_ = 0;
    }
  }

  Task<Result<>> run_durable_write(std::uint64_t offset, std::uint64_t size, Task<Result<>> operation) {
    const std::uint64_t block_count =
        ((offset % append_block_bytes) + size + append_block_bytes - 1) / append_block_bytes;
    const DiskScheduler::Request request{{block_count * append_block_bytes, durable_write_operation_count}};
    Result<> result =
        co_await run_request(scheduler_, stalls_, request, LatencyUse::sample, std::move(operation));
    stalls_.record_write(result, /*is_durable=*/true);
    co_return result;
  }

  Task<Result<>> write_back_in_pieces(std::uint64_t offset, std::uint64_t size, PageRetention retention) {
    const std::uint64_t piece_bytes = scheduler_.get_request_bytes();
    const auto write_back_piece = [&](std::uint64_t index) {
      const auto byte_count = static_cast<std::uint32_t>(std::min(piece_bytes, size - (index * piece_bytes)));
      return run_request(scheduler_, stalls_, {{byte_count, 1}, &window_}, LatencyUse::sample,
                         file_->write_back(offset + (index * piece_bytes), byte_count, retention));
    };
    if (size <= piece_bytes) {
      co_return co_await write_back_piece(0);
    }
    co_return co_await for_each_concurrently(std::views::iota(0UL, (size + piece_bytes - 1) / piece_bytes),
                                             write_back_piece_concurrency, write_back_piece);
  }

  Task<Result<Bytes>> read_in_pieces(std::uint64_t offset, std::size_t size, ReadPath path) {
    Bytes bytes;
    while (bytes.size() < size) {
      const std::uint64_t piece_bytes = std::min(scheduler_.get_request_bytes(), size - bytes.size());
      const std::uint64_t piece_offset = offset + bytes.size();
      auto reading = path == ReadPath::direct
                         ? run_read(piece_bytes, file_->read_directly(piece_offset, piece_bytes))
                         : read_with_read_ahead(piece_offset, piece_bytes);
      CO_ASSIGN_OR_RETURN(Bytes piece, co_await reading);
      const bool is_at_end = piece.size() < piece_bytes;
      bytes = bytes.empty() ? std::move(piece) : std::move(bytes) + piece;
      if (is_at_end) {
        break;
      }
    }
    co_return bytes;
  }

  Task<Result<Bytes>> run_read(std::uint64_t loaded_bytes, Task<Result<Bytes>> operation) {
    return run_request(scheduler_, stalls_, {{loaded_bytes, 1}, &window_, DiskDirection::read},
                       LatencyUse::sample, std::move(operation));
  }

  Task<Result<Bytes>> read_with_read_ahead(std::uint64_t offset, std::size_t size) {
    const std::uint64_t loaded_bytes =
        std::max(size, std::min(scheduler_.get_request_bytes(), background_read_ahead_bytes));
    return run_read(file_->count_uncached_bytes(offset, loaded_bytes),
                    prefetch_and_read(offset, size, loaded_bytes));
  }

  // The read-ahead is only a hint, so that a bad sector behind the piece cannot fail it.
  Task<Result<Bytes>> prefetch_and_read(std::uint64_t offset, std::size_t size, std::uint64_t loaded_bytes) {
    if (loaded_bytes > size) {
      co_await file_->prefetch(offset, loaded_bytes);
    }
    co_return co_await file_->read(offset, size);
  }

  std::unique_ptr<File> file_;
  DiskScheduler& scheduler_;
  ShardWindow& window_;
  StallDetector& stalls_;
  // One range that covers the pages that were written and not yet sent to the device.
  std::uint64_t dirty_offset_ = 0;
  std::uint64_t dirty_end_offset_ = 0;
};

}  // namespace

Task<Result<std::unique_ptr<File>>> ScheduledFileSystem::open_file(std::string path, OpenMode mode) {
  const StallDetector::Operation watched(stalls_);
  CO_ASSIGN_OR_RETURN(auto file, co_await file_system_.open_file(std::move(path), mode));
  co_return std::make_unique<ScheduledFile>(std::move(file), scheduler_, window_, stalls_);
}

Task<Result<>> ScheduledFileSystem::rename_file(std::string old_path, std::string new_path) {
  return run_change(stalls_, file_system_.rename_file(std::move(old_path), std::move(new_path)));
}

Task<Result<>> ScheduledFileSystem::link_file(std::string existing_path, std::string new_path) {
  return run_change(stalls_, file_system_.link_file(std::move(existing_path), std::move(new_path)));
}

Task<Result<>> ScheduledFileSystem::sync_directory(std::string path) {
  return run_request(scheduler_, stalls_, {{0, sync_operation_count}}, LatencyUse::ignore,
                     file_system_.sync_directory(std::move(path)));
}

}  // namespace tabletdb
