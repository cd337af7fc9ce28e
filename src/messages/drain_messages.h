#pragma once

#include "topology/records.h"

namespace tabletdb::messages {

// To shard 0 of a decommissioning node: closes its client connections, and refuses new ones unless it becomes
// active again. This precedes its removal, on which drivers close connections that have requests in flight.
struct DrainClientsRequest {
  static constexpr std::string_view verb = "cql.drain_clients";
  using Response = Acknowledgement;

  topology::NodeRecord node;  // Of the receiver, whose view can be stale.
};

}  // namespace tabletdb::messages
