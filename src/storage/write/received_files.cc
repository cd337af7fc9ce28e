#include "storage/write/received_files.h"

#include "storage/core/shard_core.h"

namespace tabletdb::storage {

Task<Result<std::unique_ptr<StagedFile>>> ReceivedFiles::take_file(FileInfo info, SpacePriority priority) {
  std::optional<PartialFile> recovered;
  if (auto node = entries_.extract(info.id)) {
    if (node.mapped().staged && node.mapped().staged->get_info() == info) {
      co_return std::move(node.mapped().staged);
    }
    recovered = std::move(node.mapped().recovered);
  }
  while (true) {
    StagingOptions options{.priority = priority, .partial = std::exchange(recovered, std::nullopt)};
    if (!options.partial) {
      options.partial = {
          shard_.registry.add_partial_file(info.id, FileId::generate(shard_.runtime.random), 0)};
    }
    auto staged = co_await StagedFile::create(shard_, info, std::move(options));
    if (staged || staged.error().code != ErrorCode::disk_full || entries_.empty()) {
      co_return staged;
    }
    entries_.clear();
    co_await shard_.registry.wait_for_deletions();
  }
}

void ReceivedFiles::retain_file(std::unique_ptr<StagedFile> file) {
  if (const FileId id = file->get_info().id; file->get_received_bytes() > get_received_bytes(id)) {
    add_entry(id, {.staged = std::move(file)});
  }
}

std::uint64_t ReceivedFiles::get_received_bytes(FileId file) const {
  const auto found = entries_.find(file);
  if (found == entries_.end()) {
    return 0;
  }
  const Entry& entry = found->second;
  return entry.staged ? entry.staged->get_received_bytes() : entry.recovered->size_bytes;
}

Task<Result<>> ReceivedFiles::recover(std::string directory) {
  FileSystem& file_system = shard_.runtime.file_system;
  CO_ASSIGN_OR_RETURN(const auto names, co_await file_system.list_directory(directory));
  for (const std::string_view name : names) {
    const std::string_view ids = name.substr(0, name.find(FileRegistry::partial_extension));
    const auto id = FileId::parse(ids.substr(0, ids.find('.')));
    const auto temporary_id = FileId::parse(ids.substr(ids.find('.') + 1));
    if (!name.ends_with(FileRegistry::partial_extension) || !id || !temporary_id) {
      continue;
    }
    const auto status = co_await file_system.get_file_status(fmt::format("{}/{}", directory, name));
    const std::uint64_t size_bytes = status ? status->size_bytes : 0;
    FilePin file = shard_.registry.add_partial_file(*id, *temporary_id, size_bytes);
    if (size_bytes > get_received_bytes(*id)) {
      add_entry(*id, {.recovered = PartialFile{std::move(file), size_bytes}});
    }
  }
  co_return {};
}

void ReceivedFiles::add_entry(FileId file, Entry entry) {
  entry.expiry_time = shard_.runtime.executor.get_time() + retention_time;
  entries_.insert_or_assign(file, std::move(entry));
  if (!is_expiring_) {
    is_expiring_ = shard_.tasks.spawn(expire_entries());
  }
}

Task<> ReceivedFiles::expire_entries() {
  while (co_await sleep_for(1s, shard_.tasks.get_stop_token())) {
    const TimePoint now = shard_.runtime.executor.get_time();
    std::erase_if(entries_, [&](const auto& element) { return element.second.expiry_time <= now; });
    if (entries_.empty()) {
      break;
    }
  }
  is_expiring_ = false;
}

}  // namespace tabletdb::storage
