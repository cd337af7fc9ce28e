#include "simulation/simulated_disk.h"

#include <algorithm>
#include <cerrno>
#include <ranges>

#include "runtime/path.h"
#include "runtime/system_error.h"
#include "simulation/inode.h"

namespace tabletdb::simulation {

namespace {

constexpr std::uint64_t block_bytes = 4 * kibibyte;

std::uint64_t get_allocated_bytes(const Inode& inode) {
  const bool is_referenced = inode.link_count > 0 || inode.open_count > 0;
  return is_referenced ? (inode.get_contents().size() + block_bytes - 1) / block_bytes * block_bytes : 0;
}

std::string join_path(const std::string& directory, const std::string& name) {
  return directory == "." ? name : normalize_path(directory + "/" + name);
}

}  // namespace

SimulatedDisk::SimulatedDisk() { erase(); }

void SimulatedDisk::update_inode(Inode& inode, const auto& mutate) {
  used_bytes_ -= get_allocated_bytes(inode);
  mutate();
  used_bytes_ += get_allocated_bytes(inode);
}

void SimulatedDisk::change_link_count(Inode& inode, int difference) {
  update_inode(inode, [&] { inode.link_count += difference; });
}

bool SimulatedDisk::has_file(const std::string& path) const { return find_inode(path).has_value(); }

std::vector<std::string> SimulatedDisk::list_files(const std::string& directory) const {
  std::vector<std::string> paths;
  if (const auto found = find_directory(directory)) {
    for (const std::string& name : std::views::keys((*found)->files)) {
      paths.push_back(join_path(directory, name));
    }
    for (const std::string& name : (*found)->subdirectory_names) {
      paths.append_range(list_files(join_path(directory, name)));
    }
  }
  std::ranges::sort(paths);
  return paths;
}

Result<Bytes> SimulatedDisk::get_file_contents(const std::string& path) const {
  ASSIGN_OR_RETURN(const auto inode, find_inode(path));
  return inode->get_contents();
}

Result<FileStatus> SimulatedDisk::get_file_status(const std::string& path) const {
  if (find_directory(path)) {
    return FileStatus{.size_bytes = block_bytes, .link_count = 2};
  }
  ASSIGN_OR_RETURN(const auto inode, find_inode(path));
  return FileStatus{inode->get_contents().size(), inode->get_number(), inode->link_count};
}

void SimulatedDisk::flip_bit(const std::string& path, std::uint64_t offset) {
  find_inode(path).value()->flip_bit(offset);
}

void SimulatedDisk::erase() {
  for (const auto& directory : std::views::values(directories_)) {
    for (const auto& inode : std::views::values(directory->files)) {
      change_link_count(*inode, -1);
    }
  }
  directories_.clear();
  directories_["/"] = std::make_unique<Directory>();
  directories_["."] = std::make_unique<Directory>();
}

SimulatedDisk::Image SimulatedDisk::create_image() const {
  Image image;
  for (const auto& [path, directory] : directories_) {
    image.directories.push_back(path);
    for (const auto& [name, inode] : directory->files) {
      image.inode_numbers[join_path(path, name)] = inode->get_number();
      image.contents.try_emplace(inode->get_number(), inode->get_contents());
    }
  }
  return image;
}

void SimulatedDisk::restore_image(const Image& image) {
  erase();
  for (const std::string& path : image.directories) {
    create_directories(path).value();
  }
  std::map<std::uint64_t, std::shared_ptr<Inode>> inodes;
  for (const auto& [number, contents] : image.contents) {
    Inode& inode = *(inodes[number] = std::make_shared<Inode>(next_inode_number_++));
    inode.write(0, contents);
    inode.complete_sync(inode.get_write_count());
  }
  for (const auto& [path, number] : image.inode_numbers) {
    const Location location = find_location(path).value();
    change_directory(*location.directory, {.added_name = location.name, .added_inode = inodes[number]});
  }
  for (const std::string& path : image.directories) {
    sync_directory(path, UINT64_MAX).value();
  }
}

void SimulatedDisk::lose_power(Random& random) {
  PowerLoss names_power_loss(random);
  for (const auto& directory : std::views::values(directories_)) {
    for (const DirectoryChange& change : directory->unsynced_changes) {
      if (!change.survives_only_if_synced && names_power_loss.choose_survival()) {
        apply_change(directory->durable_files, change);
      }
    }
    directory->synced_change_count += directory->unsynced_changes.size();
    directory->unsynced_changes.clear();
    for (const auto& inode : std::views::values(directory->files)) {
      change_link_count(*inode, -1);
    }
    directory->files = directory->durable_files;
    for (const auto& inode : std::views::values(directory->files)) {
      change_link_count(*inode, 1);
      PowerLoss contents_power_loss(random);
      update_inode(*inode, [&] { inode->lose_power(contents_power_loss); });
    }
  }
}

Result<> SimulatedDisk::run_fault_hook(std::string_view operation, const std::string& path) const {
  // The reference keeps a hook alive that replaces itself.
  const std::shared_ptr<FaultHook> hook = fault_hook_;
  return hook && *hook ? (*hook)(operation, path) : Result<>();
}

Result<std::shared_ptr<Inode>> SimulatedDisk::open_inode(const std::string& path, OpenMode mode) {
  if (mode == OpenMode::create_new) {
    ASSIGN_OR_RETURN(const Location location, find_unused_location(path));
    change_directory(*location.directory, {.added_name = location.name,
                                           .added_inode = std::make_shared<Inode>(next_inode_number_++)});
  }
  ASSIGN_OR_RETURN(auto inode, find_inode(path));
  ++inode->open_count;
  return inode;
}

void SimulatedDisk::close_inode(Inode& inode) {
  update_inode(inode, [&] { --inode.open_count; });
}

Result<> SimulatedDisk::write_inode(Inode& inode, const std::string& path, std::uint64_t offset,
                                    BytesView bytes) {
  const std::uint64_t free_block_count =
      (capacity_bytes_ - std::min(capacity_bytes_, used_bytes_)) / block_bytes;
  const std::uint64_t max_file_size = get_allocated_bytes(inode) + free_block_count * block_bytes;
  const BytesView prefix = bytes.substr(0, max_file_size - std::min(max_file_size, offset));
  update_inode(inode, [&] { inode.write(offset, prefix); });
  if (prefix.size() < bytes.size()) {
    return make_file_error(ENOSPC, "write", path);
  }
  return {};
}

void SimulatedDisk::truncate_inode(Inode& inode, std::uint64_t size) {
  update_inode(inode, [&] { inode.truncate(size); });
}

Result<> SimulatedDisk::remove_file(const std::string& path) {
  if (path.ends_with('/')) {
    ASSIGN_OR_RETURN(const auto names, list_directory(path));
    if (!names.empty()) {
      return make_file_error(ENOTEMPTY, "remove", path);
    }
    ASSIGN_OR_RETURN(const Location location, find_location(normalize_path(path)));
    location.directory->subdirectory_names.erase(location.name);
    directories_.erase(normalize_path(path));
    return {};
  }
  RETURN_IF_ERROR(find_inode(path));
  ASSIGN_OR_RETURN(const Location location, find_location(path));
  change_directory(*location.directory, {.removed_name = location.name});
  return {};
}

Result<> SimulatedDisk::rename_file(const std::string& old_path, const std::string& new_path) {
  ASSIGN_OR_RETURN(const auto inode, find_inode(old_path));
  ASSIGN_OR_RETURN(const Location source, find_location(old_path));
  ASSIGN_OR_RETURN(const Location target, find_location(new_path));
  if (target.directory->subdirectory_names.contains(target.name)) {
    return make_file_error(EISDIR, "rename to", new_path);
  }
  if (find_inode(new_path).value_or(nullptr) == inode) {
    return {};  // POSIX: two links to one inode both remain.
  }
  if (source.directory == target.directory) {
    change_directory(*target.directory, {source.name, target.name, inode});
  } else {
    change_directory(*target.directory, {.added_name = target.name, .added_inode = inode});
    change_directory(*source.directory, {.removed_name = source.name, .survives_only_if_synced = true});
  }
  return {};
}

Result<> SimulatedDisk::link_file(const std::string& existing_path, const std::string& new_path) {
  ASSIGN_OR_RETURN(const auto inode, find_inode(existing_path));
  ASSIGN_OR_RETURN(const Location target, find_unused_location(new_path));
  change_directory(*target.directory, {.added_name = target.name, .added_inode = inode});
  return {};
}

Result<> SimulatedDisk::create_directories(const std::string& path) {
  if (find_directory(path)) {
    return {};
  }
  RETURN_IF_ERROR(create_directories(split_path(path).directory));
  ASSIGN_OR_RETURN(const Location location, find_unused_location(path));
  location.directory->subdirectory_names.insert(location.name);
  directories_[normalize_path(path)] = std::make_unique<Directory>();
  return {};
}

Result<std::vector<std::string>> SimulatedDisk::list_directory(const std::string& path) const {
  ASSIGN_OR_RETURN(const Directory* directory, find_directory(path));
  std::vector<std::string> names;
  std::ranges::merge(std::views::keys(directory->files), directory->subdirectory_names,
                     std::back_inserter(names));
  return names;
}

Result<std::uint64_t> SimulatedDisk::get_directory_change_count(const std::string& path) const {
  ASSIGN_OR_RETURN(const Directory* directory, find_directory(path));
  return directory->synced_change_count + directory->unsynced_changes.size();
}

Result<> SimulatedDisk::sync_directory(const std::string& path, std::uint64_t change_count) {
  ASSIGN_OR_RETURN(Directory * directory, find_directory(path));
  auto& changes = directory->unsynced_changes;
  auto change = changes.begin();
  for (; change != changes.end() && directory->synced_change_count < change_count; ++change) {
    apply_change(directory->durable_files, *change);
    ++directory->synced_change_count;
  }
  changes.erase(changes.begin(), change);
  return {};
}

Result<FileSystemSpace> SimulatedDisk::get_space(const std::string& path) const {
  RETURN_IF_ERROR(get_file_status(path));
  return FileSystemSpace{capacity_bytes_, capacity_bytes_ - std::min(capacity_bytes_, used_bytes_)};
}

Result<SimulatedDisk::Directory*> SimulatedDisk::find_directory(const std::string& path) const {
  const auto found = directories_.find(normalize_path(path));
  if (found == directories_.end()) {
    return make_file_error(ENOENT, "open directory", path);
  }
  return found->second.get();
}

Result<SimulatedDisk::Location> SimulatedDisk::find_location(const std::string& path) const {
  PathParts parts = split_path(path);
  const auto found = directories_.find(parts.directory);
  if (found == directories_.end() || parts.name.empty()) {
    return make_file_error(ENOENT, "access", path);
  }
  return Location{found->second.get(), std::move(parts.name)};
}

Result<SimulatedDisk::Location> SimulatedDisk::find_unused_location(const std::string& path) const {
  ASSIGN_OR_RETURN(Location location, find_location(path));
  if (location.directory->files.contains(location.name) ||
      location.directory->subdirectory_names.contains(location.name)) {
    return make_file_error(EEXIST, "create", path);
  }
  return location;
}

Result<std::shared_ptr<Inode>> SimulatedDisk::find_inode(const std::string& path) const {
  ASSIGN_OR_RETURN(const Location location, find_location(path));
  const auto found = location.directory->files.find(location.name);
  if (found == location.directory->files.end()) {
    return make_file_error(location.directory->subdirectory_names.contains(location.name) ? EISDIR : ENOENT,
                           "access", path);
  }
  return found->second;
}

void SimulatedDisk::change_directory(Directory& directory, DirectoryChange change) {
  for (const std::string* name : {&change.removed_name, &change.added_name}) {
    if (const auto found = directory.files.find(*name); found != directory.files.end()) {
      change_link_count(*found->second, -1);
    }
  }
  if (change.added_inode) {
    change_link_count(*change.added_inode, 1);
  }
  apply_change(directory.files, change);
  directory.unsynced_changes.push_back(std::move(change));
}

void SimulatedDisk::apply_change(Entries& files, const DirectoryChange& change) {
  files.erase(change.removed_name);
  if (change.added_inode) {
    files[change.added_name] = change.added_inode;
  }
}

}  // namespace tabletdb::simulation
