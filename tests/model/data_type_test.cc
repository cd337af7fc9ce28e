#include <gmock/gmock.h>

#include "tests/model/test_values.h"

namespace tabletdb {
namespace {

using enum TypeKind;

TEST(DataTypeTest, FormatsAsCql) {
  EXPECT_EQ(format_as({float64}), "double");
  EXPECT_EQ(format_as(make_frozen(map, {{text}, {int32}})), "frozen<map<text, int>>");
  EXPECT_EQ(format_as({list, {{tuple, {{uuid}, {float32}}}}}), "list<frozen<tuple<uuid, float>>>");
  EXPECT_EQ(format_as(make_frozen(user_defined, {{text}})), "frozen<address>");
  EXPECT_EQ(format_as({.kind = user_defined, .name = "My\"Type"}), "\"My\"\"Type\"");
}

TEST(DataTypeTest, AcceptsValidValues) {
  const std::vector<std::pair<DataType, std::string_view>> cases = {
      {{int32}, ""},
      {{uuid}, ""},
      {{ascii}, "007f"},
      {{text}, "5ac3bce282acf48fbfbf"},
      {{inet}, "7f000001"},
      {{decimal}, "0000000101"},
      {{duration}, "0204c1d4c0"},
      {{duration}, "0100ffffffffffffffffff"},
      {{set, {{int32}}}, "00000000"},
      {{map, {{tinyint}, {text}}}, "00000001000000010700000000"},
      {{tuple, {{int32}, {tinyint}, {text}}}, "ffffffff0000000107"},
  };
  for (const auto& [type, hex] : cases) {
    EXPECT_TRUE(validate_value(type, parse_hex(hex))) << format_as(type) << ' ' << hex;
  }
}

TEST(DataTypeTest, ErrorNamesTypeAndCause) {
  const std::vector<std::tuple<DataType, std::string_view, std::string>> cases = {
      {{int32}, "000001", "invalid int value: expected 4 bytes, got 3"},
      {{smallint}, "", "expected 2 bytes, got 0"},
      {{ascii}, "4180", "offset 1"},
      {{text}, "41c080", "UTF-8 at offset 1"},
      {{text}, "eda080", "UTF-8"},
      {{text}, "f4908080", "UTF-8"},
      {{text}, "e282", "UTF-8"},
      {{text}, "c341", "UTF-8"},
      {{text}, "80", "UTF-8"},
      {{inet}, "7f00000101", "4 or 16"},
      {{decimal}, "00000001", "at least 5"},
      {{timeuuid}, "123e4567e89b42d3a456426614174000", "version 1, got 4"},
      {{duration}, "0202", "three"},
      {{duration}, "020100", "sign"},
      {{duration}, "f2000000000000", "32 bits"},
      {{list, {{int32}}}, "", "element count"},
      {{list, {{int32}}}, "7fffffff", "element count"},
      {{list, {{int32}}}, "00000001ffffffff", "element 0 is null"},
      {{list, {{int32}}}, "000000010000000400", "element 0 is truncated"},
      {{list, {{int32}}}, "000000010000000100", "invalid list<int> value: element 0: invalid int value"},
      {{list, {{int32}}}, "0000000000", "1 bytes follow"},
      {{tuple, {{int32}}}, "ffffffffffffffff", "4 bytes follow"},
  };
  for (const auto& [type, hex, message] : cases) {
    const Result<> result = validate_value(type, parse_hex(hex));
    ASSERT_FALSE(result) << format_as(type) << ' ' << hex;
    EXPECT_EQ(result.error().code, ErrorCode::invalid_argument);
    EXPECT_THAT(result.error().message, testing::HasSubstr(message));
  }
}

}  // namespace
}  // namespace tabletdb
