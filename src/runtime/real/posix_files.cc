#include "runtime/real/posix_files.h"

#include <algorithm>

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "runtime/system_error.h"

namespace tabletdb::real {

Result<> check_status(int status, std::string_view action, std::string_view path) {
  if (status < 0) {
    return make_file_error(-status, action, path);
  }
  return {};
}

int get_open_flags(OpenMode mode) {
  return O_CLOEXEC | (mode == OpenMode::read ? O_RDONLY : O_RDWR) |
         (mode == OpenMode::create_new ? O_CREAT | O_EXCL : 0);
}

Result<std::vector<std::string>> read_directory(const std::string& path,
                                                std::optional<std::filesystem::directory_iterator>& entry,
                                                std::size_t max_name_count) {
  std::vector<std::string> names;
  std::error_code error;
  if (!entry) {
    entry.emplace(path, error);
  }
  for (; !error && *entry != std::default_sentinel && names.size() < max_name_count;
       entry->increment(error)) {
    names.push_back((*entry)->path().filename());
  }
  RETURN_IF_ERROR(check_status(-error.value(), "list directory", path));
  std::ranges::sort(names);
  return names;
}

// Not cachestat(), which needs Linux 6.5, and not a read with RWF_NOWAIT, which starts the I/O.
std::uint64_t count_nonresident_bytes(int descriptor, std::uint64_t offset, std::uint64_t size) {
  struct stat status{};
  if (fstat(descriptor, &status) != 0 || std::cmp_greater_equal(offset, status.st_size)) {
    return 0;
  }
  const auto page_bytes = static_cast<std::uint64_t>(getpagesize());
  const std::uint64_t mapped_bytes = (offset % page_bytes) + std::min(size, status.st_size - offset);
  std::vector<unsigned char> page_states((mapped_bytes + page_bytes - 1) / page_bytes);
  if (void* address = mmap(nullptr, mapped_bytes, PROT_NONE, MAP_SHARED, descriptor,
                           static_cast<off_t>(offset - (offset % page_bytes)));
      address != MAP_FAILED) {
    mincore(address, mapped_bytes, page_states.data());
    munmap(address, mapped_bytes);
  }
  return page_bytes *
         std::ranges::count_if(page_states, [](unsigned char state) { return (state & 1) == 0; });
}

Result<FileSystemSpace> read_file_system_space(const std::string& path) {
  struct statvfs space{};
  if (statvfs(path.c_str(), &space) != 0) {
    return make_file_error(errno, "get the free space of", path);
  }
  return FileSystemSpace{space.f_blocks * space.f_frsize, space.f_bavail * space.f_frsize};
}

}  // namespace tabletdb::real
