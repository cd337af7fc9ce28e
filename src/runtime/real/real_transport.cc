#include "runtime/real/real_transport.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "runtime/condition.h"
#include "runtime/real/socket_address.h"
#include "runtime/scoped_timer.h"
#include "runtime/system_error.h"

namespace tabletdb::real {

namespace {

constexpr Duration accept_retry_delay = 10ms;
constexpr Duration accept_warning_interval = 10s;
// The kernel copies the data during submission, which would stall the event loop for a larger request.
constexpr std::size_t max_socket_transfer_bytes = 512 * kibibyte;
// Keepalive probes close the connections of peers that lost power, after about 2 minutes.
constexpr int keepalive_idle_seconds = 30;
constexpr int keepalive_interval_seconds = 10;

void set_socket_option(const FileDescriptor& socket, int level, int option, int value = 1) {
  setsockopt(socket.get_number(), level, option, &value, sizeof value);
}

// Accepted sockets inherit these options. Returns an empty descriptor, with errno set, on failure.
FileDescriptor create_socket(const SocketAddress& address) {
  FileDescriptor descriptor(socket(address.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (descriptor.is_open()) {
    set_socket_option(descriptor, IPPROTO_TCP, TCP_NODELAY);
    set_socket_option(descriptor, SOL_SOCKET, SO_KEEPALIVE);
    set_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, keepalive_idle_seconds);
    set_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, keepalive_interval_seconds);
    // On an outgoing socket, this keeps its ephemeral port from blocking a later listener.
    set_socket_option(descriptor, SOL_SOCKET, SO_REUSEADDR);
  }
  return descriptor;
}

class RealConnection final : public Connection {
 public:
  RealConnection(IoRing& ring, FileDescriptor socket, Endpoint peer)
      : ring_(ring), socket_(std::move(socket)), peer_(std::move(peer)) {}

  Task<Result<std::size_t>> read_some(std::span<char> buffer) override {
    const std::size_t size = std::min(buffer.size(), max_socket_transfer_bytes);
    const int status =
        co_await ring_.execute(io_uring_prep_recv, socket_.get_number(), buffer.data(), size, 0);
    if (status <= 0 || is_shut_down_) {
      co_return make_connection_lost_error(status);
    }
    co_return status;
  }

  Task<Result<>> write(BytesView bytes) override {
    while (!bytes.empty()) {
      const BytesView chunk = bytes.substr(0, max_socket_transfer_bytes);
      const int status = co_await ring_.execute(io_uring_prep_send, socket_.get_number(), chunk.data(),
                                                chunk.size(), MSG_NOSIGNAL);
      if (status <= 0) {
        co_return make_connection_lost_error(status);
      }
      bytes.remove_prefix(status);
    }
    co_return {};
  }

  void shut_down() override {
    if (!std::exchange(is_shut_down_, true)) {
      shutdown(socket_.get_number(), SHUT_RDWR);
    }
  }

  [[nodiscard]] Endpoint get_peer() const override { return peer_; }
  [[nodiscard]] FileDescriptor take_socket() { return std::move(socket_); }

 private:
  [[nodiscard]] std::unexpected<Error> make_connection_lost_error(int status) const {
    if (status < 0 && !is_shut_down_) {
      return make_system_error(ErrorCode::connection_lost, -status, "exchange data with",
                               fmt::to_string(peer_));
    }
    return make_error(ErrorCode::connection_lost, "the connection to {} was closed", peer_);
  }

  IoRing& ring_;
  FileDescriptor socket_;
  Endpoint peer_;
  bool is_shut_down_ = false;
};

class RealListener final : public Listener {
 public:
  RealListener(EventLoop& loop, Logger logger, FileDescriptor socket, Endpoint endpoint,
               EndpointLocks::Lock lock)
      : clock_(loop),
        ring_(loop.get_ring()),
        logger_(std::move(logger)),
        socket_(std::move(socket)),
        endpoint_(std::move(endpoint)),
        lock_(std::move(lock)) {}

  Task<Result<std::unique_ptr<Connection>>> accept() override {
    while (lock_) {
      SocketAddress peer;
      const int status = co_await ring_.execute(io_uring_prep_accept, socket_.get_number(),
                                                peer.get_pointer(), &peer.size, SOCK_CLOEXEC);
      FileDescriptor socket(status);
      if (lock_ && socket.is_open()) {
        co_return std::make_unique<RealConnection>(ring_, std::move(socket), peer.to_endpoint());
      }
      if (lock_) {
        log_accept_failure(-status);
        co_await sleep_for(accept_retry_delay);
      }
    }
    co_return make_error(ErrorCode::closed, "the listener on {} is shut down", endpoint_);
  }

