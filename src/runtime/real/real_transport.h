// TCP sockets through one shard's io_uring.
#pragma once

#include "runtime/logger.h"
#include "runtime/real/endpoint_locks.h"
#include "runtime/real/event_loop.h"
#include "runtime/real/host_resolver.h"
#include "runtime/transport.h"

namespace tabletdb::real {

class RealTransport final : public Transport {
 public:
  RealTransport(EventLoop& loop, EndpointLocks& endpoint_locks, HostResolver& resolver,
                std::string source_host, Logger logger)
      : loop_(loop),
        endpoint_locks_(endpoint_locks),
        resolver_(resolver),
        source_host_(std::move(source_host)),
        logger_(std::move(logger)) {}

  Result<std::unique_ptr<Listener>> listen(const Endpoint& endpoint) override;
  Task<Result<std::unique_ptr<Connection>>> connect(Endpoint endpoint, TimePoint deadline,
                                                    std::stop_token stop) override;
  std::unique_ptr<Connection> adopt_connection(std::unique_ptr<Connection> connection) override;

 private:
  EventLoop& loop_;
  EndpointLocks& endpoint_locks_;
  HostResolver& resolver_;
  std::string source_host_;
  Logger logger_;
};

}  // namespace tabletdb::real
