#include "base/codec.h"

#include <map>
#include <vector>

#include <gmock/gmock.h>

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

enum class Color : std::uint8_t { red, green = 40, blue };

constexpr FormatVersion get_first_format_version(Color color) { return color == Color::blue ? 4 : 1; }

struct NewAlternative {
  static constexpr FormatVersion first_format_version = 4;
};

struct GrownLeaf {
  static constexpr std::array earlier_field_counts{1, 1, 1};

  Color color = Color::red;
  std::optional<int> weight;
};

struct GrownMessage {
  std::map<int, std::vector<GrownLeaf>> leaves;
  std::variant<int, NewAlternative> choice;
  int trailer = 7;
};

struct PreviousMessage {
  std::map<int, std::vector<Color>> leaves;
  std::variant<int> choice;
  int trailer = 0;
};

TEST(Codec, PreviousReleaseReadsAMessageWhoseNestedStructHasGrown) {
  const GrownMessage message{.leaves = {{1, {{Color::green}, {}}}}};
  const Bytes encoded = encode_gated(message, VersionGate(3), "message").value();
  const auto previous = decode_stored<PreviousMessage>(encoded).value();
  EXPECT_EQ(previous.leaves.at(1), std::vector({Color::green, Color::red}));
  EXPECT_EQ(previous.trailer, 7);
  EXPECT_EQ(encode_stored(previous, 3), encoded);
  EXPECT_EQ(encode(previous), encode(message));
}

TEST(Codec, RefusesEachKindOfNewValueUntilItsVersionIsRequired) {
  for (const GrownMessage& message :
       {GrownMessage{.leaves = {{1, {{.weight = 0}}}}}, GrownMessage{.leaves = {{1, {{Color::blue}}}}},
        GrownMessage{.choice = NewAlternative()}}) {
    VersionGate gate(VersionRange{3, 4});
    EXPECT_EQ(encode_gated(message, gate, "the message").error().message,
              "the message needs format version 4, but the cluster is at version 3");
    gate.raise_versions(4, 3);
    EXPECT_FALSE(gate.is_active(4));
    const Bytes encoded = encode_gated(message, gate, "the message").value();
    EXPECT_EQ(peek_format_version(encoded), 4);
    EXPECT_EQ(encode_stored(decode_stored<GrownMessage>(encoded).value()), encoded);
  }
}

TEST(Codec, NamesAnUnknownEnumeratorOrAlternative) {
  using testing::ContainsRegex;
  EXPECT_EQ(decode<Color>(encode(40U)).value(), Color::green);
  EXPECT_THAT(decode<Color>(encode(1U)).error().message, ContainsRegex("1 is no enumerator.*Color"));
  EXPECT_THAT(decode<Color>(encode(104U)).error().message, ContainsRegex("104 is no enumerator"));
  EXPECT_THAT(decode<Color>(encode(41U)).error().message, ContainsRegex("41 is no .* format version 3"));
  EXPECT_THAT(decode<std::variant<int>>(encode(1U)).error().message, ContainsRegex("1 is no .*variant"));
}

TEST(VersionGate, OnlyRisesAndStaysWithinTheSupportedVersions) {
  VersionGate gate(VersionRange{3, 4});
  gate.raise_versions(3, 4);
  EXPECT_EQ(gate.get_active_version(), 3);
  gate.raise_versions(5, 5);
  gate.raise_versions(3, 3);
  EXPECT_EQ(gate.get_required_version(), 4);
  EXPECT_EQ(gate.get_active_version(), 4);
}

}  // namespace
}  // namespace tabletdb
