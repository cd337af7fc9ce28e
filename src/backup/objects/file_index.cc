#include "backup/objects/file_index.h"

#include <xxhash.h>

#include "backup/objects/damage_marker.h"

namespace tabletdb::backup {

namespace {

// Exact for sizes below about 256 MiB. The modulus is a prime.
std::uint32_t hash_file_size(std::uint64_t size_bytes) { return size_bytes % ((1U << 28U) - 57); }

}  // namespace

FileIndex::Position FileIndex::find_position(FileId file) const {
  const XXH128_hash_t hash = XXH3_128bits(&file, sizeof file);
  Position position{Fingerprint(hash.high64 >> 32U, hash.high64), hash.low64 % partition_count};
  const std::vector<Entry>& partition = partitions_[position.partition_index];
  const auto entry = std::ranges::lower_bound(partition, position.fingerprint, {}, &Entry::fingerprint);
  position.entry_index = entry - partition.begin();
  position.is_found = entry != partition.end() && entry->fingerprint == position.fingerprint;
  return position;
}

bool FileIndex::add_file(const storage::FileInfo& file) {
  const Position position = find_position(file.id);
  std::vector<Entry>& partition = partitions_[position.partition_index];
  if (position.is_found) {
    partition[position.entry_index].is_obsolete = 0;
    return false;
  }
  if (partition.size() == partition.capacity()) {
    // Doubling would leave up to half of the memory unused.
    partition.reserve(partition.size() + (partition.size() / 8) + 4);
  }
  partition.insert(partition.begin() + position.entry_index,
                   {position.fingerprint, 0, hash_file_size(file.size_bytes)});
  ++file_count_;
  total_bytes_ += file.size_bytes;
  return true;
}

bool FileIndex::remove_file(const storage::FileInfo& file) {
  const Position position = find_position(file.id);
  if (position.is_found) {
    std::vector<Entry>& partition = partitions_[position.partition_index];
    partition.erase(partition.begin() + position.entry_index);
    --file_count_;
    total_bytes_ -= file.size_bytes;
  }
  return position.is_found;
}

Task<Result<>> FileIndex::add_files(const BackupManifest& manifest) {
  return visit_captures(manifest,
                        [this](const Capture& /*capture*/, std::span<const storage::FileInfo> files) {
                          std::ranges::for_each(files, std::bind_front(&FileIndex::add_file, this));
                        });
}

Task<Result<>> FileIndex::find_stored_files(ObjectStore& store, WallTime start_time, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto damaged_objects, co_await list_damaged_objects(store, stop));
  co_await visit_partitions([](std::vector<Entry>& partition) {
    for (Entry& entry : partition) {
      entry.is_listed = 0;
    }
  });
  const auto mark_listed = [&](std::string_view key, std::uint64_t size_bytes) {
    const std::optional<ObjectId> object = parse_file_key(key);
    if (!object || damaged_objects.contains(*object)) {
      return;
    }
    if (const Position position = find_position(object->file); position.is_found) {
      Entry& entry = partitions_[position.partition_index][position.entry_index];
      if (entry.size_hash == hash_file_size(size_bytes) && entry.generation == object->generation) {
        entry.is_listed = 1;
      }
    }
  };
  CO_RETURN_IF_ERROR(
      co_await store.visit_reusable_objects(std::string(files_directory), start_time, mark_listed, stop));
  co_await visit_partitions([](std::vector<Entry>& partition) {
    for (Entry& entry : partition) {
      entry.is_stored = entry.is_listed;
    }
  });
  co_return {};
}

bool FileIndex::set_generation(FileId file, Generation generation) {
  const Position position = find_position(file);
  if (!position.is_found) {
    return false;
  }
  Entry& entry = partitions_[position.partition_index][position.entry_index];
  if (std::exchange(entry.generation, generation) == generation) {
    return false;
  }
  entry.is_stored = 0;
  return true;
}

void FileIndex::set_pinned(FileId file) {
  if (const Position position = find_position(file); position.is_found) {
    partitions_[position.partition_index][position.entry_index].is_pinned = 1;
  }
}

bool FileIndex::is_pinned(FileId file) const {
  const Position position = find_position(file);
  return position.is_found && partitions_[position.partition_index][position.entry_index].is_pinned != 0;
}

Task<> FileIndex::clear_pins() {
  return visit_partitions([](std::vector<Entry>& partition) {
    std::ranges::for_each(partition, [](Entry& entry) { entry.is_pinned = 0; });
  });
}

Task<> FileIndex::visit_partitions(std::function<void(std::vector<Entry>&)> visit) {
  for (std::vector<Entry>& partition : partitions_) {
    if (partition.capacity() > 0) {
      visit(partition);
      co_await maybe_yield();
    }
  }
}

Task<Result<>> FileIndex::replace_files(std::function<Task<Result<>>()> add_files) {
  co_await visit_partitions([](std::vector<Entry>& partition) {
    std::ranges::for_each(partition, [](Entry& entry) { entry.is_obsolete = 1; });
  });
  CO_RETURN_IF_ERROR(co_await add_files());
  co_await visit_partitions([this](std::vector<Entry>& partition) {
    file_count_ -= std::erase_if(partition, [](const Entry& entry) { return entry.is_obsolete != 0; });
    partition.shrink_to_fit();
  });
  co_return {};
}

Task<> FileIndex::clear() {
  co_await visit_partitions([](std::vector<Entry>& partition) { partition = std::vector<Entry>(); });
  file_count_ = 0;
  total_bytes_ = 0;
}

Generation FileIndex::get_generation(FileId file) const {
  const Position position = find_position(file);
  return position.is_found ? partitions_[position.partition_index][position.entry_index].generation : 0;
}

bool FileIndex::is_stored(FileId file) const {
  const Position position = find_position(file);
  return position.is_found && partitions_[position.partition_index][position.entry_index].is_stored != 0;
}

}  // namespace tabletdb::backup
