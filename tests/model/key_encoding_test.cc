#include "model/key_encoding.h"

#include <cmath>

#include <boost/multiprecision/cpp_int.hpp>

#include "tests/model/test_values.h"

namespace tabletdb {
namespace {

using enum TypeKind;
using BigInteger = boost::multiprecision::cpp_int;

bool has_fields(const DataType& type) { return type.kind == tuple || type.kind == user_defined; }

// The reference comparator works on the native serialization.

template <typename T>
int compare_ordered(const T& left, const T& right) {
  return static_cast<int>(right < left) - static_cast<int>(left < right);
}

BigInteger parse_integer(BytesView value) {
  BigInteger number = (value[0] & 0x80) != 0 ? -1 : 0;
  for (const char byte : value) {
    number = (number * 256) + static_cast<std::uint8_t>(byte);
  }
  return number;
}

int compare_decimals(BytesView left, BytesView right) {
  const BigInteger scale_difference = parse_integer(left.substr(0, 4)) - parse_integer(right.substr(0, 4));
  // No generated number has 1000 digits, so a greater difference compares like this one.
  const int shift = std::clamp<BigInteger>(scale_difference, -1000, 1000).convert_to<int>();
  return compare_ordered<BigInteger>(
      parse_integer(left.substr(4)) * pow(BigInteger(10), std::max(-shift, 0)),
      parse_integer(right.substr(4)) * pow(BigInteger(10), std::max(shift, 0)));
}

auto get_float_rank(BytesView value) {
  ByteReader reader(value);
  const double number = value.size() == 4 ? std::bit_cast<float>(reader.read_big_endian<std::uint32_t>())
                                          : std::bit_cast<double>(reader.read_big_endian<std::uint64_t>());
  return std::isnan(number) ? std::tuple(true, 0.0, true) : std::tuple(false, number, !std::signbit(number));
}

auto get_uuid_rank(TypeKind kind, const Bytes& value) {
  const int version = static_cast<std::uint8_t>(value[6]) >> 4;
  std::vector<int> low;
  for (const char byte : value.substr(8)) {
    low.push_back(kind == timeuuid ? int{static_cast<std::int8_t>(byte)}
                                   : int{static_cast<std::uint8_t>(byte)});
  }
  return std::tuple(
      version,
      version == 1 ? value.substr(6, 2) + value.substr(4, 2) + value.substr(0, 4) : value.substr(0, 8), low);
}

std::vector<std::optional<Bytes>> split_elements(const DataType& type, BytesView value) {
  ByteReader reader(value.substr(has_fields(type) ? 0 : 4));
  std::vector<std::optional<Bytes>> elements;
  while (!reader.get_remaining().empty()) {
    const auto size = reader.read_big_endian<std::int32_t>();
    elements.push_back(size < 0 ? std::nullopt : std::optional(Bytes(reader.read_raw(size))));
  }
  elements.resize(has_fields(type) ? type.parameters.size() : elements.size());
  return elements;
}

int compare_values(const DataType& type, const Bytes& left, const Bytes& right);

int compare_elements(const DataType& type, const Bytes& left_value, const Bytes& right_value) {
  const auto left = split_elements(type, left_value);
  const auto right = split_elements(type, right_value);
  for (std::size_t index = 0; index < std::min(left.size(), right.size()); ++index) {
    const int order =
        left[index] && right[index]
            ? compare_values(type.parameters[index % type.parameters.size()], *left[index], *right[index])
            : compare_ordered(left[index].has_value(), right[index].has_value());
    if (order != 0) {
      return order;
    }
  }
  return compare_ordered(left.size(), right.size());
}

int compare_values(const DataType& type, const Bytes& left, const Bytes& right) {
  if (left.empty() || right.empty()) {
    return compare_ordered(!left.empty(), !right.empty());
  }
  if (!type.parameters.empty()) {
    return compare_elements(type, left, right);
  }
  switch (type.kind) {
    case tinyint:
    case smallint:
    case int32:
    case bigint:
    case varint:
    case timestamp:
      return compare_ordered(parse_integer(left), parse_integer(right));
    case decimal:
      return compare_decimals(left, right);
    case float32:
    case float64:
      return compare_ordered(get_float_rank(left), get_float_rank(right));
    case boolean:
      return compare_ordered(left[0] != 0, right[0] != 0);
    case uuid:
    case timeuuid:
      return compare_ordered(get_uuid_rank(type.kind, left), get_uuid_rank(type.kind, right));
    default:
      return compare_ordered(left, right);
  }
}

class ValueGenerator : public RandomSource {
 public:
  using RandomSource::RandomSource;

  Bytes draw_valid_value(const DataType& type) {
    while (true) {
      if (Bytes value = draw_chance(20) ? Bytes() : draw_value(type); validate_value(type, value)) {
        return value;
      }
    }
  }

 private:
  // Mostly bytes at the boundaries of signs, escapes and floating-point exponents.
  Bytes draw_boundary_bytes(std::size_t size) {
    Bytes bytes = draw_bytes(size);
    const std::size_t zero_count = draw_chance(2) ? draw_below(size + 1) : 0;
    for (char& byte : bytes) {
      byte = draw_element<char>({0, 0, 1, 10, 100, 0x10, 0x7F, '\x80', '\xF0', '\xFF', '\xFF', byte});
    }
    return bytes.replace(draw_chance(2) ? 0 : size - zero_count, zero_count, zero_count, '\0');
  }

