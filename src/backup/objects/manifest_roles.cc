#include "backup/objects/manifest_roles.h"

#include <fmt/ranges.h>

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

std::string drop_grants_on_absent_resources(topology::RoleMap& roles, const topology::Topology& topology) {
  std::size_t dropped_count = 0;
  for (topology::RoleRecord& role : roles | std::views::values) {
    dropped_count += std::erase_if(role.permissions, [&](const auto& grant) {
      const auto& [keyspace, table] = grant.first;
      if (keyspace == "system" || keyspace.starts_with("system_")) {
        return false;  // These have no records.
      }
      return table.empty() ? !keyspace.empty() && topology.find_keyspace(keyspace) == nullptr
                           : !topology.find_table(keyspace, table);
    });
  }
  return dropped_count == 0
             ? ""
             : fmt::format("{} grants were left out, because their keyspace or table does not exist",
                           dropped_count);
}

std::string narrow_keyspace_grants(BackupManifest& manifest, const topology::Topology& topology) {
  std::set<topology::DataResource> restored_tables;
  for (const TableBackup& table : manifest.tables) {
    restored_tables.emplace(table.schema.keyspace, table.schema.name);
  }
  std::set<std::string> shared_keyspaces;
  for (const topology::TablePointer& table : topology.get_tables() | std::views::values) {
    if (table->state != topology::TableState::dropped &&
        !restored_tables.contains({table->schema.keyspace, table->schema.name})) {
      shared_keyspaces.insert(table->schema.keyspace);
    }
  }
  std::set<std::string> narrowed_keyspaces;
  for (topology::RoleRecord& role : manifest.roles | std::views::values) {
    for (const std::string& keyspace : shared_keyspaces) {
      const auto grant = role.permissions.extract({keyspace});
      if (!grant) {
        continue;
      }
      narrowed_keyspaces.insert(keyspace);
      const topology::PermissionSet permissions =
          grant.mapped() & ~topology::PermissionSet{std::to_underlying(topology::Permission::create)};
      for (const topology::DataResource& table : restored_tables) {
        if (table.keyspace == keyspace && permissions != 0) {
          role.permissions[table] |= permissions;
        }
      }
    }
  }
  return narrowed_keyspaces.empty()
             ? ""
             : fmt::format(
                   "the grants on keyspace {} apply only to the restored tables, because it has others",
                   fmt::join(narrowed_keyspaces, ", "));
}

// Removes from `role` what `previous` has and `current` lacks.
void apply_revocations(topology::RoleRecord& role, const topology::RoleRecord& previous,
                       topology::RoleRecord current) {
  for (const auto& [resource, permissions] : previous.permissions) {
    role.permissions[resource] &= ~(permissions & ~current.permissions[resource]);
    if (role.permissions[resource] == 0) {
      role.permissions.erase(resource);
    }
  }
  std::erase_if(role.granted_roles, [&](const std::string& name) {
    return previous.granted_roles.contains(name) && !current.granted_roles.contains(name);
  });
}

// Gives the role `name` what `current` has and `previous` lacks.
void apply_grants(topology::RoleMap& roles, const std::string& name, topology::RoleRecord previous,
                  const topology::RoleRecord& current) {
  topology::RoleRecord& role = roles.at(name);
  for (const auto& [resource, permissions] : current.permissions) {
    if (const topology::PermissionSet added = permissions & ~previous.permissions[resource]; added != 0) {
      role.permissions[resource] |= added;
    }
  }
  for (const std::string& granted_role : current.granted_roles) {
    if (!previous.granted_roles.contains(granted_role) && roles.contains(granted_role) &&
        !includes_role(roles, granted_role, name)) {
      role.granted_roles.insert(granted_role);
    }
  }
}

// Only a restore creates several roles in one version. The salt makes a hash unique to a role and its copies.
std::set<std::uint64_t> find_copied_role_versions(const topology::ClusterRecord& cluster,
                                                  const topology::RoleMap& primary_roles) {
  std::set<std::uint64_t> versions;
  for (const auto& [name, role] : cluster.roles) {
    const auto source = primary_roles.find(name);
    if (cluster.standby->copied_role_versions.contains(role.creation_version) ||
        (source != primary_roles.end() && !role.password_hash.empty() &&
         role.password_hash == source->second.password_hash)) {
      versions.insert(role.creation_version);
    }
  }
  return versions;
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

std::string limit_grants(BackupManifest& manifest, const topology::Topology& topology) {
  return manifest.keyspaces.empty() ? drop_grants_on_absent_resources(manifest.roles, topology)
                                    : narrow_keyspace_grants(manifest, topology);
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

void follow_role_changes(topology::ClusterRecord& cluster, const topology::RoleMap& previous_roles,
                         const topology::RoleMap& current_roles, bool records_copies) {
  std::set<std::uint64_t> copied_versions = find_copied_role_versions(cluster, previous_roles);
  for (const auto& [name, previous] : previous_roles) {
    const auto role = cluster.roles.find(name);
    if (role == cluster.roles.end()) {
      continue;
    }
    const auto current = current_roles.find(name);
    const bool is_dropped = current == current_roles.end();
    apply_revocations(role->second, previous, is_dropped ? topology::RoleRecord() : current->second);
    if (!copied_versions.contains(role->second.creation_version)) {
      if (role->second.password_hash.empty() && previous.password_hash.empty() && previous.is_superuser &&
          (is_dropped || !current->second.is_superuser)) {
        role->second.is_superuser = false;
      }
      continue;
    }
    if (is_dropped) {
      cluster.roles.erase(role);
      for (topology::RoleRecord& member : cluster.roles | std::views::values) {
        member.granted_roles.erase(name);
      }
      continue;
    }
    const bool is_recreated = current->second.creation_version != previous.creation_version;
    if (is_recreated || current->second.password_hash != previous.password_hash) {
      role->second.password_hash = current->second.password_hash;
    }
    for (const auto option : {&topology::RoleRecord::can_login, &topology::RoleRecord::is_superuser}) {
      if (current->second.*option != previous.*option) {
        role->second.*option = current->second.*option;
      }
    }
    if (is_recreated) {
      role->second.creation_version = cluster.version;
      copied_versions.insert(cluster.version);
    }
    apply_grants(cluster.roles, name, previous, current->second);
  }
  if (records_copies) {
    cluster.standby->copied_role_versions = std::move(copied_versions);
  }
}

}  // namespace tabletdb::backup
