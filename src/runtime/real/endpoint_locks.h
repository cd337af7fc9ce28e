// SO_REUSEPORT lets the shards of a machine share an endpoint, but would also let a second server take over
// half of its connections without any error. So a machine locks each endpoint that it listens on.
//
// The lock is a bound abstract Unix socket, which the kernel releases before a killed process is reaped. A
// trial bind of the TCP port would not do: io_uring closes a killed process's sockets some time later.
// Thread-safe.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "base/endpoint.h"
#include "base/result.h"
#include "runtime/real/file_descriptor.h"

namespace tabletdb::real {

class EndpointLocks {
 public:
  using Lock = std::shared_ptr<const FileDescriptor>;

  // Fails with `already_exists` if another instance holds the lock.
  Result<Lock> acquire(const Endpoint& endpoint);

 private:
  std::mutex mutex_;
  std::map<Endpoint, Lock::weak_type> locks_;
};

}  // namespace tabletdb::real
