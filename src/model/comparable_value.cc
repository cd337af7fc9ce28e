// append_comparable and read_comparable of model/key_encoding.h.
//
// An encoding is a marker and, unless the value is empty, a self-delimiting body. A descending encoding is
// the complement of the ascending one.

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "model/big_integer.h"
#include "model/key_encoding.h"

namespace tabletdb {
namespace {

// In sort order.
constexpr char end_marker = 0x38;
constexpr char null_marker = 0x3E;
constexpr char empty_marker = 0x3F;
constexpr char value_marker = 0x40;

constexpr char negative_decimal = 1;
constexpr char zero_decimal = 2;
constexpr char positive_decimal = 3;
// A decoded decimal that is an integer with up to this many trailing zeros has scale 0.
constexpr std::int64_t max_restored_zero_count = 64;

constexpr std::uint8_t long_varint_header = 0xFF;
constexpr std::uint8_t short_varint_header = 0x80;

void complement_suffix(Bytes& bytes, std::size_t start) {
  for (std::size_t index = start; index < bytes.size(); ++index) {
    bytes[index] = static_cast<char>(~bytes[index]);
  }
}

void flip_sign_bit(char& byte) { byte = static_cast<char>(byte ^ 0x80); }

// Reads an encoding that may be complemented.
struct MaskedReader {
  ByteReader& reader;
  bool is_complemented = false;

