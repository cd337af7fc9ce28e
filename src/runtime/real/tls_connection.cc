#include "runtime/real/tls_connection.h"

#include <openssl/err.h>

#include "runtime/scoped_timer.h"

namespace tabletdb::real {

namespace {

constexpr std::size_t buffer_bytes = 65 * kibibyte;  // Four records of the maximum size.
constexpr std::size_t small_output_buffer_bytes = 17 * kibibyte;
constexpr std::size_t small_input_buffer_bytes = 8 * kibibyte;
constexpr Duration handshake_timeout = 10s;
// In the error format of the admin API, so that both a browser and the CLI show it.
constexpr BytesView plain_http_response =
    "HTTP/1.0 400 Bad Request\r\nContent-Type: application/json\r\n\r\n"
    R"({"error":"this node uses TLS, so its address needs https:// and a command needs --secrets"})";

}  // namespace

TlsConnection::TlsConnection(TlsSession session, std::unique_ptr<Connection> socket,
                             std::shared_ptr<HandshakeLog> handshake_log)
    : session_(std::move(session)), socket_(std::move(socket)), handshake_log_(std::move(handshake_log)) {
  create_buffers(buffer_bytes, buffer_bytes);
}

void TlsConnection::shrink_buffers() {
  create_buffers(small_output_buffer_bytes, small_input_buffer_bytes);
  SSL_set_mode(session_.get(), SSL_MODE_RELEASE_BUFFERS);
}

void TlsConnection::create_buffers(std::size_t output_bytes, std::size_t input_bytes) {
  BIO* session_side = nullptr;
  BIO_new_bio_pair(&session_side, output_bytes, std::out_ptr(buffers_), input_bytes);
  SSL_set_bio(session_.get(), session_side, session_side);
}

Task<Result<std::size_t>> TlsConnection::read_some(std::span<char> buffer) {
  if (state_ != State::established) {
    CO_RETURN_IF_ERROR(co_await wait_for_handshake());
  }
  while (true) {
    if (Result<std::size_t> byte_count = decrypt_input(buffer); !byte_count || *byte_count > 0) {
      co_return byte_count;
    }
    CO_RETURN_IF_ERROR(co_await receive_input());
  }
}

Task<Result<>> TlsConnection::write(BytesView bytes) {
  if (state_ != State::established) {
    CO_RETURN_IF_ERROR(co_await wait_for_handshake());
  }
  // After a full output buffer, a call with the same arguments continues where the last one stopped.
  for (bool is_encrypted = bytes.empty(); !is_encrypted;) {
    std::size_t byte_count = 0;
    ERR_clear_error();
    is_encrypted = SSL_write_ex(session_.get(), bytes.data(), bytes.size(), &byte_count) == 1;
    if (!is_encrypted && SSL_get_error(session_.get(), 0) != SSL_ERROR_WANT_WRITE) {
      co_return record_failure(take_tls_error());
    }
    if (Result<> sent = co_await send_output(); !sent) {
      // The state is kept, so that a read can still report the alert with which the peer has closed.
      SSL_set_shutdown(session_.get(), SSL_SENT_SHUTDOWN);
      co_return sent;
    }
  }
  co_return {};
}

void TlsConnection::shut_down() {
  record_failure({ErrorCode::connection_lost, fmt::format("the connection to {} was closed", get_peer())});
}

Task<Result<>> TlsConnection::wait_for_handshake() {
  if (state_ == State::initial) {
    state_ = State::handshaking;
    if (Result<> result = co_await run_handshake(); !result) {
      record_failure(std::move(result).error());
    } else if (state_ == State::handshaking) {
      state_ = State::established;
    }
    handshake_ended_.notify_all();
  }
  co_await handshake_ended_.wait_until([this] { return state_ != State::handshaking; });
  co_return state_ == State::established ? Result<>() : std::unexpected(failure_);
}

Task<Result<>> TlsConnection::run_handshake() {
  const TaskContext context = co_await get_task_context();
  const ScopedTimer timer(*context.executor, context.executor->get_deadline(handshake_timeout), [this] {
    record_failure({ErrorCode::connection_lost, fmt::format("the TLS handshake with {} timed out after {} s",
                                                            get_peer(), handshake_timeout / 1s)});
  });
  while (true) {
    ERR_clear_error();
    const int status = SSL_get_error(session_.get(), SSL_do_handshake(session_.get()));
    if (status != SSL_ERROR_NONE && status != SSL_ERROR_WANT_READ && status != SSL_ERROR_WANT_WRITE) {
      const bool is_http = ERR_GET_REASON(ERR_peek_error()) == SSL_R_HTTP_REQUEST;
      Error error = take_tls_error();
      if (handshake_log_) {
        handshake_log_->report_failure(error, context.executor->get_time());
      }
      // Either tells the peer the cause.
      Task<Result<>> reply = is_http ? socket_->write(plain_http_response) : send_output();
      std::ignore = co_await reply;
      co_return std::unexpected(std::move(error));
    }
    CO_RETURN_IF_ERROR(co_await send_output());
    if (status == SSL_ERROR_NONE) {
      co_return {};
    }
    if (status == SSL_ERROR_WANT_READ) {
      CO_RETURN_IF_ERROR(co_await receive_input());
    }
  }
}

// REQUIRES: OpenSSL has asked for input, so the input buffer is empty.
Task<Result<>> TlsConnection::receive_input() {
  char* space = nullptr;
  const auto free_bytes = static_cast<std::size_t>(BIO_nwrite0(buffers_.get(), &space));
  CO_ASSIGN_OR_RETURN(const std::size_t byte_count, co_await socket_->read_some({space, free_bytes}));
  BIO_nwrite(buffers_.get(), &space, static_cast<int>(byte_count));
  co_return {};
}

Task<Result<>> TlsConnection::send_output() {
  while (BIO_ctrl_pending(buffers_.get()) > 0) {
    char* data = nullptr;
    const int byte_count = BIO_nread0(buffers_.get(), &data);
    CO_RETURN_IF_ERROR(co_await socket_->write(BytesView(data, byte_count)));
    BIO_nread(buffers_.get(), &data, byte_count);
  }
  co_return {};
}

Result<std::size_t> TlsConnection::decrypt_input(std::span<char> buffer) {
  SSL* session = session_.get();
  std::size_t total_bytes = 0;
  while (total_bytes < buffer.size() && (SSL_pending(session) > 0 || BIO_ctrl_wpending(buffers_.get()) > 0)) {
    std::size_t byte_count = 0;
    ERR_clear_error();
    if (SSL_read_ex(session, &buffer[total_bytes], buffer.size() - total_bytes, &byte_count) == 1) {
      total_bytes += byte_count;
    } else if (SSL_get_error(session, 0) == SSL_ERROR_WANT_READ) {
      break;
    } else {
      const std::unexpected<Error> error = record_failure(take_tls_error());
      return total_bytes > 0 ? Result<std::size_t>(total_bytes) : error;
    }
  }
  return total_bytes;
}

Error TlsConnection::take_tls_error() const {
  std::string cause = take_openssl_error();
  if (const long status = SSL_get_verify_result(session_.get()); status != X509_V_OK) {
    cause += fmt::format(" ({})", X509_verify_cert_error_string(status));
  }
  return {ErrorCode::connection_lost, fmt::format("TLS with {} ended: {}", get_peer(), cause)};
}

std::unexpected<Error> TlsConnection::record_failure(Error error) {
  if (std::exchange(state_, State::failed) != State::failed) {
    failure_ = std::move(error);
    socket_->shut_down();
  }
  return std::unexpected(failure_);
}

}  // namespace tabletdb::real
