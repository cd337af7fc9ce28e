// SSTables in memory, for tests and benchmarks.
#pragma once

#include "storage/files/file_stream.h"
#include "storage/table/sstable_writer.h"

namespace tabletdb::storage {

struct MemoryFile final : ByteSource {
  Bytes contents;
  FileInfo info;
  std::size_t read_count = 0;
  std::size_t read_bytes = 0;
  std::optional<Error> read_error;

  Task<Result<Bytes>> read(std::uint64_t offset, std::size_t size) override {
    if (read_error) {
      co_return std::unexpected(*read_error);
    }
    ++read_count;
    read_bytes += size;
    co_return contents.substr(std::min(offset, contents.size()), size);
  }
};

// Each file that one SSTableReader reads needs its own `file_number`.
inline std::shared_ptr<MemoryFile> write_memory_file(std::span<const PartitionChunk> chunks,
                                                     std::uint64_t file_number = 1,
                                                     bool has_digests = false) {
  auto file = std::make_shared<MemoryFile>();
  SSTableWriter writer({0, file_number}, {1, 1}, has_digests);
  for (const PartitionChunk& chunk : chunks) {
    writer.add_chunk(chunk);
    file->contents += writer.take_output();
  }
  const FinishedSSTable finished = writer.finish();
  file->contents += finished.tail;
  file->info = finished.info;
  return file;
}

inline std::vector<SourceFile> list_source_files(const std::vector<std::shared_ptr<MemoryFile>>& files) {
  return {std::from_range,
          files | std::views::transform([](const auto& file) { return SourceFile{file->info, file}; })};
}

inline ReadCommand make_partition_command(const PartitionKey& key) {
  return {.first_token = key.token, .last_token = key.token, .partition_key = key.bytes};
}

}  // namespace tabletdb::storage
