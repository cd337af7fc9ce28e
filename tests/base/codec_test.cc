#include "base/codec.h"

#include <map>
#include <vector>

#include <gtest/gtest.h>

#include "base/id.h"
#include "base/time.h"

namespace tabletdb {
namespace {

struct Tree {
  std::vector<Tree> children;
  friend bool operator==(const Tree&, const Tree&) = default;
};

struct Sample {
  Id<struct SampleTag> id;
  bool flag = false;
  std::int64_t number = 0;
  double ratio = 0;
  WallSeconds time;
  std::optional<Bytes> text;
  std::variant<std::uint8_t, Bytes> choice;
  std::map<Bytes, std::vector<std::uint64_t>> lists;
  std::vector<int> defaulted = {1};
  Tree tree;
  friend bool operator==(const Sample&, const Sample&) = default;
};

Sample make_sample() {
  return {
      {1, 2}, true,      INT64_MIN, 0.25, WallSeconds::max(), "text", "choice", {{"key", {0, UINT64_MAX}}},
      {},     {{{}, {}}}};
}

TEST(Codec, RoundTripsEveryKindOfField) {
  EXPECT_EQ(decode<Sample>(encode(make_sample())).value(), make_sample());
}

TEST(Codec, RejectsTruncatedAndExtendedInput) {
  const Bytes encoded = encode(make_sample());
  for (std::size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_FALSE(decode<Sample>(encoded.substr(0, size))) << size;
  }
  EXPECT_FALSE(decode<Sample>(encoded + "x"));
}

TEST(Codec, RejectsExcessiveNesting) {
  EXPECT_TRUE(decode<Tree>(Bytes(100, '\1') + '\0'));
  EXPECT_FALSE(decode<Tree>(Bytes(1'000'000, '\1') + '\0'));
}

TEST(Codec, NamesAnUnknownFormatVersion) {
  EXPECT_EQ(decode_versioned<int>(1, encode_versioned(1, 7)).value(), 7);
  EXPECT_EQ(decode_versioned<int>(1, encode_versioned(2, 7)).error().message,
            "format version is 2, but this release reads version 1");
}

struct FirstLayout {
  int count = 0;
};

struct SecondLayout {
  static constexpr std::array earlier_field_counts{1};

  int count = 0;
  std::string label = "default";
};

TEST(Codec, StoresTheOldestVersionThatRepresentsTheValue) {
  const Bytes stored = encode_stored(std::vector<FirstLayout>{{1}, {2}});
  auto values = decode_stored<std::vector<SecondLayout>>(stored).value();
  ASSERT_EQ(values.size(), 2);
  EXPECT_EQ(values[1].count, 2);
  EXPECT_EQ(values[1].label, "default");
  EXPECT_EQ(encode_stored(values), stored);

  values[0].label = "";
  EXPECT_EQ(encode_stored(values).front(), 2);
  EXPECT_EQ(decode_stored<std::vector<SecondLayout>>(encode_stored(values))->front().label, "");
  EXPECT_EQ(decode_stored<int>(encode_versioned(newest_format_version + 1, 7)).error().code,
            ErrorCode::unsupported);
  EXPECT_FALSE(decode_stored<SecondLayout>(encode_versioned(0, 7)));
}

TEST(Codec, DecodesMessagesWithFewerOrMoreFields) {
  EXPECT_EQ(decode_message<SecondLayout>(encode(FirstLayout{3}))->label, "default");
  const Bytes message = encode(SecondLayout{3, "text"});
  EXPECT_EQ(decode_message<FirstLayout>(message)->count, 3);
  EXPECT_FALSE(decode_message<SecondLayout>(message.substr(0, message.size() - 1)));
}

}  // namespace
}  // namespace tabletdb
