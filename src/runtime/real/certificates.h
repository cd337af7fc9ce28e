// Issues and checks the X.509 certificates of a cluster.
#pragma once

#include <vector>

#include "base/time.h"
#include "runtime/real/secrets_directory.h"

namespace tabletdb::real {

// Both in PEM format.
struct CertifiedKey {
  std::string certificate;
  std::string private_key;
};

Result<CertifiedKey> create_authority();
// Issues a certificate that is valid for a server and for a client, at `host`, `other_hosts` and localhost.
// REQUIRES: each is an IP address or a DNS name.
Result<> write_certificate(const SecretsDirectory& directory, const CertifiedKey& authority,
                           const std::string& host, const std::vector<std::string>& other_hosts = {});
// Likewise, but only for a server's RSA key exchange.
Result<> write_rsa_certificate(const SecretsDirectory& directory, const CertifiedKey& authority,
                               const std::string& host, const std::vector<std::string>& other_hosts);
// Fails if a peer would refuse the certificate of `host`. Returns when it, or one of its issuers, expires.
Result<WallSeconds> check_certificate(const TlsFiles& files, const std::string& host);

}  // namespace tabletdb::real
