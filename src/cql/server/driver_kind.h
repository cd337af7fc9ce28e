// Protocol v4 cannot tell a client to stop using a connection, so a node that stops treats drivers
// differently.
#pragma once

#include <cstdint>
#include <string_view>

#include <boost/algorithm/string/predicate.hpp>

#include "base/format_version.h"

namespace tabletdb::cql {

enum class DriverKind : std::uint8_t {
  other,  // Repeats a request on another node after IS_BOOTSTRAPPING.
  java,   // After REMOVED_NODE, sends no more requests and closes its connections when the last is answered.
  gocql,  // Repeats no request by default, and closes connections with requests in flight after DOWN.
  node_js,  // Repeats a request that is not marked as idempotent only after UNAVAILABLE.
  rust,  // Like java, but reads system.peers after the event, and keeps the node unless it is missing there.
};

constexpr FormatVersion get_first_format_version(DriverKind kind) { return kind == DriverKind::rust ? 4 : 1; }

// True if the driver closes its connections to a node whose drain is announced.
[[nodiscard]] inline bool closes_on_announcement(DriverKind kind) {
  return kind == DriverKind::java || kind == DriverKind::rust;
}

// True if, after UNPREPARED, the driver takes the new id and serializes its values for the new types.
[[nodiscard]] inline bool can_rebind_values(DriverKind kind) { return kind == DriverKind::gocql; }

// True if the other nodes delay their responses to the driver while a node closes its connections.
[[nodiscard]] inline bool needs_paused_peers(DriverKind kind) {
  return kind == DriverKind::gocql || kind == DriverKind::node_js;
}

// `driver_name` is the option DRIVER_NAME of STARTUP.
[[nodiscard]] inline DriverKind identify_driver(std::string_view driver_name) {
  if (boost::algorithm::icontains(driver_name, "java driver")) {
    return DriverKind::java;
  }
  if (boost::algorithm::icontains(driver_name, "node.js")) {
    return DriverKind::node_js;
  }
  if (boost::algorithm::icontains(driver_name, "rust driver") ||
      boost::algorithm::icontains(driver_name, "rust-driver")) {
    return DriverKind::rust;
  }
  return boost::algorithm::icontains(driver_name, "gocql") ? DriverKind::gocql : DriverKind::other;
}

}  // namespace tabletdb::cql
