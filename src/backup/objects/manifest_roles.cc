#include "backup/objects/manifest_roles.h"

namespace tabletdb::backup {

namespace {

bool includes_role(const topology::RoleMap& roles, const std::string& member,
                   const std::string& granted_role) {
  std::set<std::string> found_roles{member};
  for (std::vector<std::string> pending{member}; !pending.empty();) {
    const auto role = roles.find(pending.back());
    pending.pop_back();
    if (role != roles.end()) {
      std::ranges::copy_if(role->second.granted_roles, std::back_inserter(pending),
                           [&](const std::string& name) { return found_roles.insert(name).second; });
    }
  }
  return found_roles.contains(granted_role);
}

}  // namespace

void keep_only_grants(BackupManifest& manifest, bool includes_keyspaces) {
  std::set<topology::DataResource> resources;
  for (const TableBackup& table : manifest.tables) {
    resources.emplace(table.schema.keyspace, table.schema.name);
  }
  if (includes_keyspaces) {
    for (const std::string& keyspace : manifest.keyspaces | std::views::keys) {
      resources.emplace(keyspace, "");
    }
  }
  for (topology::RoleRecord& role : manifest.roles | std::views::values) {
    std::erase_if(role.permissions, [&](const auto& entry) { return !resources.contains(entry.first); });
    role = {.permissions = std::move(role.permissions)};
  }
  manifest.has_role_definitions = false;
}

void rename_grants(topology::RoleMap& roles, const std::string& keyspace, const std::string& table) {
  for (topology::RoleRecord& role : roles | std::views::values) {
    for (const auto& [resource, permissions] : std::exchange(role.permissions, {})) {
      role.permissions[{keyspace.empty() ? resource.keyspace : keyspace,
                        table.empty() || resource.table.empty() ? resource.table : table}] = permissions;
    }
  }
}

std::size_t count_roles_with_missing_grants(const topology::ClusterRecord& cluster,
                                            const BackupManifest& manifest) {
  topology::RoleMap existing_roles = cluster.roles;
  return std::ranges::count_if(manifest.roles, [&](const auto& role) {
    return std::ranges::any_of(role.second.permissions, [&](const auto& grant) {
      return (existing_roles[role.first].permissions[grant.first] & grant.second) != grant.second;
    });
  });
}

void add_restored_roles(topology::ClusterRecord& cluster, const BackupManifest& manifest) {
  if (manifest.has_role_definitions) {
    for (const auto& [name, role] : manifest.roles) {
      cluster.roles.try_emplace(name, cluster.version, role.password_hash, role.can_login, role.is_superuser);
    }
  }
  for (const auto& [name, role] : manifest.roles) {
    const auto existing = cluster.roles.find(name);
    if (existing == cluster.roles.end()) {
      continue;
    }
    for (const auto& [resource, permissions] : role.permissions) {
      existing->second.permissions[resource] |= permissions;
    }
    for (const std::string& granted_role : role.granted_roles) {
      if (cluster.roles.contains(granted_role) && !includes_role(cluster.roles, granted_role, name)) {
        existing->second.granted_roles.insert(granted_role);
      }
    }
  }
}

}  // namespace tabletdb::backup
