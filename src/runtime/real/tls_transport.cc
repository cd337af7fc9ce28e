#include "runtime/real/tls_transport.h"

#include "runtime/real/tls_connection.h"

namespace tabletdb::real {

namespace {

class TlsListener final : public Listener {
 public:
  TlsListener(std::unique_ptr<Listener> listener, TlsContext context, bool requires_client_certificate,
              const Logger& logger)
      : listener_(std::move(listener)),
        context_(std::move(context)),
        requires_client_certificate_(requires_client_certificate),
        handshake_log_(std::make_shared<HandshakeLog>(logger, listener_->get_local_endpoint().port)) {}

  Task<Result<std::unique_ptr<Connection>>> accept() override {
    CO_ASSIGN_OR_RETURN(auto socket, co_await listener_->accept());
    co_return std::make_unique<TlsConnection>(context_.create_server_session(requires_client_certificate_),
                                              std::move(socket), handshake_log_);
  }
  void shut_down() override { listener_->shut_down(); }
  [[nodiscard]] Endpoint get_local_endpoint() const override { return listener_->get_local_endpoint(); }

 private:
  std::unique_ptr<Listener> listener_;
  TlsContext context_;
  bool requires_client_certificate_;
  std::shared_ptr<HandshakeLog> handshake_log_;
};

}  // namespace

Result<std::unique_ptr<Listener>> TlsTransport::listen(const Endpoint& endpoint) {
  ASSIGN_OR_RETURN(auto listener, sockets_.listen(endpoint));
  return std::make_unique<TlsListener>(std::move(listener), context_, !client_ports_.contains(endpoint.port),
                                       logger_);
}

Task<Result<std::unique_ptr<Connection>>> TlsTransport::connect(Endpoint endpoint, TimePoint deadline,
                                                                std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(auto socket, co_await sockets_.connect(endpoint, deadline, std::move(stop)));
  co_return std::make_unique<TlsConnection>(context_.create_client_session(endpoint.host), std::move(socket));
}

std::unique_ptr<Connection> TlsTransport::adopt_connection(std::unique_ptr<Connection> connection) {
  auto& tls_connection = dynamic_cast<TlsConnection&>(*connection);
  tls_connection.move_socket(sockets_);
  // A client's connection is adopted before its handshake, and another node's afterwards.
  if (tls_connection.is_unused()) {
    if (auto permit = large_buffer_permits_.try_acquire(1)) {
      tls_connection.keep_large_buffers(*std::move(permit));
    } else {
      tls_connection.shrink_buffers();
    }
  }
  return connection;
}

}  // namespace tabletdb::real
