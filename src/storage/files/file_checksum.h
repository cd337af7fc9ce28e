// Checks the bytes of an SSTable, given in order, against its FileInfo.
#pragma once

#include <memory>

#include "base/result.h"
#include "storage/table/file_info.h"

struct XXH3_state_s;  // NOLINT(readability-identifier-naming)

namespace tabletdb::storage {

class FileChecksum {
 public:
  FileChecksum();

  void update(BytesView bytes);
  [[nodiscard]] std::uint64_t get_size_bytes() const { return size_bytes_; }
  // Fails with `corruption`.
  [[nodiscard]] Result<> verify(const FileInfo& info) const;

 private:
  std::shared_ptr<XXH3_state_s> state_;
  std::uint64_t size_bytes_ = 0;
};

}  // namespace tabletdb::storage
