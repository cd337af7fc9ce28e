#include "runtime/real/socket_address.h"

#include <array>
#include <cstring>

#include <netdb.h>

namespace tabletdb::real {

Result<SocketAddress> SocketAddress::parse(const Endpoint& endpoint) {
  const addrinfo hints{.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* resolved = nullptr;
  if (getaddrinfo(endpoint.host.c_str(), std::to_string(endpoint.port).c_str(), &hints, &resolved) != 0) {
    return make_error(ErrorCode::invalid_argument, "host '{}' is not a numeric IPv4 or IPv6 address",
                      endpoint.host);
  }
  SocketAddress address{.size = resolved->ai_addrlen};
  std::memcpy(&address.storage, resolved->ai_addr, address.size);
  freeaddrinfo(resolved);
  return address;
}

Endpoint SocketAddress::to_endpoint() const {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(reinterpret_cast<const sockaddr*>(&storage), size, host.data(), host.size(), port.data(),
              port.size(), NI_NUMERICHOST | NI_NUMERICSERV);
  return {host.data(), static_cast<std::uint16_t>(std::strtoul(port.data(), nullptr, 10))};
}

}  // namespace tabletdb::real
