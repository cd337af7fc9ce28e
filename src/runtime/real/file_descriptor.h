// Owns a file descriptor. The destructor calls close(), which blocks for a regular file that was unlinked.
#pragma once

#include <utility>

#include <unistd.h>

namespace tabletdb::real {

class FileDescriptor {
 public:
  // A negative `number` gives an empty descriptor.
  explicit FileDescriptor(int number = -1) : number_(number) {}
  FileDescriptor(FileDescriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_open()) {
      ::close(number_);
    }
  }

  [[nodiscard]] bool is_open() const { return number_ >= 0; }
  [[nodiscard]] int get_number() const { return number_; }
  // The caller closes the result.
  [[nodiscard]] int release() { return std::exchange(number_, -1); }

 private:
  int number_;
};

}  // namespace tabletdb::real
