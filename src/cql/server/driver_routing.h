// ScyllaDB's protocol extensions, with which a driver sends a request straight to a shard that has the data.
// They affect only speed: any shard coordinates any request. Pure functions.
#pragma once

#include "cql/protocol/response.h"
#include "topology/topology.h"

namespace tabletdb::cql {

// In SUPPORTED. A driver that reads tablet payloads repeats it in STARTUP.
inline constexpr std::string_view tablet_routing_option = "TABLETS_ROUTING_V1";

struct ShardingParameters {
  ShardIndex shard = 0;
  std::size_t shard_count = 1;
  std::uint16_t shard_aware_port = 0;  // 0: none.
  bool uses_tls = false;
};

[[nodiscard]] SupportedOptions get_routing_options(const ShardingParameters& parameters);

// The token that a driver computes from the bound values. Returns nothing if they are no valid key.
// REQUIRES: bind_values() has accepted `values`, and metadata.partition_key_indexes is not empty.
[[nodiscard]] std::optional<Token> compute_routing_token(const StatementMetadata& metadata,
                                                         std::span<const ValueView> values);
[[nodiscard]] bool is_owning_shard(const topology::TabletRecord& tablet, const ShardAddress& shard);
// Tells the driver the tablet's token range and the shards that serve its reads.
void add_tablet_payload(Response& response, const topology::Topology& topology,
                        const topology::TabletRecord& tablet);

}  // namespace tabletdb::cql
