#include "cli/cluster_secrets.h"

#include <algorithm>

#include "base/time.h"
#include "cli/process.h"
#include "runtime/real/certificates.h"
#include "runtime/real/scrypt_hasher.h"
#include "runtime/real/socket_address.h"

namespace tabletdb::cli {

namespace {

constexpr std::string_view authority_key_file = "ca.key";
constexpr std::string_view cqlsh_credentials_file = "cqlsh.credentials";
constexpr std::size_t token_bytes = 32;
constexpr std::size_t password_bytes = 16;
constexpr auto lock_timeout = 30s;

// The directory appears with all its files, so an interrupted run can be repeated.
Result<> write_new_authority(const SecretsDirectory& directory) {
  const SecretsDirectory staged{directory.path.string() + ".tmp"};
  ASSIGN_OR_RETURN(const real::CertifiedKey authority, real::create_authority());
  RETURN_IF_ERROR(staged.write_secret(SecretsDirectory::authority_file, authority.certificate));
  RETURN_IF_ERROR(staged.write_secret(authority_key_file, authority.private_key));
  RETURN_IF_ERROR(staged.write_secret(SecretsDirectory::token_file, real::generate_secret(token_bytes)));
  RETURN_IF_ERROR(
      staged.write_secret(SecretsDirectory::password_file, real::generate_secret(password_bytes)));
  std::filesystem::rename(staged.path, directory.path);
  return {};
}

}  // namespace

Result<> validate_host(const std::string& host) {
  const auto is_name_character = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '.' || character == '_';
  };
  const bool is_name = host.find_first_not_of("0123456789.") != std::string::npos &&
                       std::ranges::all_of(host, is_name_character);
  if (!is_name && !real::SocketAddress::parse({host, 0})) {
    return make_error(ErrorCode::invalid_argument, "host '{}' is not an IP address or a DNS name", host);
  }
  return {};
}

Result<std::string> read_admin_token(const SecretsDirectory& directory) {
  ASSIGN_OR_RETURN(std::string token, directory.read_secret(SecretsDirectory::token_file));
  if (token.size() < token_bytes) {
    return make_error(ErrorCode::invalid_argument, "{} must have at least {} characters",
                      (directory.path / SecretsDirectory::token_file).string(), token_bytes);
  }
  return token;
}

Result<> ClusterSecrets::generate_files(const std::vector<std::string>& node_hosts,
                                        const std::vector<std::string>& etcd_hosts,
                                        const std::vector<std::string>& alternative_names) const {
  for (const auto* hosts : {&node_hosts, &etcd_hosts, &alternative_names}) {
    for (const std::string& host : *hosts) {
      const bool is_wildcard = hosts == &alternative_names && host.starts_with("*.");
      RETURN_IF_ERROR(validate_host(host.substr(is_wildcard ? 2 : 0)));
    }
  }
  std::filesystem::create_directories(path);
  ASSIGN_OR_RETURN(const auto lock, lock_directory(path, lock_timeout));
  const SecretsDirectory source = get_authority();
  const SecretsDirectory client = get_client();
  if (!std::filesystem::exists(source.path)) {
    if (std::filesystem::exists(client.path)) {
      return make_error(ErrorCode::not_found,
                        "{} is missing; restore it, or use an empty directory for a new cluster",
                        source.path.string());
    }
    RETURN_IF_ERROR(write_new_authority(source));
  }
  real::CertifiedKey authority;
  ASSIGN_OR_RETURN(authority.certificate, source.read_secret(SecretsDirectory::authority_file));
  ASSIGN_OR_RETURN(authority.private_key, source.read_secret(authority_key_file));
  ASSIGN_OR_RETURN(const std::string token, read_admin_token(source));
  ASSIGN_OR_RETURN(const std::string password, source.read_secret(SecretsDirectory::password_file));
  ASSIGN_OR_RETURN(const std::string password_hash, real::compute_password_hash(password));
  for (const std::string& host : node_hosts) {
    RETURN_IF_ERROR(write_certificate(get_node(host), authority, host, alternative_names));
    RETURN_IF_ERROR(write_rsa_certificate(get_node(host), authority, host, alternative_names));
    RETURN_IF_ERROR(get_node(host).write_secret(SecretsDirectory::token_file, token));
    RETURN_IF_ERROR(get_node(host).write_secret(SecretsDirectory::password_hash_file, password_hash));
  }
  for (const std::string& host : etcd_hosts) {
    RETURN_IF_ERROR(write_certificate(get_etcd(host), authority, host));
  }
  RETURN_IF_ERROR(client.write_secret(SecretsDirectory::authority_file, authority.certificate));
  RETURN_IF_ERROR(client.write_secret(SecretsDirectory::token_file, token));
  RETURN_IF_ERROR(client.write_secret(SecretsDirectory::password_file, password));
  return client.write_secret(
      cqlsh_credentials_file,
      fmt::format("[PlainTextAuthProvider]\nusername = {}\npassword = {}", real::superuser_name, password));
}

}  // namespace tabletdb::cli