  // On Linux this stops listening and fails a pending accept.
  void shut_down() override {
    shutdown(socket_.get_number(), SHUT_RDWR);
    lock_.reset();
  }

  [[nodiscard]] Endpoint get_local_endpoint() const override { return endpoint_; }

 private:
  void log_accept_failure(int error_number) {
    if (error_number != ECONNABORTED && clock_.get_time() >= next_warning_time_) {
      next_warning_time_ = clock_.get_deadline(accept_warning_interval);
      logger_.warn("{}", make_system_error(ErrorCode::unavailable, error_number, "accept a connection on",
                                           fmt::to_string(endpoint_))
                             .error());
    }
  }

  const Clock& clock_;
  IoRing& ring_;
  Logger logger_;
  TimePoint next_warning_time_ = TimePoint::min();
  FileDescriptor socket_;
  Endpoint endpoint_;
  EndpointLocks::Lock lock_;  // Null once shut down.
};

}  // namespace

Result<std::unique_ptr<Listener>> RealTransport::listen(const Endpoint& endpoint) {
  ASSIGN_OR_RETURN(SocketAddress address, SocketAddress::parse(endpoint));
  FileDescriptor socket = create_socket(address);
  if (!socket.is_open()) {
    return make_listen_error(errno, endpoint);
  }
  set_socket_option(socket, SOL_SOCKET, SO_REUSEPORT);
  if (bind(socket.get_number(), address.get_pointer(), address.size) != 0 ||
      getsockname(socket.get_number(), address.get_pointer(), &address.size) != 0) {
    return make_listen_error(errno, endpoint);
  }
  ASSIGN_OR_RETURN(auto lock, endpoint_locks_.acquire(address.to_endpoint()));
  if (::listen(socket.get_number(), SOMAXCONN) != 0) {
    return make_listen_error(errno, endpoint);
  }
  return std::make_unique<RealListener>(loop_, logger_, std::move(socket), address.to_endpoint(),
                                        std::move(lock));
}

Task<Result<std::unique_ptr<Connection>>> RealTransport::connect(Endpoint endpoint, TimePoint deadline,
                                                                 std::stop_token stop) {
  const Result<std::string> host = co_await resolver_.resolve_host(endpoint.host, deadline, stop);
  CO_RETURN_IF_ERROR(check_stop(stop));
  Result<SocketAddress> address = host.and_then(
      [&](const std::string& numeric) { return SocketAddress::parse({numeric, endpoint.port}); });
  if (!address) {
    co_return make_error(ErrorCode::unavailable, "cannot connect to {}: {}", endpoint, address.error());
  }
  FileDescriptor socket = create_socket(*address);
  int status = -errno;
  IoRing& ring = loop_.get_ring();
  if (socket.is_open() && !source_host_.empty()) {
    CO_ASSIGN_OR_RETURN(SocketAddress source, SocketAddress::parse({source_host_, 0}));
    set_socket_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT);
    if (bind(socket.get_number(), source.get_pointer(), source.size) != 0) {
      co_return make_system_error(ErrorCode::unavailable, errno, "bind", source_host_);
    }
  }
  if (socket.is_open()) {
    IoOperation operation =
        ring.execute(io_uring_prep_connect, socket.get_number(), address->get_pointer(), address->size);
    const auto cancel = [&] { ring.cancel(operation); };
    const ScopedTimer timer(loop_, deadline, cancel);
    const std::stop_callback stop_callback(stop, cancel);
    status = co_await operation;
  }
  CO_RETURN_IF_ERROR(check_stop(stop));
  if (status < 0) {
    co_return make_system_error(ErrorCode::unavailable, status == -ECANCELED ? ETIMEDOUT : -status,
                                "connect to", fmt::to_string(endpoint));
  }
  co_return std::make_unique<RealConnection>(ring, std::move(socket), std::move(endpoint));
}

std::unique_ptr<Connection> RealTransport::adopt_connection(std::unique_ptr<Connection> connection) {
  return std::make_unique<RealConnection>(
      loop_.get_ring(), dynamic_cast<RealConnection&>(*connection).take_socket(), connection->get_peer());
}

}  // namespace tabletdb::real
