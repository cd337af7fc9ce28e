#include "storage/core/live_set.h"

#include <algorithm>

namespace tabletdb::storage {
namespace {

FileId get_pinned_id(const FilePin& file) { return file.get_info().id; }

}  // namespace

void LiveSet::Totals::add_file(const FileInfo& file) {
  size_bytes += round_up_to_blocks(file.size_bytes);
  min_expiry_time = std::min(min_expiry_time, file.min_expiry_time);
  hash += hash_value(file.id);
}

bool LiveSet::contains(FileId id) const { return std::ranges::contains(files_, id, get_pinned_id); }

void LiveSet::add_file(FilePin file) { totals_.add_file(files_.emplace_back(std::move(file)).get_info()); }

void LiveSet::remove_files(const std::vector<FileInfo>& files) {
  if (files.empty()) {
    return;
  }
  for (const FileInfo& removed : files) {
    if (const auto file = std::ranges::find(files_, removed.id, get_pinned_id); file != files_.end()) {
      file->set_dropped_state(FileState::compacted);
      files_.erase(file);
    }
  }
  totals_ = {};
  for (const FilePin& file : files_) {
    totals_.add_file(file.get_info());
  }
}

std::vector<FilePin> LiveSet::take_files() {
  totals_ = {};
  return std::exchange(files_, {});
}

}  // namespace tabletdb::storage
