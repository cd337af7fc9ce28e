// Encrypts every connection of another Transport. A listener requires a client certificate unless its port is
// one of `client_ports`. Single shard.
#pragma once

#include <set>

#include "runtime/logger.h"
#include "runtime/real/tls_context.h"
#include "runtime/semaphore.h"
#include "runtime/transport.h"

namespace tabletdb::real {

class TlsTransport final : public Transport {
 public:
  TlsTransport(Transport& sockets, TlsContext context, std::set<std::uint16_t> client_ports, Logger logger)
      : sockets_(sockets),
        context_(std::move(context)),
        client_ports_(std::move(client_ports)),
        logger_(std::move(logger)) {}

  Result<std::unique_ptr<Listener>> listen(const Endpoint& endpoint) override;
  Task<Result<std::unique_ptr<Connection>>> connect(Endpoint endpoint, TimePoint deadline,
                                                    std::stop_token stop) override;
  std::unique_ptr<Connection> adopt_connection(std::unique_ptr<Connection> connection) override;

 private:
  Transport& sockets_;
  TlsContext context_;
  std::set<std::uint16_t> client_ports_;
  Logger logger_;
  Semaphore large_buffer_permits_{128};  // Further client connections of the shard get small buffers.
};

}  // namespace tabletdb::real
