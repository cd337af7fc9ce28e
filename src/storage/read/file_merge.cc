#include "storage/read/file_merge.h"

#include <algorithm>

#include "runtime/task_group.h"
#include "storage/read/merge_memory.h"
#include "storage/table/scan_cursor.h"
#include "storage/table/section_loader.h"

namespace tabletdb::storage {
namespace {

// A stream that loads its own root often gets its block with the same disk read.
constexpr std::ptrdiff_t min_prefetched_root_count = 8;

class DeferredFiles final : public DeferredSources {
 public:
  DeferredFiles(SSTableReader& reader, std::vector<SourceFile> files, const ReadCommand& command,
                std::shared_ptr<MergeMemory> memory)
      : reader_(reader), files_(std::move(files)), command_(command), memory_(std::move(memory)) {}

  // Defers or skips the files whose bounds allow it, and returns the others.
  std::vector<SourceFile> take_leading_files() {
    ScanCursor cursor(command_);
    if (!cursor.is_finished()) {
      cursor.begin_partition(command_.first_token, *command_.partition_key);
    }
    if (cursor.is_finished() || cursor.get_range().is_empty()) {
      return std::move(files_);
    }
    const bool is_reversed = command_.is_reversed;
    const Bytes& start = is_reversed ? command_.clustering_ranges.front().start : cursor.get_range().start;
    const Bytes& end = is_reversed ? cursor.get_range().end : command_.clustering_ranges.back().end;
    std::vector<SourceFile> leading_files;
    heap_.reserve(files_.size());
    for (SourceFile& file : files_) {
      std::shared_ptr<const ClusteringRange> bounds = reader_.find_clustering_bounds(file.info.id);
      if (bounds && (end <= bounds->start || bounds->end <= start)) {
        continue;
      }
      if (!bounds || (is_reversed ? end <= bounds->end : bounds->start <= start)) {
        leading_files.push_back(std::move(file));
      } else {
        const Bytes* bound = is_reversed ? &bounds->end : &bounds->start;
        heap_.push_back({{std::move(bounds), bound}, &file});
      }
    }
    std::ranges::make_heap(heap_, LaterBound{is_reversed});
    return leading_files;
  }

  [[nodiscard]] const Bytes* find_next_bound() const override {
    return heap_.empty() ? nullptr : heap_.front().bound.get();
  }

  std::unique_ptr<PartitionStream> open_next_source() override {
    SourceFile& file = *heap_.front().file;
    std::ranges::pop_heap(heap_, LaterBound{command_.is_reversed});
    heap_.pop_back();
    return limit_merge_memory(reader_.create_stream(std::move(file.contents), file.info, command_), memory_);
  }

 private:
  struct Entry {
    std::shared_ptr<const Bytes> bound;
    SourceFile* file = nullptr;
  };
  struct LaterBound {
    bool is_reversed = false;

    bool operator()(const Entry& left, const Entry& right) const {
      return is_reversed ? *left.bound < *right.bound : *right.bound < *left.bound;
    }
  };

  SSTableReader& reader_;
  std::vector<SourceFile> files_;
  const ReadCommand& command_;
  std::shared_ptr<MergeMemory> memory_;
  std::vector<Entry> heap_;
};

}  // namespace

Task<> prefetch_roots(SSTableReader& reader, std::span<const SourceFile> files, TimePoint deadline) {
  const auto is_cold = [&](const SourceFile& file) { return !reader.find_clustering_bounds(file.info.id); };
  if (std::ranges::count_if(files, is_cold) < min_prefetched_root_count) {
    co_return;
  }
  const auto load_root = [&](const SourceFile& file) -> Task<Result<>> {
    if (is_cold(file)) {
      // The permits are in order, so concurrent reads of one replica find the roots that the first has
      // loaded.
      CO_ASSIGN_OR_RETURN(const auto permit,
                          co_await reader.get_cache()->get_root_load_permits().acquire(1, {}, deadline));
      SectionLoader loader(file.contents, file.info, reader.get_cache(), true);
      CO_RETURN_IF_ERROR(co_await loader.load_root());
    }
    co_return {};
  };
  std::ignore = co_await for_each_concurrently(files, SectionCache::max_root_load_count, load_root);
}

std::unique_ptr<PartitionStream> merge_files(SSTableReader& reader, std::vector<SourceFile> files,
                                             const ReadCommand& command,
                                             std::vector<std::unique_ptr<PartitionStream>> sources,
                                             TimePoint deadline) {
  const auto memory =
      files.size() > 1 ? std::make_shared<MergeMemory>(reader.get_large_merge_permits(), deadline) : nullptr;
  std::unique_ptr<DeferredFiles> deferred;
  if (command.partition_key && files.size() > 1) {
    deferred = std::make_unique<DeferredFiles>(reader, std::move(files), command, memory);
    files = deferred->take_leading_files();
  }
  const std::size_t first_file_index = sources.size();
  add_file_streams(reader, std::move(files), command, CachePolicy::use, sources);
  for (std::size_t index = first_file_index; memory && index < sources.size(); ++index) {
    sources[index] = limit_merge_memory(std::move(sources[index]), memory);
  }
  return merge_streams(std::move(sources), command.is_reversed, std::move(deferred));
}

}  // namespace tabletdb::storage
