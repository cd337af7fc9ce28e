#include "base/codec.h"

#include <boost/core/demangle.hpp>

namespace tabletdb {

Result<> check_fully_decoded(const ByteReader& reader, std::size_t input_bytes) {
  if (const ByteReader::UnknownValue& unknown = reader.get_unknown_value(); unknown.type != nullptr) {
    return make_error(ErrorCode::corruption,
                      "malformed encoding of {} bytes: {} is no enumerator or alternative of {} in format "
                      "version {}",
                      input_bytes, unknown.number, boost::core::demangle(unknown.type->name()),
                      reader.get_format_version());
  }
  if (reader.has_failed() || !reader.get_remaining().empty()) {
    return make_error(ErrorCode::corruption, "malformed encoding of {} bytes", input_bytes);
  }
  return {};
}

Result<> read_format_version(ByteReader& reader) {
  const std::uint64_t version = reader.read_varint();
  if (version < 1 || version > newest_supported_version) {
    return make_error(ErrorCode::unsupported, "format version is {}, but this release reads versions 1 to {}",
                      version, newest_supported_version);
  }
  reader.set_format_version(version);
  return {};
}

}  // namespace tabletdb
