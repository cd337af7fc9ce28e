#include "storage/files/file_checksum.h"

#include <xxhash.h>

namespace tabletdb::storage {

FileChecksum::FileChecksum() : state_(XXH3_createState(), XXH3_freeState) { XXH3_64bits_reset(state_.get()); }

void FileChecksum::update(BytesView bytes) {
  XXH3_64bits_update(state_.get(), bytes.data(), bytes.size());
  size_bytes_ += bytes.size();
}

Result<> FileChecksum::verify(const FileInfo& info) const {
  const std::uint64_t checksum = XXH3_64bits_digest(state_.get());
  if (size_bytes_ != info.size_bytes || checksum != info.checksum) {
    return make_error(ErrorCode::corruption,
                      "file {} has {} bytes with checksum {:016x}; expected {} bytes with checksum {:016x}",
                      info.id, size_bytes_, checksum, info.size_bytes, info.checksum);
  }
  return {};
}

}  // namespace tabletdb::storage
