// What one shard counts about its CQL clients. The request counts are totals since the node started.
#pragma once

#include <cstdint>

namespace tabletdb::cql {

struct ClientStatistics {
  std::uint64_t connection_count = 0;
  std::uint64_t compressed_request_count = 0;
  // Successful executions of prepared statements whose partition key is bound, so that a driver can route
  // them, by whether this shard has a voting replica of that partition.
  std::uint64_t owned_request_count = 0;
  std::uint64_t misrouted_request_count = 0;
  std::uint64_t commit_wait_count = 0;  // Responses that waited for the cluster time to pass their timestamp.
  std::uint64_t shed_request_count = 0;  // Refused with Overloaded before they were decoded.
};

}  // namespace tabletdb::cql
