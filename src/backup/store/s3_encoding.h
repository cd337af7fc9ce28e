// The digests and documents in requests to S3 and in its responses. Pure functions.
#pragma once

#include <array>
#include <optional>
#include <string>

#include <pugixml.hpp>

#include "base/bytes.h"
#include "runtime/task.h"

namespace tabletdb::backup {

// Metadata with the key, and the Content-MD5 or "parts". Another program that replaces the object drops it.
inline constexpr const char* origin_header = "x-amz-meta-tabletdb-origin";
inline constexpr const char* copy_source_header = "x-amz-copy-source";

using Md5Digest = std::array<unsigned char, 16>;

Task<Md5Digest> compute_md5(BytesView bytes);
// The value of a Content-MD5 header.
[[nodiscard]] std::string encode_md5(const Md5Digest& digest);
// Accepts 32 hexadecimal digits, with or without quotes, and ignores the "-PART_COUNT" of a multipart object.
[[nodiscard]] std::optional<Md5Digest> parse_entity_tag(std::string_view entity_tag);

// A body that is not XML yields an empty document.
[[nodiscard]] pugi::xml_document parse_xml(const Bytes& body);

}  // namespace tabletdb::backup
