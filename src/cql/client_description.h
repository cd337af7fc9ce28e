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

struct ClientLoad {
  std::uint64_t request_count = 0;
  double requests_per_second = 0;
};

}  // namespace tabletdb::cql
