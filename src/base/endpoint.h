#pragma once

#include <compare>
#include <cstdint>
#include <string>

#include <fmt/format.h>

namespace tabletdb {

struct Endpoint {
  std::string host;  // A numeric IPv4 or IPv6 address.
  std::uint16_t port = 0;

  friend auto operator<=>(const Endpoint&, const Endpoint&) = default;
  friend std::string format_as(const Endpoint& endpoint) {
    return endpoint.host.contains(':') ? fmt::format("[{}]:{}", endpoint.host, endpoint.port)
                                       : fmt::format("{}:{}", endpoint.host, endpoint.port);
  }
};

}  // namespace tabletdb
