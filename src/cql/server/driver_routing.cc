#include "cql/server/driver_routing.h"

#include <boost/container/small_vector.hpp>

#include "model/key_encoding.h"

namespace tabletdb::cql {

namespace {

Bytes serialize_tuple(std::initializer_list<Bytes> fields) {
  Bytes tuple;
  ByteWriter writer(tuple);
  for (const Bytes& field : fields) {
    write_value(writer, ValueView(field));
  }
  return tuple;
}

}  // namespace

SupportedOptions get_routing_options(const ShardingParameters& parameters) {
  // Drivers use the algorithm only to guess a shard until they know the tablet, but require these values.
  SupportedOptions options{{"SCYLLA_SHARD", fmt::to_string(parameters.shard)},
                           {"SCYLLA_NR_SHARDS", fmt::to_string(parameters.shard_count)},
                           {"SCYLLA_PARTITIONER", "org.apache.cassandra.dht.Murmur3Partitioner"},
                           {"SCYLLA_SHARDING_ALGORITHM", "biased-token-round-robin"},
                           {"SCYLLA_SHARDING_IGNORE_MSB", "12"},
                           {tablet_routing_option, ""}};
  if (parameters.shard_aware_port != 0) {
    options[parameters.uses_tls ? "SCYLLA_SHARD_AWARE_PORT_SSL" : "SCYLLA_SHARD_AWARE_PORT"] =
        fmt::to_string(parameters.shard_aware_port);
  }
  return options;
}

std::optional<Token> compute_routing_token(const StatementMetadata& metadata,
                                           std::span<const ValueView> values) {
  boost::container::small_vector<Bytes, 4> key_values;
  for (const std::uint16_t index : metadata.partition_key_indexes) {
    key_values.emplace_back(values[index].bytes);
  }
  const Result<PartitionKey> key = encode_partition_key({key_values.data(), key_values.size()});
  return key ? std::optional(key->token) : std::nullopt;
}

bool is_owning_shard(const topology::TabletRecord& tablet, const ShardAddress& shard) {
  return std::ranges::any_of(tablet.replicas, [&](const topology::ReplicaLocation& replica) {
    return replica.is_voter() && replica.node == shard.node && replica.shard == shard.shard;
  });
}

void add_tablet_payload(Response& response, const topology::Topology& topology,
                        const topology::TabletRecord& tablet) {
  std::vector<Bytes> replicas;
  for (const topology::ReplicaLocation& replica : tablet.replicas) {
    const topology::NodeRecord* node = topology.find_node(replica.node);
    if (replica.is_voter() && node != nullptr && !node->is_removed()) {
      replicas.push_back(
          serialize_tuple({serialize_id(replica.node), serialize_integer<std::int32_t>(replica.shard)}));
    }
  }
  if (replicas.empty()) {
    return;
  }
  // The lower bound is exclusive, and no key has min_token.
  const Token lower_bound = std::max(tablet.range.get_first_token(), min_token + 1) - 1;
  set_custom_payload(
      response, "tablets-routing-v1",
      serialize_tuple({serialize_integer(lower_bound), serialize_integer(tablet.range.get_last_token()),
                       serialize_list(replicas)}));
}

}  // namespace tabletdb::cql
