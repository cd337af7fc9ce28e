#include "runtime/real/endpoint_locks.h"

#include <sys/socket.h>
#include <sys/un.h>

#include "runtime/system_error.h"

namespace tabletdb::real {

Result<EndpointLocks::Lock> EndpointLocks::acquire(const Endpoint& endpoint) {
  const std::scoped_lock guard(mutex_);
  if (Lock lock = locks_[endpoint].lock()) {
    return lock;
  }
  // A name that starts with a zero byte is abstract.
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to_n(address.sun_path + 1, sizeof address.sun_path - 1, "tabletdb-listener/{}", endpoint);
  auto lock = std::make_shared<const FileDescriptor>(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!lock->is_open() ||
      bind(lock->get_number(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    return make_listen_error(errno, endpoint);
  }
  locks_[endpoint] = lock;
  return lock;
}

}  // namespace tabletdb::real
