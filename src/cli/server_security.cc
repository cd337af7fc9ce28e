#include "cli/server_security.h"

#include "cli/cluster_secrets.h"
#include "runtime/real/certificates.h"
#include "runtime/real/scrypt_hasher.h"
#include "runtime/real/secrets_directory.h"
#include "runtime/real/socket_address.h"

namespace tabletdb::cli {

namespace {

constexpr std::chrono::days expiry_warning_period(60);

Result<> check_loopback(const std::string& host) {
  ASSIGN_OR_RETURN(const real::SocketAddress address, real::SocketAddress::parse({host, 0}));
  if (const std::string canonical = address.to_endpoint().host;
      !canonical.starts_with("127.") && canonical != "::1") {
    return make_error(
        ErrorCode::invalid_argument,
        "host {} is not a loopback address, so it needs authentication: set --secrets to a "
        "directory from `tabletdb secrets generate`, or pass --insecure to give everyone on the "
        "network full access",
        host);
  }
  return {};
}

Result<> check_etcd_url(const std::string& url, bool is_tls_required) {
  if (url.contains('@')) {
    return make_error(ErrorCode::invalid_argument,
                      "an etcd URL is logged, so it must not contain credentials");
  }
  if (is_tls_required && !url.starts_with("https://")) {
    return make_error(ErrorCode::invalid_argument,
                      "etcd URL '{}' must use https, because etcd holds the roles; --insecure permits http",
                      url);
  }
  return {};
}

Result<> load_credentials(const SecretsDirectory& secrets, server::NodeOptions& node) {
  ASSIGN_OR_RETURN(node.admin_token, read_admin_token(secrets));
  node.superuser.name = real::superuser_name;
  ASSIGN_OR_RETURN(node.superuser.password_hash, secrets.read_secret(SecretsDirectory::password_hash_file));
  if (!real::is_password_hash(node.superuser.password_hash)) {
    return make_error(ErrorCode::invalid_argument,
                      "{} is not a password hash from `tabletdb secrets generate`",
                      (secrets.path / SecretsDirectory::password_hash_file).string());
  }
  return {};
}

}  // namespace

Result<> apply_security_settings(const SecuritySettings& settings, const std::vector<std::string>& etcd_urls,
                                 const Logger& logger, server::NodeOptions& node,
                                 RealMachineOptions& machine) {
  const SecretsDirectory secrets{settings.secrets_directory};
  for (const std::string& url : etcd_urls) {
    RETURN_IF_ERROR(check_etcd_url(url, !secrets.path.empty() && !settings.is_insecure_allowed));
  }
  if (secrets.path.empty()) {
    return settings.is_insecure_allowed ? Result<>() : check_loopback(node.get_listen_endpoint(0).host);
  }
  RETURN_IF_ERROR(secrets.read_secret(SecretsDirectory::private_key_file));  // Checks the file mode.
  machine.tls = secrets.get_server_files();
  if (std::filesystem::exists(secrets.path / SecretsDirectory::rsa_private_key_file)) {
    RETURN_IF_ERROR(secrets.read_secret(SecretsDirectory::rsa_private_key_file));
    machine.tls->rsa_certificate = secrets.path / SecretsDirectory::rsa_certificate_file;
    machine.tls->rsa_private_key = secrets.path / SecretsDirectory::rsa_private_key_file;
  }
  machine.tls_client_ports = {node.cql_port, node.shard_aware_port, node.admin_port};
  if (machine.tls_client_ports.contains(node.rpc_port)) {
    return make_error(ErrorCode::invalid_argument, "rpc-port {} is also a port for clients", node.rpc_port);
  }
  ASSIGN_OR_RETURN(node.certificate_expiry_time, real::check_certificate(*machine.tls, node.host));
  const auto validity =
      std::chrono::floor<std::chrono::days>(*node.certificate_expiry_time - std::chrono::system_clock::now());
  if (validity < expiry_warning_period) {
    logger.warn("{} expires in {} days", machine.tls->certificate, validity.count());
  }
  return load_credentials(secrets, node);
}

}  // namespace tabletdb::cli
