// Decodes request frames: a pure function that is safe on arbitrary input. The views in a request point
// into the frame body.
#pragma once

#include <array>
#include <bitset>
#include <map>
#include <variant>
#include <vector>

#include "cql/parser/ast_modification.h"
#include "cql/protocol/frame.h"
#include "cql/values/value.h"
#include "model/partition.h"
#include "model/schema.h"

namespace tabletdb::cql {

enum class EventType : std::uint8_t { topology_change, status_change, schema_change };
inline constexpr std::array<std::string_view, 3> event_type_names{"TOPOLOGY_CHANGE", "STATUS_CHANGE",
                                                                  "SCHEMA_CHANGE"};
// Indexed by EventType.
using EventTypeSet = std::bitset<event_type_names.size()>;

struct QueryOptions {
  Consistency consistency = Consistency::one;
  bool skips_metadata = false;
  std::optional<std::uint32_t> page_size;  // Positive.
  std::optional<BytesView> paging_state;
  std::optional<Timestamp> default_timestamp;
  bool has_client_timestamp = false;  // Otherwise the server sets default_timestamp.
  Consistency serial_consistency = Consistency::serial;
};

struct BoundValues {
  std::vector<ValueView> values;
  std::vector<std::string_view> names;  // Empty, or one for each value.
};

// A QUERY or an EXECUTE, or one statement of a BATCH.
struct StatementCall {
  bool is_prepared = false;
  BytesView text_or_id;
  BoundValues bound;
};

struct OptionsRequest {};

struct StartupRequest {
  std::map<std::string_view, std::string_view> options;
};

struct LoginRequest {
  BytesView token;
};

struct RegisterRequest {
  EventTypeSet event_types;
};

struct PrepareRequest {
  std::string_view text;
};

struct StatementRequest {
  StatementCall call;
  QueryOptions options;
};

struct BatchRequest {
  ast::BatchKind kind = ast::BatchKind::unlogged;
  std::vector<StatementCall> calls;
  QueryOptions options;
};

using Request = std::variant<OptionsRequest, StartupRequest, LoginRequest, RegisterRequest, PrepareRequest,
                             StatementRequest, BatchRequest>;

// Fails with `protocol` for a malformed body, or with `invalid` for a feature that is not supported.
[[nodiscard]] CqlResult<Request> decode_request(const FrameHeader& header, BytesView body);

}  // namespace tabletdb::cql
