#include "runtime/real/tls_context.h"

#include <system_error>

#include <openssl/err.h>

namespace tabletdb::real {

namespace {

// Spark's Cassandra connector offers only these two suites by default. They lack forward secrecy, so they
// have their own key, and are never used between nodes or with a client that offers a better suite.
int select_rsa_key_exchange(SSL* session, int* /*alert*/, void* rsa_context) {
  const unsigned char* offered = nullptr;
  const std::size_t size = SSL_client_hello_get0_ciphers(session, &offered);
  const STACK_OF(SSL_CIPHER)* preferred = SSL_get_ciphers(session);
  for (int index = 0; index < sk_SSL_CIPHER_num(preferred); ++index) {
    const int id = SSL_CIPHER_get_protocol_id(sk_SSL_CIPHER_value(preferred, index));
    for (std::size_t offset = 0; offset + 1 < size; offset += 2) {
      if ((offered[offset] << 8) + offered[offset + 1] == id) {
        return SSL_CLIENT_HELLO_SUCCESS;
      }
    }
  }
  if (SSL_get_verify_mode(session) == SSL_VERIFY_NONE) {
    SSL_set_SSL_CTX(session, static_cast<SSL_CTX*>(rsa_context));
    SSL_set_cipher_list(session, "AES256-SHA:AES128-SHA");
  }
  return SSL_CLIENT_HELLO_SUCCESS;
}

}  // namespace

Result<TlsContext> TlsContext::load(const TlsFiles& files) {
  TlsContext loaded;
  SSL_CTX* context = loaded.context_.get();
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(context, "ECDHE+AESGCM:ECDHE+CHACHA20");
  SSL_CTX_set_ciphersuites(context,
                           "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  // Without renegotiation and session tickets, a read never has to write once the handshake is complete.
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET | SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // The default callback would ask the terminal for the passphrase of an encrypted key.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return 0; });

  const auto check_status = [](int status, const std::string& path) -> Result<> {
    if (status != 1) {
      return make_error(ErrorCode::invalid_argument, "cannot load {}: {}", path, take_openssl_error());
    }
    return {};
  };
  RETURN_IF_ERROR(check_status(SSL_CTX_load_verify_file(context, files.authority.c_str()), files.authority));
  if (!files.certificate.empty()) {
    RETURN_IF_ERROR(check_status(SSL_CTX_use_certificate_chain_file(context, files.certificate.c_str()),
                                 files.certificate));
    RETURN_IF_ERROR(
        check_status(SSL_CTX_use_PrivateKey_file(context, files.private_key.c_str(), SSL_FILETYPE_PEM),
                     files.private_key));
    RETURN_IF_ERROR(check_status(SSL_CTX_check_private_key(context), files.private_key));
  }
  if (!files.rsa_certificate.empty()) {
    ASSIGN_OR_RETURN(const TlsContext rsa,
                     load({files.authority, files.rsa_certificate, files.rsa_private_key}));
    loaded.rsa_context_ = rsa.context_;
    SSL_CTX_set_client_hello_cb(context, select_rsa_key_exchange, rsa.context_.get());
  }
  return loaded;
}

TlsSession TlsContext::create_server_session(bool requires_client_certificate) const {
  TlsSession session(SSL_new(context_.get()), SSL_free);
  SSL_set_accept_state(session.get());
  if (requires_client_certificate) {
    SSL_set_verify(session.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  }
  return session;
}

TlsSession TlsContext::create_client_session(const std::string& host) const {
  TlsSession session(SSL_new(context_.get()), SSL_free);
  SSL_set_connect_state(session.get());
  SSL_set_verify(session.get(), SSL_VERIFY_PEER, nullptr);
  SSL_set1_host(session.get(), host.c_str());
  return session;
}

std::string take_openssl_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) {
    return std::generic_category().message(ERR_GET_REASON(code));
  }
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "the session was closed";
}

}  // namespace tabletdb::real
