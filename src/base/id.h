// 128-bit random identifiers. Each Tag is a distinct type.
#pragma once

#include <charconv>
#include <compare>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include <fmt/format.h>

#include "base/bytes.h"

namespace tabletdb {

template <typename Tag>
struct Id {
  std::uint64_t high = 0;
  std::uint64_t low = 0;

  template <typename Generator>
  [[nodiscard]] static Id generate(Generator& random) {
    return {random(), random()};
  }

  // Parses the 32 hexadecimal digits that to_string() returns.
  [[nodiscard]] static std::optional<Id> parse(std::string_view text) {
    Id id;
    const char* begin = text.data();  // NOLINT(bugprone-suspicious-stringview-data-usage)
    if (text.size() != 32 || std::from_chars(begin, begin + 16, id.high, 16).ptr != begin + 16 ||
        std::from_chars(begin + 16, begin + 32, id.low, 16).ptr != begin + 32) {
      return std::nullopt;
    }
    return id;
  }

  [[nodiscard]] std::string to_string() const { return fmt::format("{:016x}{:016x}", high, low); }

  friend auto operator<=>(const Id&, const Id&) = default;
  friend std::string format_as(const Id& id) { return id.to_string(); }
  friend std::size_t hash_value(const Id& id) { return id.high ^ id.low; }
  friend void encode_custom(ByteWriter& writer, const Id& id) {
    writer.write_big_endian(id.high);
    writer.write_big_endian(id.low);
  }
  friend void decode_custom(ByteReader& reader, Id& id) {
    id.high = reader.read_big_endian<std::uint64_t>();
    id.low = reader.read_big_endian<std::uint64_t>();
  }
};

}  // namespace tabletdb

template <typename Tag>
struct std::hash<tabletdb::Id<Tag>> {  // NOLINT(bugprone-std-namespace-modification)
  std::size_t operator()(const tabletdb::Id<Tag>& id) const { return hash_value(id); }
};
