// Byte strings, and cursors that write and read them.
#pragma once

#include <bit>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <typeinfo>

#include "base/format_version.h"

namespace tabletdb {

// std::string compares as unsigned bytes and stores up to 15 bytes without allocating.
using Bytes = std::string;
using BytesView = std::string_view;

inline constexpr std::uint64_t kibibyte = 1024;
inline constexpr std::uint64_t mebibyte = 1024 * kibibyte;
inline constexpr std::uint64_t gibibyte = 1024 * mebibyte;

static_assert(std::endian::native == std::endian::little);

class ByteWriter {
 public:
  explicit ByteWriter(Bytes& output, FormatVersion format_version = first_rolling_version)
      : output_(output), format_version_(format_version) {}

  [[nodiscard]] FormatVersion get_format_version() const { return format_version_; }
  // True if a value needs a newer format version, so that the output is unusable.
  [[nodiscard]] bool has_newer_value() const { return has_newer_value_; }
  void require_format_version(FormatVersion version) { has_newer_value_ |= version > format_version_; }

  void write_raw(BytesView bytes) { output_.append(bytes); }
  template <std::integral T>
  void write_little_endian(T value) {
    output_.append(reinterpret_cast<const char*>(&value), sizeof value);
  }
  template <std::integral T>
  void write_big_endian(T value) {
    write_little_endian(std::byteswap(value));
  }
  // LEB128.
  void write_varint(std::uint64_t value) {
    for (; value >= 0x80; value >>= 7) {
      output_.push_back(static_cast<char>(value | 0x80));
    }
    output_.push_back(static_cast<char>(value));
  }
  // Zigzag, then LEB128.
  void write_signed_varint(std::int64_t value) {
    write_varint((static_cast<std::uint64_t>(value) << 1) ^ static_cast<std::uint64_t>(value >> 63));
  }
  void write_length_prefixed(BytesView bytes) {
    write_varint(bytes.size());
    write_raw(bytes);
  }

 private:
  Bytes& output_;
  FormatVersion format_version_;
  bool has_newer_value_ = false;
};

// Failure is sticky: a read past the end returns zero or an empty view, as does every later read.
// The caller checks has_failed() once, before it uses what it has read.
class ByteReader {
 public:
  // A number that names no enumerator or alternative of `type`.
  struct UnknownValue {
    const std::type_info* type = nullptr;
    std::uint64_t number = 0;
  };

  explicit ByteReader(BytesView input) : input_(input) {}

  [[nodiscard]] FormatVersion get_format_version() const { return format_version_; }
  void set_format_version(FormatVersion format_version) { format_version_ = format_version; }
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  [[nodiscard]] BytesView get_remaining() const { return input_; }
  void set_failed() {
    has_failed_ = true;
    input_ = {};
  }
  // The type is null unless an unknown value has caused the failure.
  [[nodiscard]] const UnknownValue& get_unknown_value() const { return unknown_value_; }
  void set_unknown_value(UnknownValue value) {
    unknown_value_ = has_failed_ ? unknown_value_ : value;
    set_failed();
  }

  BytesView read_raw(std::size_t size) {
    if (size > input_.size()) {
      set_failed();
      return {};
    }
    const BytesView bytes = input_.substr(0, size);
    input_.remove_prefix(size);
    return bytes;
  }
  template <std::integral T>
  T read_little_endian() {
    T value{};
    if (const BytesView bytes = read_raw(sizeof value); !bytes.empty()) {
      std::memcpy(&value, bytes.data(), bytes.size());
    }
    return value;
  }
  template <std::integral T>
  T read_big_endian() {
    return std::byteswap(read_little_endian<T>());
  }
  std::uint64_t read_varint() {
    std::uint64_t value = 0;
    constexpr std::size_t max_varint_bytes = 10;
    for (std::size_t index = 0; index < input_.size() && index < max_varint_bytes; ++index) {
      const auto byte = static_cast<std::uint8_t>(input_[index]);
      value |= std::uint64_t{byte & 0x7fU} << (7 * index);
      if (byte < 0x80) {
        input_.remove_prefix(index + 1);
        return value;
      }
    }
    set_failed();
    return 0;
  }
  std::int64_t read_signed_varint() {
    const std::uint64_t value = read_varint();
    return static_cast<std::int64_t>((value >> 1) ^ (0 - (value & 1)));
  }
  BytesView read_length_prefixed() { return read_raw(read_varint()); }
  // Reads the size of a sequence whose elements take at least one byte each, so that a corrupt count
  // cannot cause a long loop.
  std::size_t read_element_count() {
    const std::uint64_t count = read_varint();
    if (count > input_.size()) {
      set_failed();
      return 0;
    }
    return count;
  }

 private:
  BytesView input_;
  FormatVersion format_version_ = first_rolling_version;
  bool has_failed_ = false;
  UnknownValue unknown_value_;
};

}  // namespace tabletdb
