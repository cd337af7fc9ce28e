// Deterministic binary encoding of plain structs, for messages, metadata records and manifests.
//
// An aggregate is encoded as its fields in declaration order, without tags, so fields are only appended.
// A stored struct that has gained fields declares how many it had in each earlier format version:
//   static constexpr std::array earlier_field_counts{5};  // Format version 1 has the first five fields.
// A message between nodes needs no declaration for its top-level fields; see decode_message().
//
// A type overrides its encoding by declaring, in its own namespace,
//   void encode_custom(ByteWriter&, const T&);   void decode_custom(ByteReader&, T&);
// Decoding is safe on arbitrary input.
#pragma once

#include <array>
#include <chrono>
#include <optional>
#include <ranges>
#include <type_traits>
#include <utility>
#include <variant>

#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>

#include "base/bytes.h"
#include "base/result.h"
#include "base/type_traits.h"

namespace tabletdb {

inline constexpr int max_codec_depth = 128;

template <typename T>
[[nodiscard]] constexpr bool has_field(std::uint32_t format_version, std::size_t field_index) {
  return format_version > T::earlier_field_counts.size() ||
         std::cmp_less(field_index, T::earlier_field_counts[format_version - 1]);
}

template <typename T>
[[nodiscard]] Bytes encode(const T& value);

template <typename T>
void encode_value(ByteWriter& writer, const T& value) {
  if constexpr (requires { encode_custom(writer, value); }) {
    encode_custom(writer, value);
  } else if constexpr (std::is_enum_v<T>) {
    encode_value(writer, std::to_underlying(value));
  } else if constexpr (std::unsigned_integral<T>) {
    writer.write_varint(value);
  } else if constexpr (std::signed_integral<T>) {
    writer.write_signed_varint(value);
  } else if constexpr (std::same_as<T, double>) {
    writer.write_little_endian(std::bit_cast<std::uint64_t>(value));
  } else if constexpr (std::same_as<T, Bytes>) {
    writer.write_length_prefixed(value);
  } else if constexpr (SpecializationOf<T, std::chrono::duration>) {
    encode_value(writer, value.count());
  } else if constexpr (SpecializationOf<T, std::chrono::time_point>) {
    encode_value(writer, value.time_since_epoch());
  } else if constexpr (SpecializationOf<T, std::optional>) {
    encode_value(writer, value.has_value());
    if (value) {
      encode_value(writer, *value);
    }
  } else if constexpr (SpecializationOf<T, std::variant>) {
    writer.write_varint(value.index());
    std::visit([&](const auto& alternative) { encode_value(writer, alternative); }, value);
  } else if constexpr (SpecializationOf<T, std::pair>) {
    encode_value(writer, value.first);
    encode_value(writer, value.second);
  } else if constexpr (std::ranges::sized_range<T>) {
    writer.write_varint(value.size());
    for (const auto& element : value) {
      encode_value(writer, element);
    }
  } else if constexpr (requires { T::earlier_field_counts; }) {
    boost::pfr::for_each_field(value, [&](const auto& field, auto index) {
      if (has_field<T>(writer.get_format_version(), index)) {
        encode_value(writer, field);
      } else if (const T defaults{}; encode(field) != encode(boost::pfr::get<index>(defaults))) {
        writer.set_omitted_field();
      }
    });
  } else {
    boost::pfr::for_each_field(value, [&](const auto& field) { encode_value(writer, field); });
  }
}

// REQUIRES: `value` is default-constructed.
template <typename T>
void decode_value(ByteReader& reader, T& value, int depth = 0) {
  if constexpr (requires { decode_custom(reader, value); }) {
    decode_custom(reader, value);
  } else if constexpr (std::is_enum_v<T>) {
    std::underlying_type_t<T> number{};
    decode_value(reader, number);
    value = static_cast<T>(number);
  } else if constexpr (std::unsigned_integral<T>) {
    value = static_cast<T>(reader.read_varint());
  } else if constexpr (std::signed_integral<T>) {
    value = static_cast<T>(reader.read_signed_varint());
  } else if constexpr (std::same_as<T, double>) {
    value = std::bit_cast<double>(reader.read_little_endian<std::uint64_t>());
  } else if constexpr (std::same_as<T, Bytes>) {
    value = reader.read_length_prefixed();
  } else if constexpr (SpecializationOf<T, std::chrono::duration>) {
    typename T::rep count{};
    decode_value(reader, count);
    value = T(count);
  } else if constexpr (SpecializationOf<T, std::chrono::time_point>) {
    typename T::duration since_epoch{};
    decode_value(reader, since_epoch);
    value = T(since_epoch);
  } else if constexpr (SpecializationOf<T, std::optional>) {
    value.reset();
    if (reader.read_varint() != 0) {
      decode_value(reader, value.emplace(), depth);
    }
  } else if constexpr (SpecializationOf<T, std::variant>) {
    const std::uint64_t index = reader.read_varint();
    if (index >= std::variant_size_v<T>) {
      return reader.set_failed();
    }
    boost::mp11::mp_with_index<std::variant_size_v<T>>(
        index, [&](auto alternative) { decode_value(reader, value.template emplace<alternative>(), depth); });
  } else if constexpr (SpecializationOf<T, std::pair>) {
    decode_value(reader, value.first, depth);
    decode_value(reader, value.second, depth);
  } else if constexpr (std::ranges::sized_range<T>) {
    if (depth >= max_codec_depth) {
      return reader.set_failed();
    }
    value.clear();
    for (std::size_t count = reader.read_element_count(); count > 0 && !reader.has_failed(); --count) {
      MutableElement<T> element{};
      decode_value(reader, element, depth + 1);
      value.insert(value.end(), std::move(element));
    }
  } else if constexpr (requires { T::earlier_field_counts; }) {
    boost::pfr::for_each_field(value, [&](auto& field, std::size_t index) {
      if (has_field<T>(reader.get_format_version(), index)) {
        decode_value(reader, field, depth);
      }
    });
  } else {
    boost::pfr::for_each_field(value, [&](auto& field) { decode_value(reader, field, depth); });
  }
}

template <typename T>
[[nodiscard]] Bytes encode(const T& value) {
  Bytes output;
  ByteWriter writer(output);
  encode_value(writer, value);
  return output;
}

template <typename T>
[[nodiscard]] Result<T> decode(BytesView input, std::uint32_t format_version = newest_format_version) {
  ByteReader reader(input);
  reader.set_format_version(format_version);
  T value{};
  decode_value(reader, value);
  if (reader.has_failed() || !reader.get_remaining().empty()) {
    return make_error(ErrorCode::corruption, "malformed encoding of {} bytes", input.size());
  }
  return value;
}

// Decodes a message from a node of any release: fields that the sender lacks keep their defaults, and fields
// that only the sender has are ignored. This applies only to the top-level fields of an aggregate.
template <typename T>
[[nodiscard]] Result<T> decode_message(BytesView input) {
  if constexpr (!std::is_aggregate_v<T> ||
                requires(ByteReader reader, T value) { decode_custom(reader, value); }) {
    return decode<T>(input);
  } else {
    ByteReader reader(input);
    T value{};
    boost::pfr::for_each_field(value, [&](auto& field) {
      if (!reader.get_remaining().empty()) {
        decode_value(reader, field);
      }
    });
    if (reader.has_failed()) {
      return make_error(ErrorCode::corruption, "malformed message of {} bytes", input.size());
    }
    return value;
  }
}

// Uses the oldest format version that can represent `value`. A value therefore has one encoding in all
// releases, which a compare-and-swap by value requires, and older nodes can read it until it uses a new
// field.
template <typename T>
[[nodiscard]] Bytes encode_stored(const T& value) {
  for (std::uint32_t format_version = 1;; ++format_version) {
    Bytes output;
    ByteWriter writer(output, format_version);
    writer.write_varint(format_version);
    encode_value(writer, value);
    if (!writer.has_omitted_field()) {
      return output;
    }
  }
}

// Reads the version that encode_stored() writes, and applies it to `reader`.
[[nodiscard]] inline Result<> read_format_version(ByteReader& reader) {
  const std::uint64_t version = reader.read_varint();
  if (version < 1 || version > newest_format_version) {
    return make_error(ErrorCode::unsupported, "format version is {}, but this release reads versions 1 to {}",
                      version, newest_format_version);
  }
  reader.set_format_version(version);
  return {};
}

template <typename T>
[[nodiscard]] Result<T> decode_stored(BytesView input) {
  ByteReader reader(input);
  RETURN_IF_ERROR(read_format_version(reader));
  return decode<T>(reader.get_remaining(), reader.get_format_version());
}

// For a value that has a single layout: the encoding follows a version, and any other version is refused.
template <typename T>
[[nodiscard]] Bytes encode_versioned(std::uint32_t format_version, const T& value) {
  return encode(format_version) + encode(value);
}

template <typename T>
[[nodiscard]] Result<T> decode_versioned(std::uint32_t format_version, BytesView input) {
  ByteReader reader(input);
  if (const std::uint64_t version = reader.read_varint(); version != format_version) {
    return make_error(ErrorCode::unsupported, "format version is {}, but this release reads version {}",
                      version, format_version);
  }
  return decode<T>(reader.get_remaining());
}

}  // namespace tabletdb
