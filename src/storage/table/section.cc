#include "storage/table/section.h"

#include <xxhash.h>

#include "base/codec.h"

namespace tabletdb::storage {
namespace {

constexpr BytesView magic = "tdbs";

std::uint64_t compute_section_checksum(BytesView contents, std::uint64_t seed) {
  return XXH3_64bits_withSeed(contents.begin(), contents.size(), seed);
}

}  // namespace

std::uint64_t compute_checksum_salt(FileId file) { return compute_section_checksum(encode(file), 0); }

void append_section_checksum(Bytes& contents, std::uint64_t seed) {
  ByteWriter(contents).write_little_endian(compute_section_checksum(contents, seed));
}

std::optional<BytesView> verify_section(BytesView section, std::uint64_t seed) {
  ByteReader reader(section);
  const BytesView contents = reader.read_raw(section.size() - sizeof(std::uint64_t));
  if (reader.read_little_endian<std::uint64_t>() != compute_section_checksum(contents, seed) ||
      reader.has_failed()) {
    return std::nullopt;
  }
  return contents;
}

Bytes encode_footer(std::uint64_t root_size, std::uint32_t version) {
  Bytes contents;
  ByteWriter writer(contents);
  writer.write_little_endian(root_size);
  writer.write_little_endian(version);
  writer.write_raw(magic);
  return contents;
}

Result<std::uint64_t> decode_footer(BytesView contents) {
  ByteReader reader(contents);
  const auto root_size = reader.read_little_endian<std::uint64_t>();
  const auto version = reader.read_little_endian<std::uint32_t>();
  if (reader.get_remaining() != magic) {
    return make_error(ErrorCode::corruption, "the footer does not end with \"{}\"", magic);
  }
  if (version == 0 || version > sstable_format_version) {
    return make_error(ErrorCode::unsupported,
                      "its format version is {}, but this release reads versions 1 to {}", version,
                      sstable_format_version);
  }
  return root_size;
}

}  // namespace tabletdb::storage
