// The certificates and protocol settings of all TLS connections of a process. Immutable and thread-safe.
#pragma once

#include <memory>

#include <openssl/ssl.h>

#include "base/result.h"
#include "runtime/tls_files.h"

namespace tabletdb::real {

using TlsSession = std::unique_ptr<SSL, decltype(&SSL_free)>;

class TlsContext {
 public:
  // Reads the files. Fails with `invalid_argument` and the name of the file at fault.
  static Result<TlsContext> load(const TlsFiles& files);

  [[nodiscard]] TlsSession create_server_session(bool requires_client_certificate) const;
  // The server's certificate must name `host`.
  [[nodiscard]] TlsSession create_client_session(const std::string& host) const;

 private:
  std::shared_ptr<SSL_CTX> context_{SSL_CTX_new(TLS_method()), SSL_CTX_free};
  std::shared_ptr<SSL_CTX> rsa_context_;
};

// Describes the oldest entry of this thread's OpenSSL error queue, and empties the queue.
[[nodiscard]] std::string take_openssl_error();

}  // namespace tabletdb::real
