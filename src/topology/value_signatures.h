// The id of a prepared statement includes the signatures of its variables' types. A value that a client has
// serialized for one type must mean the same for every later type with that signature. Pure functions.
#pragma once

#include "topology/topology.h"

namespace tabletdb::topology {

// An entry of TableOptions::cql_options that no statement shows or sets. Tables from release 0.1.0 lack it,
// and keep the prepared ids of that release.
inline constexpr const char* typed_ids_option = "typed_prepared_ids";

// The first `byte_count` bytes of the SHA-256.
[[nodiscard]] Bytes compute_short_digest(BytesView input, std::size_t byte_count);

// Retired lineages of some types of one keyspace, by name.
struct FormerTypes {
  std::map<std::string, Bytes> signatures;
  // The leading fields, at every depth, that mean the same in that lineage as in the current definition.
  UserTypes shared_definitions;
};

// `keyspace` has the user-defined types in `type`, or is null.
void write_type_signature(ByteWriter& writer, const DataType& type, const KeyspaceRecord* keyspace,
                          const FormerTypes& former_types);

// Returns a bounded number of combinations of the lineages that the outermost user-defined types in `types`
// have had, among them those that were retired last. The first is empty, and stands for the current lineages.
[[nodiscard]] std::vector<FormerTypes> list_former_types(const KeyspaceRecord& keyspace,
                                                         std::span<const DataType> types);

// Call after any change of user_types. A type keeps its signature when it is altered or created again, unless
// a field then contradicts an earlier definition with that signature.
void update_type_lineages(const KeyspaceRecord& previous, KeyspaceRecord& keyspace);
// The same for a keyspace that replaces a dropped one.
void inherit_type_lineages(const KeyspaceRecord& dropped, KeyspaceRecord& keyspace);

// The cql_options of the drop marker of `table`.
[[nodiscard]] decltype(TableOptions::cql_options) build_marker_options(const TableSchema& table);
// True if `table` has the columns of a dropped table with its name that lacked typed_ids_option.
[[nodiscard]] bool can_keep_untyped_ids(const Topology& topology, const TableSchema& table);

}  // namespace tabletdb::topology
