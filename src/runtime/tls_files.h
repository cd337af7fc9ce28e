#pragma once

#include <string>

namespace tabletdb {

// Paths of PEM files.
struct TlsFiles {
  std::string authority;    // The only certificates that are trusted.
  std::string certificate;  // Empty for a client that presents none.
  std::string private_key;
  // For clients that offer only RSA key exchange. Without them, such clients are refused.
  std::string rsa_certificate;
  std::string rsa_private_key;
};

}  // namespace tabletdb
