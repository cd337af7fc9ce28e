// Streams over sets of pinned files. Single shard.
#pragma once

#include <functional>
#include <ranges>
#include <set>

#include "storage/files/file_pin.h"
#include "storage/table/sstable_reader.h"

namespace tabletdb::storage {

// Returns the part of `command` within `range`, or nothing if it has no token there that is still to be read.
[[nodiscard]] std::optional<ReadCommand> clip_command(ReadCommand command, TabletRange range);
[[nodiscard]] ReadCommand create_scan_command(TabletRange range);

[[nodiscard]] inline bool overlaps(const FileInfo& file, Token first_token, Token last_token) {
  return file.first_token <= last_token && first_token <= file.last_token;
}
[[nodiscard]] inline bool is_within(const FileInfo& file, TabletRange range) {
  return range.contains(file.first_token) && range.contains(file.last_token);
}
[[nodiscard]] inline std::set<FileId> collect_ids(const std::vector<FileInfo>& files) {
  return std::ranges::to<std::set>(std::views::transform(files, &FileInfo::id));
}
// Sorting by this key puts the files of each run next to each other, in token order.
[[nodiscard]] inline auto get_run_order(const FileInfo& file) {
  return std::tuple(file.run, file.first_token, file.id);
}
[[nodiscard]] inline bool continues_run(const FileInfo& previous, const FileInfo& next) {
  return previous.run == next.run && previous.last_token < next.first_token;
}

struct FileStreamOptions {
  CachePolicy cache_policy = CachePolicy::use;
  // If set, awaited after each read with its size, up to the size of the file in total. An error fails the
  // stream.
  std::function<Task<Result<>>(std::uint64_t)> on_read;
};

[[nodiscard]] std::shared_ptr<ByteSource> create_byte_source(FilePin file);

// An SSTable that need not be on this shard's disk.
struct SourceFile {
  FileInfo info;
  std::shared_ptr<ByteSource> contents;
};

// Adds one stream for each run of `files`, which all belong to one replica.
void add_file_streams(SSTableReader& reader, std::vector<SourceFile> files, const ReadCommand& command,
                      CachePolicy cache_policy, std::vector<std::unique_ptr<PartitionStream>>& streams);

// Adds one stream for each run. It reads one file at a time, and releases each file's pin at its end.
void add_file_streams(SSTableReader& reader, std::vector<FilePin> files, const ReadCommand& command,
                      const FileStreamOptions& options,
                      std::vector<std::unique_ptr<PartitionStream>>& streams);

}  // namespace tabletdb::storage