  Bytes draw_varint() {
    return draw_boundary_bytes(draw_element<std::size_t>({1, 1, 1, 2, 2, 9, 126, 127, 128, 260}));
  }

  Bytes draw_value(const DataType& type) {
    if (const std::size_t arity = type.parameters.size(); arity > 0) {
      const std::size_t count = has_fields(type) ? draw_below(arity + 1) : draw_below(4) * arity;
      Bytes value = has_fields(type) ? Bytes() : make_big_endian(count / arity, 4);
      for (std::size_t index = 0; index < count; ++index) {
        const bool is_null = has_fields(type) && draw_chance(3);
        value += serialize_element(is_null ? std::nullopt
                                           : std::optional(draw_valid_value(type.parameters[index % arity])));
      }
      return value;
    }
    switch (type.kind) {
      case varint:
        return draw_varint();
      case decimal:
        return make_big_endian(draw_element<int>({0, 0, 1, 2, -1, -2, 70, -70, 300, INT32_MIN, INT32_MAX}),
                               4) +
               draw_varint();
      case inet:
        return draw_boundary_bytes(draw_chance(2) ? 4 : 16);
      default:
        return draw_boundary_bytes(get_fixed_size(type.kind) != 0 ? get_fixed_size(type.kind)
                                                                  : draw_below(5));
    }
  }
};

std::vector<DataType> list_key_types() {
  std::vector<DataType> types;
  for (const TypeKind kind : {ascii, bigint, blob, boolean, decimal, float64, float32, int32, timestamp, uuid,
                              text, varint, timeuuid, inet, date, TypeKind::time, smallint, tinyint}) {
    types.push_back({kind});
  }
  types.push_back(make_frozen(list, {{blob}}));
  types.push_back(make_frozen(set, {{boolean}}));
  types.push_back(make_frozen(map, {{boolean}, {decimal}}));
  types.push_back(make_frozen(tuple, {{boolean}, {blob}, {varint}}));
  types.push_back(make_frozen(user_defined,
                              {make_frozen(list, {make_frozen(tuple, {{boolean}, {boolean}})}), {float32}}));
  return types;
}

Bytes encode_value(const DataType& type, BytesView value, bool is_descending = false) {
  Bytes encoded;
  append_comparable(encoded, type, value, is_descending);
  return encoded;
}

Bytes canonicalize_value(const DataType& type, BytesView value) {
  const Bytes encoded = encode_value(type, value);
  ByteReader reader(encoded);
  return read_comparable(reader, type);
}

void check_encoding(ValueGenerator& generator, const DataType& type, bool is_descending) {
  const Bytes left = generator.draw_valid_value(type);
  const Bytes right = generator.draw_valid_value(type);
  const Bytes left_key = encode_value(type, left, is_descending);
  const Bytes right_key = encode_value(type, right, is_descending);
  const auto describe_values = [&] { return fmt::format("{}: {:?} and {:?}", type, left, right); };
  ASSERT_EQ(compare_ordered(left_key, right_key),
            compare_values(type, left, right) * (is_descending ? -1 : 1))
      << describe_values();
  ASSERT_EQ(left_key.starts_with(right_key), left_key == right_key) << describe_values();
  ASSERT_TRUE(left_key[0] != '\0' && left_key[0] != '\xFF');

  const Bytes both_keys = left_key + right_key;
  ByteReader reader(both_keys);
  const Bytes decoded = read_comparable(reader, type, is_descending);
  ASSERT_EQ(reader.get_remaining(), right_key) << describe_values();
  ASSERT_TRUE(validate_value(type, decoded)) << describe_values();
  ASSERT_EQ(compare_values(type, decoded, left), 0) << describe_values();

  ByteReader truncated(BytesView(left_key).substr(0, generator.draw_below(left_key.size())));
  std::ignore = read_comparable(truncated, type, is_descending);
  ASSERT_TRUE(truncated.has_failed()) << describe_values();
  // The sanitizer builds check this one.
  const Bytes mutated = generator.draw_mutation(left_key);
  ByteReader mutated_reader(mutated);
  std::ignore = read_comparable(mutated_reader, type, is_descending);
}

TEST(KeyEncodingTest, EncodedOrderEqualsReferenceOrder) {
  ValueGenerator generator(1);
  for (const DataType& type : list_key_types()) {
    for (int iteration = 0; iteration < 4000; ++iteration) {
      ASSERT_NO_FATAL_FAILURE(check_encoding(generator, type, iteration % 2 == 1));
    }
  }
}

TEST(KeyEncodingTest, SpecialFloatsHaveCassandraOrder) {
  Bytes previous;
  for (const std::string_view hex :
       {"", "ff800000", "bf800000", "80000000", "00000000", "00000001", "7f800000", "ffc00001"}) {
    const Bytes key = encode_value({float32}, parse_hex(hex));
    EXPECT_LT(previous, key) << hex;
    previous = key;
  }
  EXPECT_EQ(previous, encode_value({float32}, parse_hex("7fc00000")));
}

TEST(KeyEncodingTest, EqualValuesDecodeToOneCanonicalValue) {
  EXPECT_EQ(canonicalize_value({decimal}, parse_hex("0000000264")), parse_hex("0000000001"));  // 1.00
  EXPECT_EQ(canonicalize_value({decimal}, parse_hex("fffffffe01")), parse_hex("0000000064"));  // 1E+2
  EXPECT_EQ(canonicalize_value({varint}, parse_hex("ffff80")), parse_hex("80"));
}

TEST(KeyEncodingTest, KeySurvivesAddedField) {
  const Bytes value = serialize_element("a");
  EXPECT_EQ(
      encode_value(make_frozen(user_defined, {{text}}), value),
      encode_value(make_frozen(user_defined, {{text}, {int32}}), value + serialize_element(std::nullopt)));
}

TableSchema make_schema() {
  return {.columns = {{ColumnId{0}, "vehicle", {text}, ColumnKind::partition_key},
                      {ColumnId{1}, "day", {int32}, ColumnKind::partition_key},
                      {ColumnId{2}, "sensor", {text}, ColumnKind::clustering},
                      {ColumnId{3}, "time", {int32}, ColumnKind::clustering, true},
                      {ColumnId{7}, "value", {blob}}}};
}

TEST(SchemaTest, FindsColumns) {
  const TableSchema schema = make_schema();
  EXPECT_EQ(schema.get_columns(ColumnKind::clustering).front().name, "sensor");
  EXPECT_TRUE(schema.get_columns(ColumnKind::static_column).empty());
  EXPECT_EQ(schema.find_column("value"), &schema.columns[4]);
  EXPECT_EQ(schema.find_column(ColumnId{7}), &schema.columns[4]);
  EXPECT_EQ(schema.find_column("missing"), nullptr);
  EXPECT_EQ(schema.find_column(ColumnId{4}), nullptr);
}

TEST(KeyEncodingTest, PrefixBoundsEncloseExtensions) {
  const TableSchema schema = make_schema();
  const std::vector<Bytes> values = {"a", make_big_endian(2, 4)};
  const Bytes prefix = encode_clustering_key(schema, std::span(values).first(1));
  const Bytes key = encode_clustering_key(schema, values);
  const std::vector<Bytes> ascending = {
      prefix,
      key,
      encode_clustering_key(schema, std::vector<Bytes>{"a", make_big_endian(1, 4)}),
      encode_clustering_key(schema, std::vector<Bytes>{"a", ""}),
      get_bound_after(prefix),
      encode_clustering_key(schema, std::vector{parse_hex("6100")})};
  EXPECT_EQ(std::ranges::adjacent_find(ascending, std::greater_equal()), ascending.end());
  EXPECT_EQ(decode_clustering_key(schema, key).value(), values);
  EXPECT_FALSE(decode_clustering_key(schema, key + "x"));
  EXPECT_FALSE(decode_clustering_key(schema, key.substr(0, key.size() - 1)));
}

TEST(PartitionKeyTest, TokensMatchDriverVectors) {
  const std::vector<std::pair<std::string_view, Token>> cases = {
      {"00000001", -4069959284402364209},
      {"ffffffff", 7297452126230313552},
      {"0000000000000001", 6292367497774912474},
      {"68656c6c6f", -3758069500696749310},
      {"5ac3bc72696368", -5540362457254946660},
      {"123e4567e89b12d3a456426614174000", -44119901388393997},
      {"808182838485868788898a8b8c8d8e8f909192939495969798999a9b9c9d9e", -9222542793393665168},
      {"ee961629b0b5ad1d319e18e83892dbed", max_token},
  };
  for (const auto& [hex, token] : cases) {
    EXPECT_EQ(encode_partition_key(std::vector{parse_hex(hex)}).value(),
              (PartitionKey{token, parse_hex(hex)}))
        << hex;
  }
}

TEST(PartitionKeyTest, CompositeKeyRoundTrips) {
  const std::vector<Bytes> values = {"truck-42", make_big_endian(200, 4)};
  const PartitionKey key = encode_partition_key(values).value();
  EXPECT_EQ(key, (PartitionKey{1279957505116925783, parse_hex("0008747275636b2d3432000004000000c800")}));
  EXPECT_EQ(decode_partition_key(make_schema(), key.bytes).value(), values);
  EXPECT_FALSE(decode_partition_key(make_schema(), key.bytes.substr(1)));
}

TEST(PartitionKeyTest, RejectsEmptyAndOversizedKeys) {
  EXPECT_FALSE(encode_partition_key(std::vector{Bytes()}));
  EXPECT_TRUE(encode_partition_key(std::vector{Bytes(65535, 'x')}));
  EXPECT_FALSE(encode_partition_key(std::vector{Bytes(65536, 'x')}));
  EXPECT_FALSE(encode_partition_key(std::vector{Bytes(65536, 'x'), Bytes("y")}));
}

}  // namespace
}  // namespace tabletdb
