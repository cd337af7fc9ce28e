#include "cql/execution/paging_state.h"

#include "base/codec.h"
#include "cql/values/value.h"

namespace tabletdb::cql {

namespace {

constexpr std::uint32_t format_version = 1;

// Applications pass paging states through URLs and cookies; a damaged one must not skip or repeat rows.
Bytes compute_checksum(BytesView bytes) {
  return serialize_integer(static_cast<std::uint32_t>(compute_token(bytes)));
}

}  // namespace

Bytes encode_paging_state(const PagingState& state) {
  const Bytes bytes = encode_versioned(format_version, state);
  return compute_checksum(bytes) + bytes;
}

PagingState decode_paging_state(BytesView bytes) {
  ByteReader reader(bytes);
  const BytesView checksum = reader.read_raw(sizeof(std::uint32_t));
  if (checksum != compute_checksum(reader.get_remaining())) {
    throw_invalid_paging_state("its checksum does not match");
  }
  Result<PagingState> state = decode_versioned<PagingState>(format_version, reader.get_remaining());
  if (!state) {
    throw_invalid_paging_state(state.error().message);
  }
  const ReadPosition& position = state->position;
  if (position.partition_key ? compute_token(*position.partition_key) != position.token
                             : position.clustering_bound.has_value()) {
    throw_invalid_paging_state("its position is inconsistent");
  }
  return *std::move(state);
}

// Cassandra answers with a protocol error, on which drivers close the connection with all its requests.
void throw_invalid_paging_state(std::string_view cause) { throw_invalid("Invalid paging state: {}", cause); }

}  // namespace tabletdb::cql
