// Runs a client's reads and writes against quorums of replicas, hiding moves, splits and slow nodes.
// Single shard.
#pragma once

#include <expected>

#include "model/read_command.h"
#include "rpc/rpc_service.h"
#include "topology/topology_view.h"

namespace tabletdb::coordinator {

// error.code is `unavailable` or `overloaded` (both: nothing was written), `disk_full`, `timeout` (the
// outcome of a write is unknown), `not_found` (the table is dropped), `invalid_argument`, or a replica's
// failure.
struct RequestError {
  Error error;
  Consistency consistency = Consistency::quorum;  // After the table's floor was applied.
  std::uint32_t required_count = 0;
  std::uint32_t received_count = 0;  // For `unavailable`, the number of live replicas.
};

template <typename T = void>
using RequestResult = std::expected<T, RequestError>;

class Coordinator {
 public:
  Coordinator(Runtime& runtime, topology::TopologyView& view, rpc::RpcService& rpc);
  // Waits for the writes that continue to the remaining replicas after their quorum was reached.
  Task<> close();

  // REQUIRES: `partition` is normalized.
  Task<RequestResult<>> write(const TableSchema& schema, const Partition& partition, Consistency consistency,
                              TimePoint deadline);

  // One round against one tablet. Returns only live data (remove_dead_data), which a quorum holds by then.
  // The result can be short or empty; the caller continues with resume_after = stopped_at until that is
  // absent.
  Task<RequestResult<ReadResult>> read(const TableSchema& schema, const ReadCommand& command,
                                       Consistency consistency, TimePoint deadline);

  // A write timestamp for a client that sent none: the wall clock, but strictly increasing on this shard.
  [[nodiscard]] Timestamp generate_timestamp();
};

}  // namespace tabletdb::coordinator
