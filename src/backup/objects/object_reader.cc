#include "backup/objects/object_reader.h"

#include <map>

#include "backup/objects/file_object.h"

namespace tabletdb::backup {

namespace {

// A request to S3 takes tens of milliseconds, so a scan reads large blocks, and some ahead of its position.
constexpr std::uint64_t object_block_bytes = mebibyte;
constexpr std::uint64_t read_ahead_block_count = 3;
constexpr std::uint64_t max_buffered_object_bytes = 16 * mebibyte;
// Smaller reads are those of index nodes, which say nothing about the position of the scan.
constexpr std::size_t min_object_scan_bytes = 32 * kibibyte;

}  // namespace

class ObjectReader::ObjectSource final : public storage::ByteSource {
 public:
  ObjectSource(ObjectReader& reader, const storage::FileInfo& file) : reader_(reader), file_(file) {}

  Task<Result<Bytes>> read(std::uint64_t offset, std::size_t size) override {
    const std::uint64_t end_offset = std::min(offset + size, file_.size_bytes);
    // The end of a file is read first, for its index.
    if (file_.size_bytes <= object_block_bytes ||
        (size >= min_object_scan_bytes && end_offset < file_.size_bytes)) {
      advance_window(offset / object_block_bytes);
    }
    Bytes bytes;
    while (offset < end_offset && blocks_.contains(offset / object_block_bytes)) {
      const std::shared_ptr<Block> block = blocks_.at(offset / object_block_bytes);
      co_await block->fetched.wait_until([&] { return block->bytes.has_value(); });
      if (!*block->bytes) {
        co_return *block->bytes;
      }
      const BytesView part =
          BytesView(**block->bytes).substr(offset % object_block_bytes, end_offset - offset);
      bytes += part;
      offset += part.size();
    }
    if (offset < end_offset) {
      CO_ASSIGN_OR_RETURN(const Bytes part, co_await download(reader_, file_, offset, end_offset - offset));
      bytes += part;
    }
    co_return bytes;
  }

  void report_corruption(const Error& /*error*/) override { reader_.corrupt_file_ = file_.id; }

  void advance_window(std::uint64_t first_index) {
    blocks_.erase(blocks_.begin(), blocks_.lower_bound(first_index));
    for (std::uint64_t index = first_index;
         index <= first_index + read_ahead_block_count && index * object_block_bytes < file_.size_bytes;
         ++index) {
      if (blocks_.contains(index)) {
        continue;
      }
      const std::uint64_t offset = index * object_block_bytes;
      const std::uint64_t size = std::min(object_block_bytes, file_.size_bytes - offset);
      std::optional<Semaphore::Permit> memory = reader_.buffer_bytes_.try_acquire(size);
      if (!memory) {
        return;
      }
      auto block = std::make_shared<Block>(offset, size, *std::move(memory));
      if (reader_.tasks_.spawn(fetch_block(reader_, file_, block))) {
        blocks_.emplace(index, std::move(block));
      }
    }
  }

 private:
  struct Block {
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
    Semaphore::Permit memory;
    std::optional<Result<Bytes>> bytes;
    Condition fetched;
  };

  static Task<Result<Bytes>> download(ObjectReader& reader, storage::FileInfo file, std::uint64_t offset,
                                      std::size_t size) {
    const Generation generation = find_generation(reader.generations_, file.id);
    CO_ASSIGN_OR_RETURN(Bytes bytes,
                        co_await read_file_range(reader.store_, file, generation, offset, size,
                                                 reader.tasks_.get_stop_token(), reader.retry_timeout_));
    reader.downloaded_bytes_ += size;
    co_return bytes;
  }

  static Task<> fetch_block(ObjectReader& reader, storage::FileInfo file, std::shared_ptr<Block> block) {
    block->bytes = co_await download(reader, file, block->offset, block->size);
    block->fetched.notify_all();
  }

  ObjectReader& reader_;
  storage::FileInfo file_;
  std::map<std::uint64_t, std::shared_ptr<Block>> blocks_;  // By index.
};

ObjectReader::ObjectReader(ObjectStore& store, GenerationMap generations, TaskContext context,
                           const std::stop_token& stop, Duration retry_timeout)
    : store_(store),
      generations_(std::move(generations)),
      retry_timeout_(retry_timeout),
      tasks_(context),
      stop_callback_(stop, [this] { tasks_.begin_close(); }),
      buffer_bytes_(max_buffered_object_bytes) {}

std::vector<storage::SourceFile> ObjectReader::open_files(std::span<const storage::FileInfo> files) {
  std::vector<storage::SourceFile> sources;
  for (const storage::FileInfo& file : files) {
    auto source = std::make_shared<ObjectSource>(*this, file);
    // A merge opens its inputs one after the other.
    if (file.size_bytes <= object_block_bytes / 4) {
      source->advance_window(0);
    }
    sources.push_back({file, std::move(source)});
  }
  return sources;
}

Task<Error> ObjectReader::describe_failure(Error error) {
  if (!corrupt_file_) {
    co_return error;
  }
  const ObjectId object{*corrupt_file_, find_generation(generations_, *corrupt_file_)};
  co_return co_await mark_object_corrupt(store_, object, std::move(error), tasks_.get_stop_token());
}

}  // namespace tabletdb::backup
