// The directory with all secrets of a cluster: its authority, and a SecretsDirectory for each recipient.
#pragma once

#include <vector>

#include "runtime/real/secrets_directory.h"

namespace tabletdb::cli {

using real::SecretsDirectory;

struct ClusterSecrets {
  [[nodiscard]] SecretsDirectory get_authority() const { return {path / "authority"}; }
  [[nodiscard]] SecretsDirectory get_client() const { return {path / "client"}; }
  [[nodiscard]] SecretsDirectory get_node(const std::string& host) const { return {path / ("node-" + host)}; }
  [[nodiscard]] SecretsDirectory get_etcd(const std::string& host) const { return {path / ("etcd-" + host)}; }

  // Creates the authority, the admin token and the superuser's password unless they exist, and issues a new
  // certificate to each host. That of a node is also valid for `alternative_names`.
  [[nodiscard]] Result<> generate_files(const std::vector<std::string>& node_hosts,
                                        const std::vector<std::string>& etcd_hosts,
                                        const std::vector<std::string>& alternative_names = {}) const;

  std::filesystem::path path;
};

// Fails unless `host` has the syntax of an IP address or a DNS name.
[[nodiscard]] Result<> validate_host(const std::string& host);
// Also fails if the token is too short for a node.
[[nodiscard]] Result<std::string> read_admin_token(const SecretsDirectory& directory);

}  // namespace tabletdb::cli
