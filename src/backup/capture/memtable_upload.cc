#include "backup/capture/memtable_upload.h"

#include "model/reconcile.h"
#include "model/timestamp_range.h"
#include "runtime/cluster_clock_wait.h"
#include "storage/table/sstable_writer.h"

namespace tabletdb::backup {

namespace {

constexpr std::uint64_t memtable_file_bytes = 2 * mebibyte;
constexpr std::size_t memtable_upload_chunk_bytes = 64 * kibibyte;

// Returns nothing at the end of `source`.
Task<Result<std::optional<storage::FinishedSSTable>>> encode_next_file(storage::PartitionStream& source,
                                                                       FileId id, FileId run,
                                                                       WallSeconds now) {
  storage::SSTableWriter writer(id, run);
  while (writer.get_size_bytes() < memtable_file_bytes) {
    CO_ASSIGN_OR_RETURN(std::optional<storage::PartitionChunk> chunk, co_await source.read_chunk());
    if (!chunk) {
      break;
    }
    compact_partition(chunk->partition, {.now = now});
    writer.add_chunk(*chunk);
    co_await maybe_yield();
  }
  co_return writer.is_empty() ? std::nullopt : std::optional(writer.finish());
}

}  // namespace

Task<Result<std::vector<storage::FileInfo>>> MemtableUploader::upload_memtables(
    const CaptureRequest& request, storage::PartitionStream& memtables, std::stop_token stop) {
  const topology::TablePointer table = context_.get_topology()->find_table(request.tablet.table);
  if (!table) {
    co_return make_error(ErrorCode::closed, "table {} has no record", request.tablet.table);
  }
  CO_ASSIGN_OR_RETURN(const auto store, context_.stores.open_store(request.location));
  CO_ASSIGN_OR_RETURN(const auto permit, co_await upload_permits_.acquire(1, stop));
  Runtime& runtime = context_.runtime;
  const CompactionOptions& options = table->schema.options.compaction;
  std::vector<storage::FileInfo> files;
  while (true) {
    const FileId id = FileId::generate(runtime.random);
    CO_ASSIGN_OR_RETURN(auto file,
                        co_await encode_next_file(memtables, id, files.empty() ? id : files.front().id,
                                                  runtime.cluster_clock.get_lower_bound_seconds()));
    if (!file) {
      co_return files;
    }
    storage::FileInfo& info = files.emplace_back(file->info);
    info.summary->has_mixed_windows =
        get_time_window(info.min_timestamp, options) != get_time_window(info.max_timestamp, options);
    info.flush_time = get_guaranteed_upper_bound(runtime);
    info.overwrite_time = memtables.has_overwrites() ? info.flush_time : WallTime();
    CO_RETURN_IF_ERROR(
        co_await upload_file(*store, get_file_key(id, request.generation), std::move(file->tail), stop));
  }
}

Task<Result<>> MemtableUploader::upload_file(ObjectStore& store, std::string key, Bytes contents,
                                             std::stop_token stop) {
  std::size_t offset = 0;
  const auto read_chunk = [&]() -> Task<Result<Bytes>> {
    Bytes chunk = contents.substr(offset, memtable_upload_chunk_bytes);
    offset += chunk.size();
    CO_RETURN_IF_ERROR(co_await uploader_.acquire_bandwidth(chunk.size(), stop));
    co_return chunk;
  };
  co_return co_await store.put_object(std::move(key), contents.size(), read_chunk, stop);
}

}  // namespace tabletdb::backup
