// Deterministic binary encoding of plain structs, for messages, metadata records and manifests.
//
// An aggregate is encoded as its fields in declaration order, and the format version selects the fields at
// every depth. Types only grow at their end, and declare in which version (docs/internals/formats.md):
//   static constexpr std::array earlier_field_counts{5, 5, 6};  // The fields of versions 1, 2 and 3.
//   static constexpr FormatVersion first_format_version = 4;    // A new message, record or alternative.
//   constexpr FormatVersion get_first_format_version(Enum);     // Beside an enumeration that has grown.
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
#include "base/format_registry.h"
#include "base/result.h"
#include "base/type_traits.h"

namespace tabletdb {

inline constexpr int max_codec_depth = 128;
// Bounds the memory that a corrupt element count can claim.
inline constexpr std::size_t max_reserved_element_count = 64;

template <typename T>
[[nodiscard]] constexpr bool has_field(FormatVersion format_version, std::size_t field_index) {
  return format_version > T::earlier_field_counts.size() ||
         std::cmp_less(field_index, T::earlier_field_counts[format_version - 1]);
}

template <typename T>
[[nodiscard]] Bytes encode(const T& value);

// The oldest version that has the type of `value`, or that enumerator.
template <typename T>
[[nodiscard]] constexpr FormatVersion get_declared_version([[maybe_unused]] const T& value) {
  if constexpr (requires { T::first_format_version; }) {
    return T::first_format_version;
  } else if constexpr (std::is_enum_v<T> && requires { get_first_format_version(value); }) {
    return get_first_format_version(value);
  } else {
    return 0;
  }
}

template <typename T>
[[nodiscard]] bool have_equal_encodings(const T& left, const T& right) {
  if constexpr (std::integral<T> || std::is_enum_v<T> || std::same_as<T, Bytes>) {
    return left == right;
  } else {
    return encode(left) == encode(right);
  }
}

template <typename T>
void encode_value(ByteWriter& writer, const T& value) {
  writer.require_format_version(get_declared_version(value));
  if constexpr (HasCustomEncoding<T>) {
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
      } else if (const T defaults{}; !writer.has_newer_value() &&
                                     !have_equal_encodings(field, boost::pfr::get<index>(defaults))) {
        writer.require_format_version(writer.get_format_version() + 1);
      }
    });
  } else {
    boost::pfr::for_each_field(value, [&](const auto& field) { encode_value(writer, field); });
  }
}

// Does not register the format, so it is only for the decoders below and those of RPC messages.
// REQUIRES: `value` is default-constructed.
template <typename T>
void decode_member(ByteReader& reader, T& value, int depth = 0) {
  if constexpr (requires { decode_custom(reader, value); }) {
    decode_custom(reader, value);
  } else if constexpr (std::is_enum_v<T>) {
    std::underlying_type_t<T> number{};
    decode_member(reader, number);
    value = static_cast<T>(number);
    if (!is_enum_value<T>(number) || get_declared_version(value) > reader.get_format_version()) {
      reader.set_unknown_value({&typeid(T), static_cast<std::uint64_t>(number)});
    }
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
    decode_member(reader, count);
    value = T(count);
  } else if constexpr (SpecializationOf<T, std::chrono::time_point>) {
    typename T::duration since_epoch{};
    decode_member(reader, since_epoch);
    value = T(since_epoch);
  } else if constexpr (SpecializationOf<T, std::optional>) {
    value.reset();
    if (reader.read_varint() != 0) {
      decode_member(reader, value.emplace(), depth);
    }
  } else if constexpr (SpecializationOf<T, std::variant>) {
    const std::uint64_t index = reader.read_varint();
    if (index >= std::variant_size_v<T>) {
      return reader.set_unknown_value({&typeid(T), index});
    }
    boost::mp11::mp_with_index<std::variant_size_v<T>>(index, [&](auto alternative) {
      decode_member(reader, value.template emplace<alternative>(), depth);
    });
  } else if constexpr (SpecializationOf<T, std::pair>) {
    decode_member(reader, value.first, depth);
    decode_member(reader, value.second, depth);
  } else if constexpr (std::ranges::sized_range<T>) {
    if (depth >= max_codec_depth) {
      return reader.set_failed();
    }
    value.clear();
    std::size_t count = reader.read_element_count();
    if constexpr (SpecializationOf<T, std::vector>) {
      value.reserve(std::min(count, max_reserved_element_count));
    }
    for (; count > 0 && !reader.has_failed(); --count) {
      MutableElement<T> element{};
      decode_member(reader, element, depth + 1);
      value.insert(value.end(), std::move(element));
    }
  } else if constexpr (requires { T::earlier_field_counts; }) {
    boost::pfr::for_each_field(value, [&](auto& field, std::size_t index) {
      if (has_field<T>(reader.get_format_version(), index)) {
        decode_member(reader, field, depth);
      }
    });
  } else {
    boost::pfr::for_each_field(value, [&](auto& field) { decode_member(reader, field, depth); });
  }
}

