// The certificates and secrets of one node, etcd member or client, as `tabletdb secrets generate` writes
// them. Blocks, so it is used only outside the event loops. No message contains a secret.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "runtime/tls_files.h"

namespace tabletdb::real {

inline constexpr std::string_view superuser_name = "admin";

struct SecretsDirectory {
  static constexpr std::string_view authority_file = "ca.crt";
  static constexpr std::string_view certificate_file = "tls.crt";
  static constexpr std::string_view private_key_file = "tls.key";
  static constexpr std::string_view rsa_certificate_file = "tls-rsa.crt";
  static constexpr std::string_view rsa_private_key_file = "tls-rsa.key";
  static constexpr std::string_view token_file = "admin.token";
  static constexpr std::string_view password_file = "superuser.password";
  static constexpr std::string_view password_hash_file = "superuser.hash";

  [[nodiscard]] TlsFiles get_client_files() const { return {.authority = path / authority_file}; }
  [[nodiscard]] TlsFiles get_server_files() const {
    return {path / authority_file, path / certificate_file, path / private_key_file};
  }
  // Returns the content without a byte order mark and surrounding white space. Fails if it is empty, if all
  // users have access, or if a token or password is not one line of ASCII.
  [[nodiscard]] Result<std::string> read_secret(std::string_view file_name) const;
  // Replaces the file atomically and durably. It gets mode 0600, and the directory, if it is new, 0700.
  [[nodiscard]] Result<> write_secret(std::string_view file_name, std::string_view content) const;

  std::filesystem::path path;
};

}  // namespace tabletdb::real
