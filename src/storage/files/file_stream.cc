#include "storage/files/file_stream.h"

#include <algorithm>

namespace tabletdb::storage {

namespace {

class PinnedSource final : public ByteSource {
 public:
  PinnedSource(FilePin file, const FileStreamOptions& options)
      : file_(std::move(file)), on_read_(options.on_read) {}

  Task<Result<Bytes>> read(std::uint64_t offset, std::size_t size) override {
    return file_.needs_verification() ? verify_and_read(offset, size) : read_verified(offset, size);
  }
  void report_corruption(const Error& error) override { file_.mark_damaged(error); }

 private:
  Task<Result<Bytes>> read_verified(std::uint64_t offset, std::size_t size) {
    return on_read_ ? read_and_report(offset, size) : file_.read(offset, size);
  }

  Task<Result<Bytes>> verify_and_read(std::uint64_t offset, std::size_t size) {
    CO_RETURN_IF_ERROR(co_await file_.wait_for_verification());
    co_return co_await read_verified(offset, size);
  }

  Task<Result<Bytes>> read_and_report(std::uint64_t offset, std::size_t size) {
    CO_ASSIGN_OR_RETURN(Bytes bytes, co_await file_.read(offset, size));
    // The reader reads the end of a file twice.
    const std::uint64_t new_bytes =
        std::min<std::uint64_t>(bytes.size(), file_.get_info().size_bytes - reported_bytes_);
    reported_bytes_ += new_bytes;
    CO_RETURN_IF_ERROR(co_await on_read_(new_bytes));
    co_return bytes;
  }

  FilePin file_;
  std::function<Task<Result<>>(std::uint64_t)> on_read_;
  std::uint64_t reported_bytes_ = 0;
};

class RunStream final : public PartitionStream {
 public:
  RunStream(SSTableReader& reader, std::vector<SourceFile> files, ReadCommand command,
            CachePolicy cache_policy)
      : reader_(reader),
        files_(std::move(files)),
        command_(std::move(command)),
        cache_policy_(cache_policy) {}

  Task<Result<std::optional<PartitionChunk>>> read_chunk() override {
    while (current_ || next_index_ < files_.size()) {
      if (!current_) {
        SourceFile& file = files_[next_index_++];
        current_ = reader_.create_stream(std::move(file.contents), file.info, command_, cache_policy_);
      }
      current_->set_chunk_format(get_chunk_format());
      if (auto chunk = co_await current_->read_chunk(); !chunk || *chunk) {
        co_return chunk;
      }
      current_.reset();
    }
    co_return std::nullopt;
  }

  void skip_offered_block() override { current_->skip_offered_block(); }

 private:
  SSTableReader& reader_;
  std::vector<SourceFile> files_;
  ReadCommand command_;
  CachePolicy cache_policy_;
  std::size_t next_index_ = 0;
  std::unique_ptr<PartitionStream> current_;
};

}  // namespace

std::optional<ReadCommand> clip_command(ReadCommand command, TabletRange range) {
  const Token start_token = command.get_start_token();
  if (start_token > range.get_last_token() || command.last_token < range.get_first_token()) {
    return std::nullopt;
  }
  if (start_token < range.get_first_token()) {
    command.resume_after.reset();
  }
  command.first_token = std::max(command.first_token, range.get_first_token());
  command.last_token = std::min(command.last_token, range.get_last_token());
  return command;
}

std::shared_ptr<ByteSource> create_byte_source(FilePin file) {
  return std::make_shared<PinnedSource>(std::move(file), FileStreamOptions());
}

ReadCommand create_scan_command(TabletRange range) {
  return {.first_token = range.get_first_token(), .last_token = range.get_last_token()};
}

void add_file_streams(SSTableReader& reader, std::vector<SourceFile> files, const ReadCommand& command,
                      CachePolicy cache_policy, std::vector<std::unique_ptr<PartitionStream>>& streams) {
  std::ranges::sort(files, {}, [](const SourceFile& file) { return get_run_order(file.info); });
  for (auto begin = files.begin(); begin != files.end();) {
    auto end = std::next(begin);
    while (end != files.end() && continues_run(std::prev(end)->info, end->info)) {
      ++end;
    }
    // A read that uses the cache is short, so a single file need not be released early.
    if (end == std::next(begin) && cache_policy == CachePolicy::use) {
      streams.push_back(reader.create_stream(std::move(begin->contents), begin->info, command, cache_policy));
    } else {
      std::vector<SourceFile> run(std::move_iterator{begin}, std::move_iterator{end});
      streams.push_back(std::make_unique<RunStream>(reader, std::move(run), command, cache_policy));
    }
    begin = end;
  }
}

void add_file_streams(SSTableReader& reader, std::vector<FilePin> files, const ReadCommand& command,
                      const FileStreamOptions& options,
                      std::vector<std::unique_ptr<PartitionStream>>& streams) {
  std::vector<SourceFile> sources;
  sources.reserve(files.size());
  for (FilePin& file : files) {
    const FileInfo info = file.get_info();
    sources.push_back({info, std::make_shared<PinnedSource>(std::move(file), options)});
  }
  add_file_streams(reader, std::move(sources), command, options.cache_policy, streams);
}

}  // namespace tabletdb::storage
