// An SSTable is a sequence of sections: data blocks, index nodes and, last, the footer. Each ends with a
// checksum of its contents, its offset and its file's id, so intact but misplaced bytes are detected too.
// Pure functions.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/result.h"
#include "model/ids.h"

namespace tabletdb::storage {

inline constexpr std::uint32_t sstable_format_version = 3;
inline constexpr std::uint32_t sstable_format_version_without_digests = 2;
inline constexpr std::size_t footer_bytes = 24;

// Includes the checksum.
struct SectionLocation {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;

  [[nodiscard]] std::uint64_t get_end() const { return offset + size; }
  friend bool operator==(const SectionLocation&, const SectionLocation&) = default;
};

// The `seed` of a section is its offset plus this. In format version 1 it is only the offset.
[[nodiscard]] std::uint64_t compute_checksum_salt(FileId file);
void append_section_checksum(Bytes& contents, std::uint64_t seed);
// Returns the contents, or nothing if the checksum does not match.
[[nodiscard]] std::optional<BytesView> verify_section(BytesView section, std::uint64_t seed);

// The contents of the footer, which directly follows the root of the index.
[[nodiscard]] Bytes encode_footer(std::uint64_t root_size, std::uint32_t version);
// Returns the size of the root.
[[nodiscard]] Result<std::uint64_t> decode_footer(BytesView contents);

}  // namespace tabletdb::storage
