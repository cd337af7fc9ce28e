// The only way to reach a socket: reliable byte streams. An instance and its objects belong to one shard.
#pragma once

#include <memory>
#include <span>
#include <stop_token>

#include "base/bytes.h"
#include "base/endpoint.h"
#include "base/result.h"
#include "runtime/task.h"

namespace tabletdb {

// One read and one write may be in flight at a time. REQUIRES: none is in flight at destruction.
class Connection {
 public:
  virtual ~Connection() = default;

  // Returns at least one byte, or `connection_lost` (also at the end of the stream).
  virtual Task<Result<std::size_t>> read_some(std::span<char> buffer) = 0;
  // Writes all of `bytes`.
  virtual Task<Result<>> write(BytesView bytes) = 0;
  // Fails pending and later operations. Bytes of completed writes are still delivered. Idempotent.
  virtual void shut_down() = 0;
  [[nodiscard]] virtual Endpoint get_peer() const = 0;
};

class Listener {
 public:
  virtual ~Listener() = default;

  // Fails only with `closed`, after shut_down(). Transient errors such as EMFILE are retried with a delay.
  virtual Task<Result<std::unique_ptr<Connection>>> accept() = 0;
  virtual void shut_down() = 0;
  // Has the port that was assigned if listen() was given port 0.
  [[nodiscard]] virtual Endpoint get_local_endpoint() const = 0;
};

class Transport {
 public:
  virtual ~Transport() = default;

  // Every shard of a node may listen on one endpoint; each connection then goes to one of them.
  // Fails with `already_exists` if another process listens on it.
  virtual Result<std::unique_ptr<Listener>> listen(const Endpoint& endpoint) = 0;
  // Fails with `unavailable` if refused or past `deadline`, or with `cancelled`.
  virtual Task<Result<std::unique_ptr<Connection>>> connect(Endpoint endpoint, TimePoint deadline,
                                                            std::stop_token stop) = 0;
  // Moves a connection from another shard of this process to this one. The default suits a transport that
  // all shards share. REQUIRES: no operation is in flight on `connection`.
  virtual std::unique_ptr<Connection> adopt_connection(std::unique_ptr<Connection> connection) {
    return connection;
  }
};

}  // namespace tabletdb
