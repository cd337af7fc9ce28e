// The client's side of the CQL native protocol, version 4. It shares no code with the server, so that one
// mistake cannot be made on both sides.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "base/time.h"

namespace tabletdb::bench {

// The enumerators have their values on the wire.
enum class Opcode : std::uint8_t {
  error = 0x00,
  startup = 0x01,
  ready = 0x02,
  authenticate = 0x03,
  options = 0x05,
  supported = 0x06,
  query = 0x07,
  result = 0x08,
  prepare = 0x09,
  execute = 0x0a,
  batch = 0x0d,
  auth_response = 0x0f,
  auth_success = 0x10,
};

enum class Consistency : std::uint8_t { one = 1, quorum = 4, all = 5, local_quorum = 6, local_one = 10 };

struct Frame {
  std::uint8_t version = 0;  // With the direction bit.
  std::uint8_t flags = 0;
  std::int16_t stream = 0;
  Opcode opcode = Opcode::error;
  BytesView body;
};

inline constexpr std::uint8_t request_version = 0x04;
inline constexpr std::uint8_t response_version = 0x84;

void append_frame(Bytes& output, const Frame& frame);
// Removes the first frame from `input`. Returns nothing if it is incomplete.
Result<std::optional<Frame>> take_frame(BytesView& input, std::uint8_t expected_version);

// [string] and [short bytes].
void write_short_bytes(ByteWriter& writer, BytesView bytes);
BytesView read_short_bytes(ByteReader& reader);
// [bytes] and [long string]. Null is read as empty.
void write_value(ByteWriter& writer, BytesView bytes);
BytesView read_value(ByteReader& reader);
// Returns `count` values with their lengths.
BytesView read_encoded_values(ByteReader& reader, int count);
// The elements of a serialized list or set.
[[nodiscard]] std::vector<BytesView> split_collection(BytesView collection);

struct BoundValues {
  std::uint16_t count = 0;
  BytesView bytes;
};

struct ExecuteParameters {
  Consistency consistency = Consistency::local_one;
  BoundValues values;
  BytesView paging_state;  // Empty for the first page.
  // If not 0, an unlogged batch that runs the statement so often. `values.bytes` has `values.count` values
  // for each run.
  std::uint16_t batch_size = 0;
};

// The bodies of requests.
[[nodiscard]] Bytes encode_startup(bool requests_tablet_payloads, std::string_view application);
[[nodiscard]] Bytes encode_login(std::string_view role, std::string_view password);
[[nodiscard]] Bytes encode_prepare(std::string_view statement);
[[nodiscard]] Bytes encode_query(std::string_view statement);
[[nodiscard]] Bytes encode_execute(BytesView statement_id, const ExecuteParameters& parameters,
                                   WallTime timestamp);
[[nodiscard]] Bytes encode_batch(BytesView statement_id, const ExecuteParameters& parameters);

// Returns the body of a READY, SUPPORTED or RESULT frame. An ERROR frame becomes an error: `not_found` for
// UNPREPARED, `already_exists` for ALREADY_EXISTS, otherwise `unavailable`.
Result<Bytes> decode_response(const Frame& frame);
// The custom payload tablets-routing-v1, or nothing.
[[nodiscard]] BytesView find_tablet_payload(const Frame& frame);

// What a SUPPORTED body says about the connection.
struct Sharding {
  std::uint32_t shard = 0;
  std::uint32_t shard_count = 1;
  bool has_tablets = false;
};

Result<Sharding> decode_supported(BytesView body);

// Refers to the bytes of a RESULT body.
struct RowsPage {
  std::uint32_t row_count = 0;
  BytesView rows;
  BytesView paging_state;  // Empty on the last page.
};

// Supports only columns of native scalar types, and lists, sets and maps of them.
Result<RowsPage> decode_rows(BytesView result);
Result<Bytes> decode_statement_id(BytesView result);
Result<> decode_void(BytesView result);

}  // namespace tabletdb::bench
