#include "cql/execution/error_mapping.h"
#include "cql/protocol/response.h"
#include "tests/cql/cql_test_support.h"

namespace tabletdb::cql {
namespace {

using namespace std::string_literals;

const Bytes query_body = encode_long_string("SELECT") + "\x00\x04\x7F\x00\x03"s +  // QUORUM, all flags.
                         encode_short_string("a") + encode_long_string("value") + encode_short_string("b") +
                         "\xFF\xFF\xFF\xFF" + encode_short_string("c") + "\xFF\xFF\xFF\xFE" +
                         serialize_integer(100) + encode_long_string("state") + "\x00\x08"s +
                         serialize_integer<std::int64_t>(-5);
const Bytes batch_body = "\x01\x00\x02\x00"s + encode_long_string("INSERT") + "\x00\x00\x01"s +
                         encode_short_string("id") + "\x00\x01"s + encode_long_string("value") +
                         "\x00\x01\x20"s + serialize_integer<std::int64_t>(9);

TEST(Protocol, DecodesAQueryWithEveryOption) {
  const Bytes body = "\x00\x01"s + encode_short_string("key") + encode_long_string("payload") + query_body;
  const auto request = decode_request({.flags = 0x04, .opcode = Opcode::query}, body);
  const auto& [call, options] = std::get<StatementRequest>(request.value());
  EXPECT_FALSE(call.is_prepared);
  EXPECT_EQ(call.text_or_id, "SELECT");
  EXPECT_THAT(call.bound.names, testing::ElementsAre("a", "b", "c"));
  EXPECT_EQ(call.bound.values.at(0).bytes, "value");
  EXPECT_TRUE(call.bound.values.at(1).is_null());
  EXPECT_TRUE(call.bound.values.at(2).is_unset());
  EXPECT_EQ(options.consistency, Consistency::quorum);
  EXPECT_TRUE(options.skips_metadata);
  EXPECT_EQ(options.page_size, 100);
  EXPECT_EQ(options.paging_state, "state");
  EXPECT_EQ(options.default_timestamp, -5);
}

TEST(Protocol, DecodesABatch) {
  const auto batch = std::get<BatchRequest>(decode_request({.opcode = Opcode::batch}, batch_body).value());
  EXPECT_EQ(batch.kind, ast::BatchKind::unlogged);
  ASSERT_EQ(batch.calls.size(), 2);
  EXPECT_EQ(batch.calls[0].text_or_id, "INSERT");
  EXPECT_TRUE(batch.calls[1].is_prepared);
  EXPECT_EQ(batch.calls[1].bound.values.at(0).bytes, "value");
  EXPECT_EQ(batch.options.default_timestamp, 9);
}

TEST(Protocol, RejectsEveryTruncationAndSurvivesMutations) {
  const std::vector<std::pair<Opcode, Bytes>> requests{
      {Opcode::query, query_body},
      {Opcode::batch, batch_body},
      {Opcode::execute, encode_short_string("id") + encode_parameters({"x", ""})},
      {Opcode::prepare, encode_long_string("SELECT")},
      {Opcode::startup, "\x00\x01"s + encode_short_string("CQL_VERSION") + encode_short_string("3.0.0")},
      {Opcode::register_events, "\x00\x01"s + encode_short_string("SCHEMA_CHANGE")}};
  Random random(1);
  int success_count = 0;
  for (const auto& [opcode, body] : requests) {
    const FrameHeader header{.opcode = opcode};
    ASSERT_TRUE(decode_request(header, body));
    EXPECT_THAT(decode_request(header, body + "x"), FailsWithCql(CqlErrorCode::protocol, "follow the last"));
    for (std::size_t size = 0; size < body.size(); ++size) {
      EXPECT_THAT(decode_request(header, Bytes(body, 0, size)),
                  FailsWithCql(CqlErrorCode::protocol, "truncated"));
    }
    for (int iteration = 0; iteration < 10'000; ++iteration) {
      const Bytes mutated = mutate_bytes(body, random);
      const auto request = decode_request(header, mutated);
      success_count += request ? 1 : 0;
      ASSERT_TRUE(request || request.error().code == CqlErrorCode::protocol);
    }
  }
  EXPECT_GT(success_count, 1000);
}

TEST(Protocol, ReadsTheHeadersOfOtherVersions) {
  EXPECT_FALSE(decode_frame_header("\x04\x00\x00\x07\x05\x00\x00\x00"s));
  const FrameHeader header = decode_frame_header("\x02\x00\x07\x05\x00\x00\x00\x00"s).value();
  EXPECT_EQ(header.stream, 7);
  EXPECT_EQ(validate_frame_header(header).error().message,
            "Invalid or unsupported protocol version (2); the lowest supported version is 4 and the greatest "
            "is 4");
}

TEST(Protocol, ErrorMessagesAreBoundedUtf8) {
  const Response response = encode_error({CqlErrorCode::invalid, Bytes(100'000, '\xC3')});
  EXPECT_EQ(response.body, serialize_integer(0x2200) + encode_short_string(Bytes(2048, '?')));
}

TEST(Protocol, MapsRequestErrors) {
  const Bytes quorum = "\x00\x04"s;
  const Bytes one = serialize_integer(1);
  const Bytes two = serialize_integer(2);
  const Bytes simple = encode_short_string("SIMPLE");
  using enum CqlErrorCode;
  const std::vector<std::tuple<ErrorCode, CqlErrorCode, Bytes, CqlErrorCode, Bytes>> cases{
      {ErrorCode::unavailable, unavailable, quorum + two + one, unavailable, quorum + two + one},
      {ErrorCode::overloaded, overloaded, "", overloaded, ""},
      {ErrorCode::disk_full, overloaded, "", overloaded, ""},
      {ErrorCode::not_found, unavailable, quorum + two + one, unavailable, quorum + two + one},
      {ErrorCode::timeout, read_timeout, quorum + one + two + "\x01", write_timeout,
       quorum + one + two + simple},
      {ErrorCode::corruption, read_failure, quorum + one + two + one + "\x01", write_failure,
       quorum + one + two + one + simple}};
  for (const auto& [cause, read_code, read_details, write_code, write_details] : cases) {
    const coordinator::RequestError error{mark_not_applied({cause, "cause"}), Consistency::quorum, 2, 1};
    EXPECT_THAT(map_read_error(error),
                testing::FieldsAre(read_code, "cause", read_details, testing::_, false, false));
    EXPECT_THAT(
        map_write_error(error, WriteType::simple),
        testing::FieldsAre(write_code, "cause", write_details, cause == ErrorCode::not_found, false, false));
  }
}

TEST(Protocol, AnUnknownOutcomeIsNeverReportedAsARefusal) {
  using enum ErrorCode;
  for (const ErrorCode cause :
       {internal, cancelled, closed, timeout, connection_lost, unavailable, overloaded, disk_full, conflict,
        already_exists, invalid_argument, unsupported, corruption, io, aborted}) {
    const Error error{cause, "cause"};
    for (const CqlError& mapped : {map_write_error({error}, WriteType::simple), map_metadata_error(error)}) {
      EXPECT_THAT(mapped.code, testing::AnyOf(CqlErrorCode::write_timeout, CqlErrorCode::write_failure))
          << static_cast<int>(cause);
      EXPECT_FALSE(mapped.has_newer_schema || mapped.may_be_stale_schema);
    }
  }
}

}  // namespace
}  // namespace tabletdb::cql
