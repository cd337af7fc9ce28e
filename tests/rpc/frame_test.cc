#include "rpc/frame.h"

#include "base/codec.h"
#include "runtime/random.h"
#include "tests/runtime/result_matchers.h"

namespace tabletdb::rpc {
namespace {

using test::FailsWith;

const FrameHeader request_header{FrameType::request, 3, 77, get_verb_id("test.echo"), 5s};

Bytes encode_frame(const FrameHeader& header, BytesView payload) {
  Bytes output;
  append_frame(output, header, payload);
  return output;
}

TEST(FrameTest, DecodesFirstFrameOnceItIsComplete) {
  const Bytes frame = encode_frame(request_header, "payload");
  const Bytes input = frame + encode_frame({FrameType::ping}, "");
  for (std::size_t size = 0; size <= input.size(); ++size) {
    const DecodedFrame decoded = decode_frame(BytesView(input).substr(0, size), 100).value();
    EXPECT_EQ(decoded.size_bytes, size < frame_header_bytes ? frame_header_bytes : frame.size());
    ASSERT_EQ(decoded.frame.has_value(), size >= frame.size());
    if (decoded.frame) {
      EXPECT_EQ(decoded.frame->header, request_header);
      EXPECT_EQ(decoded.frame->payload, "payload");
    }
  }
}

TEST(FrameTest, DetectsEveryFlippedBit) {
  const Bytes frame = encode_frame(request_header, Bytes(300, 'x'));
  for (std::size_t bit = 0; bit < 8 * frame.size(); ++bit) {
    Bytes corrupt = frame;
    corrupt[bit / 8] ^= 1 << bit % 8;
    EXPECT_THAT(decode_frame(corrupt, max_message_bytes), FailsWith(ErrorCode::corruption, "checksum"))
        << bit;
  }
}

TEST(FrameTest, RejectsOversizedPayloadAndUnknownType) {
  EXPECT_THAT(decode_frame(encode_frame(request_header, "12345").substr(0, frame_header_bytes), 4),
              FailsWith(ErrorCode::corruption, "5 bytes exceeds the limit of 4"));
  EXPECT_THAT(decode_frame(encode_frame({static_cast<FrameType>(99)}, ""), 4),
              FailsWith(ErrorCode::corruption, "type 99"));
}

TEST(FrameTest, RandomPayloadsAreNeitherHandshakesNorSuccesses) {
  Random random(1);
  for (int round = 0; round < 20'000; ++round) {
    Bytes input(random() % 100, '\0');
    std::ranges::generate(input, [&] { return static_cast<char>(random() >> random() % 64); });
    const auto decoded = decode_frame(input, max_message_bytes);
    EXPECT_TRUE(!decoded || !decoded->frame);
    EXPECT_FALSE(validate_handshake(input, {{random(), 1}, {1, 2}}, {}));
    EXPECT_FALSE(decode_call_result({{FrameType::error}, input}));
  }
}

Result<FormatVersion> agree_on_version(VersionRange client, VersionRange server) {
  ASSIGN_OR_RETURN(const auto accepted, validate_handshake(encode_handshake({}, client), {}, server));
  return accepted.format_version;
}

TEST(FrameTest, HandshakeAgreesOnTheNewestCommonVersion) {
  EXPECT_EQ(agree_on_version({3, 4}, {3, 4}).value(), 4);
  EXPECT_EQ(agree_on_version({3, 3}, {3, 4}).value(), 3);
  EXPECT_EQ(agree_on_version({3, 4}, {3, 3}).value(), 3);
  EXPECT_EQ(agree_on_version({4, 9}, {3, 4}).value(), 4);
}

TEST(FrameTest, HandshakeWithoutACommonVersionNamesBothRanges) {
  EXPECT_THAT(agree_on_version({3, 3}, {4, 4}),
              FailsWith(ErrorCode::unsupported, "versions 3 to 3, but this release reads versions 4 to 4"));
  EXPECT_THAT(agree_on_version({8, 9}, {3, 4}),
              FailsWith(ErrorCode::unsupported, "versions 8 to 9, but this release reads versions 3 to 4"));
}

TEST(FrameTest, RefusesVersion2InTheErrorFrameOfThatVersion) {
  const auto accepted =
      validate_handshake(encode_versioned(2, Handshake{.cluster = {UINT64_MAX, 1}}), {}, {3, 4});
  EXPECT_THAT(accepted,
              FailsWith(ErrorCode::unsupported, "versions 2 to 2, but this release reads versions 3 to 4"));
  const Bytes refusal = encode_handshake_reply(make_error(ErrorCode::unsupported, "cause"));
  EXPECT_EQ(refusal,
            "\x05\x05"
            "cause");
  EXPECT_THAT(decode_handshake_reply({{FrameType::error}, refusal}),
              FailsWith(ErrorCode::unavailable, "cause"));
}

}  // namespace
}  // namespace tabletdb::rpc