// For a hand-written encoding, which sets the format version of `reader`.
// REQUIRES: `value` is default-constructed.
template <typename T>
void decode_value(ByteReader& reader, T& value) {
  register_format<RegisteredFormat::Kind::part, T>();
  decode_member(reader, value);
}

// Reads the version that encode_stored() writes, and applies it to `reader`.
[[nodiscard]] Result<> read_format_version(ByteReader& reader);
// Fails with `corruption` if `reader` has failed or has bytes left.
[[nodiscard]] Result<> check_fully_decoded(const ByteReader& reader, std::size_t input_bytes);

template <typename T>
[[nodiscard]] Result<T> decode_remainder(ByteReader reader) {
  const std::size_t input_bytes = reader.get_remaining().size();
  Result<T> value(std::in_place);
  decode_member(reader, *value);
  if (Result<> result = check_fully_decoded(reader, input_bytes); !result) {
    value = std::unexpected(std::move(result).error());
  }
  return value;
}

// Uses the oldest version from `min_version` on that can represent `value`.
template <typename T>
[[nodiscard]] Bytes encode_in_oldest_version(const T& value, FormatVersion min_version, bool writes_version) {
  Bytes output;
  // Saves the first reallocations of a large struct. A small one often needs no allocation at all.
  if constexpr (!HasCustomEncoding<T> && sizeof(T) > 2 * sizeof(Bytes)) {
    output.reserve(sizeof(T));
  }
  for (FormatVersion version = min_version;; ++version) {
    ByteWriter writer(output, version);
    if (writes_version) {
      writer.write_varint(version);
    }
    encode_value(writer, value);
    if (!writer.has_newer_value()) {
      break;
    }
    output.clear();
  }
  return output;
}

// Has no format version, so it suits only digests, sizes and types that never change. All releases that can
// represent a value give it the same bytes.
template <typename T>
[[nodiscard]] Bytes encode(const T& value) {
  return encode_in_oldest_version(value, first_rolling_version, /*writes_version=*/false);
}

template <typename T>
[[nodiscard]] Result<T> decode(BytesView input, FormatVersion format_version = first_rolling_version) {
  register_format<RegisteredFormat::Kind::fixed, T>();
  ByteReader reader(input);
  reader.set_format_version(format_version);
  return decode_remainder<T>(reader);
}

// Starts with the format version. With the default `min_version`, a value has one encoding in all releases,
// which a compare-and-swap by value requires, and older nodes can read it until it uses a new field.
template <typename T>
[[nodiscard]] Bytes encode_stored(const T& value, FormatVersion min_version = 1) {
  return encode_in_oldest_version(value, min_version, /*writes_version=*/true);
}

// As encode_stored() in the active version. Fails if `value` uses a feature that `gate` does not allow yet.
template <typename T>
[[nodiscard]] Result<Bytes> encode_gated(const T& value, const VersionGate& gate,
                                         std::string_view description) {
  Bytes output = encode_stored(value, gate.get_active_version());
  RETURN_IF_ERROR(gate.check_writable(peek_format_version(output), description));
  return output;
}

// As decode_stored(), for a type that is registered as a part of a call.
template <typename T>
[[nodiscard]] Result<T> decode_message(BytesView input) {
  ByteReader reader(input);
  RETURN_IF_ERROR(read_format_version(reader));
  return decode_remainder<T>(reader);
}

// Fails with `unsupported` for a newer version, and so never drops a field that it does not know.
template <typename T>
[[nodiscard]] Result<T> decode_stored(BytesView input) {
  register_format<RegisteredFormat::Kind::stored, T>();
  return decode_message<T>(input);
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
