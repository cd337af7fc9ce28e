// TLS over another Connection. OpenSSL reads and writes a pair of fixed buffers, which this class moves to
// and from the socket. The first read or write runs the handshake, so it runs on the shard that has adopted
// the connection, and a slow peer does not delay a listener. Single shard.
#pragma once

#include "runtime/condition.h"
#include "runtime/real/handshake_log.h"
#include "runtime/real/tls_context.h"
#include "runtime/semaphore.h"
#include "runtime/transport.h"

namespace tabletdb::real {

class TlsConnection final : public Connection {
 public:
  TlsConnection(TlsSession session, std::unique_ptr<Connection> socket,
                std::shared_ptr<HandshakeLog> handshake_log = nullptr);

  Task<Result<std::size_t>> read_some(std::span<char> buffer) override;
  Task<Result<>> write(BytesView bytes) override;
  void shut_down() override;
  [[nodiscard]] Endpoint get_peer() const override { return socket_->get_peer(); }

  // Moves the socket to the shard of `transport`.
  void move_socket(Transport& transport) { socket_ = transport.adopt_connection(std::move(socket_)); }
  // These require that the handshake has not begun, which is_unused() reports.
  [[nodiscard]] bool is_unused() const { return state_ == State::initial; }
  void keep_large_buffers(Semaphore::Permit permit) { large_buffer_permit_ = std::move(permit); }
  void shrink_buffers();

 private:
  enum class State : std::uint8_t { initial, handshaking, established, failed };

  void create_buffers(std::size_t output_bytes, std::size_t input_bytes);
  // Fails with `failure_` unless the state becomes `established`.
  Task<Result<>> wait_for_handshake();
  Task<Result<>> run_handshake();
  Task<Result<>> receive_input();
  Task<Result<>> send_output();
  // Returns 0 if no complete record has arrived.
  Result<std::size_t> decrypt_input(std::span<char> buffer);
  [[nodiscard]] Error take_tls_error() const;
  std::unexpected<Error> record_failure(Error error);

  TlsSession session_;
  std::unique_ptr<BIO, decltype(&BIO_free)> buffers_{nullptr, BIO_free};
  std::unique_ptr<Connection> socket_;
  std::shared_ptr<HandshakeLog> handshake_log_;
  Semaphore::Permit large_buffer_permit_;
  State state_ = State::initial;
  Error failure_;
  Condition handshake_ended_;
};

}  // namespace tabletdb::real