  [[nodiscard]] MaskedReader complement_if(bool condition) const {
    return {reader, is_complemented != condition};
  }
  [[nodiscard]] char read_byte() const {
    const auto byte = reader.read_little_endian<std::uint8_t>();
    return static_cast<char>(is_complemented ? ~byte : byte);
  }
  [[nodiscard]] Bytes read_bytes(std::size_t size) const {
    Bytes bytes(reader.read_raw(size));
    if (is_complemented) {
      complement_suffix(bytes, 0);
    }
    return bytes;
  }
  [[nodiscard]] Bytes fail() const {
    reader.set_failed();
    return {};
  }
};

// Byte strings: 00 becomes 00 FF, and 00 00 terminates.

void append_escaped(Bytes& output, BytesView value) {
  for (std::size_t zero = value.find('\0'); zero != BytesView::npos; zero = value.find('\0')) {
    output.append(value.substr(0, zero + 1)).push_back('\xFF');
    value.remove_prefix(zero + 1);
  }
  output.append(value).append(2, '\0');
}

Bytes read_escaped(MaskedReader input) {
  Bytes value;
  while (!input.reader.has_failed()) {
    const char byte = input.read_byte();
    if (byte == '\0') {
      if (const char escape = input.read_byte(); escape != '\xFF') {
        return escape == '\0' ? value : input.fail();
      }
    }
    value.push_back(byte);
  }
  return {};
}

// Varints: a header that orders by sign and size, then the minimal two's complement.

void append_varint(Bytes& output, BytesView value) {
  value = minimize_varint(value);
  const std::size_t start = output.size();
  ByteWriter writer(output);
  writer.write_big_endian<std::uint8_t>(
      std::min<std::size_t>(short_varint_header + value.size(), long_varint_header));
  if (short_varint_header + value.size() >= long_varint_header) {
    writer.write_big_endian<std::uint32_t>(value.size());
  }
  if (has_sign_bit(value[0])) {
    complement_suffix(output, start);
  }
  output.append(value);
}

Bytes read_varint(MaskedReader input) {
  const char first = input.read_byte();
  const bool is_negative = !has_sign_bit(first);
  const auto header = static_cast<std::uint8_t>(is_negative ? ~first : first);
  std::size_t size = header - short_varint_header;
  if (header == long_varint_header) {
    size = ByteReader(input.complement_if(is_negative).read_bytes(4)).read_big_endian<std::uint32_t>();
  }
  return size == 0 ? input.fail() : input.read_bytes(size);
}

// Decimals: the sign, then the exponent and the significant digits of 0.digits * 10^exponent.

void append_decimal(Bytes& output, BytesView value) {
  ByteReader reader(value);
  const auto scale = reader.read_big_endian<std::int32_t>();
  const BigInteger unscaled = deserialize_varint(reader.get_remaining());
  output.push_back(static_cast<char>(zero_decimal + unscaled.sign()));
  if (unscaled == 0) {
    return;
  }
  const std::size_t start = output.size();
  std::string digits = abs(unscaled).str();
  append_varint(output, serialize_varint(std::ssize(digits) - scale));
  digits.erase(digits.find_last_not_of('0') + 1);
  append_escaped(output, digits);
  if (unscaled < 0) {
    complement_suffix(output, start);
  }
}

Bytes serialize_decimal(std::int32_t scale, const BigInteger& unscaled) {
  Bytes value;
  ByteWriter(value).write_big_endian(scale);
  return value + serialize_varint(unscaled);
}

Bytes read_decimal(MaskedReader input) {
  const char sign = input.read_byte();
  if (sign != negative_decimal && sign != positive_decimal) {
    return sign == zero_decimal ? serialize_decimal(0, 0) : input.fail();
  }
  const Bytes exponent = read_varint(input.complement_if(sign == negative_decimal));
  std::string digits = read_escaped(input.complement_if(sign == negative_decimal));
  if (exponent.empty() || exponent.size() > 5 || digits.empty() || digits[0] == '0' ||
      digits.find_first_not_of("0123456789") != std::string::npos) {
    return input.fail();
  }
  const std::int64_t scale = std::ssize(digits) - deserialize_varint(exponent).convert_to<std::int64_t>();
  const std::int64_t min_scale =
      scale >= -max_restored_zero_count ? 0 : std::numeric_limits<std::int32_t>::min();
  const std::int64_t zero_count = std::max<std::int64_t>(min_scale - scale, 0);
  if (std::cmp_greater(zero_count, mebibyte) || !std::in_range<std::int32_t>(scale + zero_count)) {
    return input.fail();
  }
  const BigInteger magnitude(digits.append(zero_count, '0'));
  return serialize_decimal(static_cast<std::int32_t>(scale + zero_count),
                           sign == negative_decimal ? -magnitude : magnitude);
}

// Floating point: the sign bit of a positive number is flipped, and every bit of a negative one.

template <typename Float, typename Bits>
void append_float(Bytes& output, BytesView value) {
  constexpr Bits sign_bit = ~(~Bits{0} >> 1);
  auto bits = ByteReader(value).read_big_endian<Bits>();
  if (std::isnan(std::bit_cast<Float>(bits))) {
    bits = std::bit_cast<Bits>(std::numeric_limits<Float>::quiet_NaN());
  }
  ByteWriter(output).write_big_endian<Bits>((bits & sign_bit) != 0 ? ~bits : bits ^ sign_bit);
}

void restore_float(Bytes& value) {
  if (has_sign_bit(value[0])) {
    flip_sign_bit(value[0]);
  } else {
    complement_suffix(value, 0);
  }
}

// UUIDs: the version, the other 60 high bits (for version 1 reordered into the time), then the low half.

std::uint64_t get_uuid_low_mask(TypeKind kind) { return kind == TypeKind::timeuuid ? 0x8080808080808080 : 0; }

void append_uuid(Bytes& output, TypeKind kind, BytesView value) {
  ByteReader reader(value);
  const auto high = reader.read_big_endian<std::uint64_t>();
  const std::uint64_t version = (high >> 12) & 0xF;
  ByteWriter writer(output);
  writer.write_big_endian(version == 1 ? (high << 48) | ((high & 0xFFFF0000) << 16) | (high >> 32)
                                       : (version << 60) | ((high >> 16) << 12) | (high & 0xFFF));
  writer.write_big_endian(reader.read_big_endian<std::uint64_t>() ^ get_uuid_low_mask(kind));
}

Bytes restore_uuid(TypeKind kind, BytesView encoding) {
  ByteReader reader(encoding);
  const auto high = reader.read_big_endian<std::uint64_t>();
  const std::uint64_t version = high >> 60;
  Bytes value;
  ByteWriter writer(value);
  writer.write_big_endian(version == 1 ? (high << 32) | ((high >> 16) & 0xFFFF0000) | (high >> 48)
                                       : ((high >> 12) << 16) | (version << 12) | (high & 0xFFF));
  writer.write_big_endian(reader.read_big_endian<std::uint64_t>() ^ get_uuid_low_mask(kind));
  return value;
}

// Collections and tuples: the elements, then end_marker. Trailing null fields are omitted, so the keys of a
// user-defined type stay valid when it gains a field. A field that `type` does not have yet counts as a blob.

void append_elements(Bytes& output, const DataType& type, BytesView elements) {
  ByteReader reader(elements);
  std::size_t null_count = 0;
  for (std::size_t index = 0; !reader.get_remaining().empty(); ++index) {
    if (const auto size = reader.read_big_endian<std::int32_t>(); size < 0) {
      ++null_count;
    } else {
      output.append(std::exchange(null_count, 0), null_marker);
      if (type.has_fields() && index >= type.parameters.size()) {
        append_comparable(output, {TypeKind::blob}, reader.read_raw(size));
      } else {
        append_comparable(output, type.parameters[index % type.parameters.size()], reader.read_raw(size));
      }
    }
  }
  output.push_back(end_marker);
}

Bytes read_after_marker(MaskedReader input, const DataType& type, char marker);

Bytes read_elements(MaskedReader input, const DataType& type, bool is_tuple) {
  Bytes elements;
  ByteWriter writer(elements);
  const std::size_t arity = type.parameters.size();
  std::size_t count = 0;
  for (char marker = input.read_byte(); marker != end_marker; marker = input.read_byte(), ++count) {
    if (input.reader.has_failed() || (is_tuple && count == arity)) {
      return input.fail();
    }
    if (is_tuple && marker == null_marker) {
      writer.write_big_endian<std::int32_t>(-1);
      continue;
    }
    const Bytes element = read_after_marker(input, type.parameters[count % arity], marker);
    writer.write_big_endian<std::uint32_t>(element.size());
    writer.write_raw(element);
  }
  if (is_tuple) {
    return elements.append(4 * (arity - count), '\xFF');
  }
  Bytes value;
  ByteWriter(value).write_big_endian<std::uint32_t>(count / arity);
  return count % arity == 0 ? value + elements : input.fail();
}

void append_body(Bytes& output, const DataType& type, BytesView value);
Bytes read_fixed_size_body(MaskedReader input, TypeKind kind);

// Vectors: the bodies of the elements, which have a fixed size.

void append_vector(Bytes& output, const DataType& type, BytesView value) {
  const std::size_t size = get_fixed_size(type.parameters.front().kind);
  for (std::size_t offset = 0; offset < value.size(); offset += size) {
    append_body(output, type.parameters.front(), value.substr(offset, size));
  }
}

Bytes read_vector(MaskedReader input, const DataType& type) {
  Bytes value;
  for (std::uint32_t index = 0; index < type.dimension; ++index) {
    value += read_fixed_size_body(input, type.parameters.front().kind);
  }
  return value;
}

void append_body(Bytes& output, const DataType& type, BytesView value) {
  switch (type.kind) {
    case TypeKind::tinyint:
    case TypeKind::smallint:
    case TypeKind::int32:
    case TypeKind::bigint:
    case TypeKind::counter:
    case TypeKind::timestamp:
      output.append(value);
      return flip_sign_bit(output[output.size() - value.size()]);
    case TypeKind::date:
    case TypeKind::time:
      return ByteWriter(output).write_raw(value);
    case TypeKind::boolean:
      return output.push_back(value[0] == '\0' ? '\0' : '\1');
    case TypeKind::float32:
      return append_float<float, std::uint32_t>(output, value);
    case TypeKind::float64:
      return append_float<double, std::uint64_t>(output, value);
    case TypeKind::uuid:
    case TypeKind::timeuuid:
      return append_uuid(output, type.kind, value);
    case TypeKind::varint:
      return append_varint(output, value);
    case TypeKind::decimal:
      return append_decimal(output, value);
    case TypeKind::list:
    case TypeKind::map:
    case TypeKind::set:
      return append_elements(output, type, value.substr(4));
    case TypeKind::tuple:
    case TypeKind::user_defined:
      return append_elements(output, type, value);
    case TypeKind::vector:
      return append_vector(output, type, value);
    default:
      return append_escaped(output, value);
  }
}

Bytes read_fixed_size_body(MaskedReader input, TypeKind kind) {
  Bytes value = input.read_bytes(get_fixed_size(kind));
  if (value.empty() || kind == TypeKind::date || kind == TypeKind::time || kind == TypeKind::boolean) {
    return value;
  }
  if (kind == TypeKind::uuid || kind == TypeKind::timeuuid) {
    return restore_uuid(kind, value);
  }
  if (kind == TypeKind::float32 || kind == TypeKind::float64) {
    restore_float(value);
  } else {
    flip_sign_bit(value[0]);
  }
  return value;
}

Bytes read_after_marker(MaskedReader input, const DataType& type, char marker) {
  if (marker != value_marker) {
    return marker == empty_marker ? Bytes() : input.fail();
  }
  switch (type.kind) {
    case TypeKind::varint:
      return read_varint(input);
    case TypeKind::decimal:
      return read_decimal(input);
    case TypeKind::list:
    case TypeKind::map:
    case TypeKind::set:
      return read_elements(input, type, false);
    case TypeKind::tuple:
    case TypeKind::user_defined:
      return read_elements(input, type, true);
    case TypeKind::vector:
      return read_vector(input, type);
    default:
      return get_fixed_size(type.kind) == 0 ? read_escaped(input) : read_fixed_size_body(input, type.kind);
  }
}

}  // namespace

void append_comparable(Bytes& output, const DataType& type, BytesView value, bool is_descending) {
  const std::size_t start = output.size();
  output.push_back(value.empty() ? empty_marker : value_marker);
  if (!value.empty()) {
    append_body(output, type, value);
  }
  if (is_descending) {
    complement_suffix(output, start);
  }
}

Bytes read_comparable(ByteReader& reader, const DataType& type, bool is_descending) {
  const MaskedReader input{reader, is_descending};
  return read_after_marker(input, type, input.read_byte());
}

}  // namespace tabletdb
