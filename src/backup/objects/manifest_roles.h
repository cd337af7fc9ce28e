// The roles and grants of a backup. Pure functions.
#pragma once

#include "backup/objects/backup_manifest.h"
#include "topology/topology.h"

namespace tabletdb::backup {

// Leaves of each role only its grants on the manifest's tables and, if `includes_keyspaces`, on its
// keyspaces.
void keep_only_grants(BackupManifest& manifest, bool includes_keyspaces);

// An empty name changes nothing.
void rename_grants(topology::RoleMap& roles, const std::string& keyspace, const std::string& table);

// Keeps a restore from granting a right on a table that it has not restored. A grant on a keyspace that has
// other tables becomes one on each of the manifest's. A restore of roles alone drops the grants on absent
// resources, which a later restore could create. Returns a note for the operator, or an empty string.
[[nodiscard]] std::string limit_grants(BackupManifest& manifest, const topology::Topology& topology);

// Counts the roles of `manifest` that have a grant which `cluster` lacks.
[[nodiscard]] std::size_t count_roles_with_missing_grants(const topology::ClusterRecord& cluster,
                                                          const BackupManifest& manifest);

// Only adds: missing roles if the manifest has their definitions, memberships that form no cycle, and grants.
// An existing role keeps its password and options.
void add_restored_roles(topology::ClusterRecord& cluster, const BackupManifest& manifest);

// Applies to the roles of a standby how its primary has changed those of the same names. A copy follows every
// change. It is a role that the standby has restored from the primary's location, that has had the primary's
// password hash, or that was created together with such a role. Any other one only loses grants and
// memberships, and SUPERUSER if it has no password on either cluster. If `records_copies`, which needs format
// version 5, the record of the standby keeps which roles are copies. REQUIRES: cluster.standby is set.
void follow_role_changes(topology::ClusterRecord& cluster, const topology::RoleMap& previous_roles,
                         const topology::RoleMap& current_roles, bool records_copies);

}  // namespace tabletdb::backup
