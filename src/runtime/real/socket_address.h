// Conversion between Endpoint and the kernel's IPv4 and IPv6 socket addresses.
#pragma once

#include <sys/socket.h>

#include "base/endpoint.h"
#include "base/result.h"

namespace tabletdb::real {

struct SocketAddress {
  // Fails with `invalid_argument` unless endpoint.host is numeric.
  [[nodiscard]] static Result<SocketAddress> parse(const Endpoint& endpoint);

  [[nodiscard]] sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&storage); }
  [[nodiscard]] Endpoint to_endpoint() const;

  sockaddr_storage storage{};
  socklen_t size = sizeof storage;
};

}  // namespace tabletdb::real
