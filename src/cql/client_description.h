#pragma once

#include <cstdint>
#include <string>

namespace tabletdb::cql {

// What the connections of one client program have in common.
struct ClientIdentity {
  std::string host;
  std::string driver;  // Name and version, as the client has sent them.
  std::string application;
  std::string role;

  friend auto operator<=>(const ClientIdentity&, const ClientIdentity&) = default;
};

// All but request_count are of the last 10 to 20 seconds.
struct ClientLoad {
  std::uint64_t request_count = 0;
  double requests_per_second = 0;  // Without the shed ones.
  double shed_requests_per_second = 0;
  double waiting_request_count = 0;  // The mean in the request queue.
};

}  // namespace tabletdb::cql
