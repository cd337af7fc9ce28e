// The roles and grants of a backup. Pure functions.
#pragma once

#include "backup/objects/backup_manifest.h"

namespace tabletdb::backup {

// Leaves of each role only its grants on the manifest's tables and, if `includes_keyspaces`, on its
// keyspaces.
void keep_only_grants(BackupManifest& manifest, bool includes_keyspaces);

// An empty name changes nothing.
void rename_grants(topology::RoleMap& roles, const std::string& keyspace, const std::string& table);

// Counts the roles of `manifest` that have a grant which `cluster` lacks.
[[nodiscard]] std::size_t count_roles_with_missing_grants(const topology::ClusterRecord& cluster,
                                                          const BackupManifest& manifest);

// Only adds: missing roles if the manifest has their definitions, memberships that form no cycle, and grants.
// An existing role keeps its password and options.
void add_restored_roles(topology::ClusterRecord& cluster, const BackupManifest& manifest);

}  // namespace tabletdb::backup
