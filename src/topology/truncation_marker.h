// The drop marker of a truncated table names its successor. Peers pass the marker on without the successor,
// so a view can have only the first.
#pragma once

#include "base/codec.h"
#include "topology/topology.h"

namespace tabletdb::topology {

// An entry of the marker's TableOptions::cql_options. Markers are never deleted, so it has only the high half
// of the successor's id.
inline constexpr const char* successor_option = "next";

inline void set_successor(TableRecord& marker, TableId successor) {
  marker.schema.options.cql_options[successor_option] = {{"", encode(successor.high)}};
}

[[nodiscard]] inline bool has_unknown_successor(const Topology& topology, const TableRecord& marker) {
  const auto option = marker.schema.options.cql_options.find(successor_option);
  if (option == marker.schema.options.cql_options.end() || option->second.empty()) {
    return false;
  }
  const std::uint64_t high = ByteReader(option->second.begin()->second).read_varint();
  const auto successor = topology.get_tables().lower_bound({.high = high});
  return successor == topology.get_tables().end() || successor->first.high != high;
}

}  // namespace tabletdb::topology
