#include "runtime/real/shared_memory.h"

#include <cerrno>

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "runtime/real/file_descriptor.h"
#include "runtime/system_error.h"

namespace tabletdb::real {

std::vector<std::uint64_t> SharedMemory::read_segment(const std::string& name) {
  // Every user may create files in the directory, also a FIFO.
  const FileDescriptor file(::shm_open(("/" + name).c_str(), O_RDONLY | O_NONBLOCK, 0));
  struct stat status{};
  if (!file.is_open() || ::fstat(file.get_number(), &status) != 0 || status.st_uid != ::geteuid()) {
    return {};
  }
  std::vector<std::uint64_t> words(status.st_size / sizeof(std::uint64_t));
  if (::read(file.get_number(), words.data(), words.size() * sizeof(std::uint64_t)) != status.st_size) {
    return {};
  }
  return words;
}

Result<MachineMemory::Segment> SharedMemory::create_segment(const std::string& name, std::size_t word_count) {
  remove_segment(name);
  const FileDescriptor file(::shm_open(("/" + name).c_str(), O_RDWR | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR));
  if (!file.is_open()) {
    return make_file_error(errno, "create the shared memory", name);
  }
  const std::size_t size_bytes = word_count * sizeof(std::uint64_t);
  // Otherwise a store would raise SIGBUS if the file system is full.
  if (const int error = ::posix_fallocate(file.get_number(), 0, static_cast<off_t>(size_bytes)); error != 0) {
    return make_file_error(error, "allocate the shared memory", name);
  }
  void* address = ::mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get_number(), 0);
  if (address == MAP_FAILED) {
    return make_file_error(errno, "map the shared memory", name);
  }
  return Segment(static_cast<std::uint64_t*>(address),
                 [size_bytes](std::uint64_t* words) { ::munmap(words, size_bytes); });
}

void SharedMemory::remove_segment(const std::string& name) { ::shm_unlink(("/" + name).c_str()); }

}  // namespace tabletdb::real
