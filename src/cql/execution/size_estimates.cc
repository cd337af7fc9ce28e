#include "cql/execution/size_estimates.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "cql/values/value.h"
#include "messages/replica_messages.h"
#include "model/key_encoding.h"
#include "runtime/task_group.h"

namespace tabletdb::cql {

namespace {

using coordinator::RequestError;
using coordinator::RequestResult;

// Gives a standard error of about 4%.
constexpr std::size_t sample_partition_count = 512;
constexpr std::uint32_t sample_row_limit = 64;
constexpr std::uint32_t sample_byte_limit = 64 * kibibyte;
// A slow sample ends early, because the Java driver waits only 2 s.
constexpr Duration sample_time_limit = 1s;
constexpr Duration request_timeout = 5s;
constexpr std::size_t table_concurrency = 16;

using LoadMap = std::multimap<IncarnationId, messages::ReplicaLoad>;

// Inclusive.
struct RangeSize {
  Token first_token = 0;
  Token last_token = 0;
  std::uint64_t stored_bytes = 0;
};

// Tokens are hashes, so the density of the first partitions of the ring is that of all.
struct PartitionSample {
  std::vector<Token> tokens;  // Of every partition up to last_token, ascending.
  Token last_token = min_token;
};

double count_tokens(Token first, Token last) {
  return static_cast<double>(static_cast<std::uint64_t>(last) - static_cast<std::uint64_t>(first)) + 1;
}

Task<Result<LoadMap>> collect_local_loads(const ShardServices& services, const topology::NodeRecord& node) {
  LoadMap loads;
  for (ShardIndex shard = 0; shard < node.shard_count; ++shard) {
    CO_ASSIGN_OR_RETURN(const messages::ShardLoad load,
                        co_await services.coordinator.get_context().rpc.call(
                            node.get_address(shard), messages::LoadRequest{}, {.timeout = request_timeout}));
    for (const messages::ReplicaLoad& replica : load.replicas) {
      loads.emplace(replica.incarnation, replica);
    }
  }
  co_return loads;
}

// The shard can be behind the record in a split or a merge.
std::uint64_t get_stored_bytes(const LoadMap& loads, const topology::TabletRecord& tablet,
                               IncarnationId incarnation) {
  std::uint64_t stored_bytes = 0;
  const auto [first, last] = loads.equal_range(incarnation);
  for (const messages::ReplicaLoad& load : std::ranges::subrange(first, last) | std::views::values) {
    if (load.table == tablet.table && load.range.overlaps(tablet.range)) {
      stored_bytes += load.live_bytes >> std::max(tablet.range.depth - load.range.depth, 0);
    }
  }
  return stored_bytes;
}

std::vector<RangeSize> list_local_ranges(const topology::Topology& topology, TableId table, NodeId node,
                                         const LoadMap& loads) {
  std::vector<RangeSize> ranges;
  for (const topology::TabletPointer& tablet : topology.list_tablets(table)) {
    const auto voters = tablet->replicas | std::views::filter(&topology::ReplicaLocation::is_voter) |
                        std::ranges::to<std::vector>();
    const auto local = std::ranges::find(voters, node, &topology::ReplicaLocation::node);
    if (local == voters.end()) {
      continue;
    }
    const auto tablet_start = static_cast<std::uint64_t>(tablet->range.get_first_token());
    const std::uint64_t width =
        (static_cast<std::uint64_t>(tablet->range.get_last_token()) - tablet_start) / voters.size();
    const std::uint64_t start = tablet_start + (width * (local - voters.begin()));
    const std::uint64_t stored_bytes =
        get_stored_bytes(loads, *tablet, local->incarnation) +
        (local->merged_incarnation.value_or(local->incarnation) != local->incarnation
             ? get_stored_bytes(loads, *tablet, *local->merged_incarnation)
             : 0);
    ranges.push_back(
        {static_cast<Token>(start),
         &*local == &voters.back() ? tablet->range.get_last_token() : static_cast<Token>(start + width - 1),
         stored_bytes / voters.size()});
  }
  return ranges;
}

Task<RequestResult<PartitionSample>> sample_partitions(const ShardServices& services,
                                                       const TableSchema& table) {
  const Clock& clock = services.runtime.executor;
  const TimePoint end_time = clock.get_deadline(sample_time_limit);
  ReadCommand command{.table = table.id, .row_limit = sample_row_limit, .byte_limit = sample_byte_limit};
  PartitionSample sample;
  do {
    const auto read = co_await services.coordinator.read_packed(table, command, Consistency::one,
                                                                clock.get_deadline(request_timeout));
    if (!read) {
      co_return std::unexpected(read.error());
    }
    for (const PackedPartition& partition : read->result.partitions) {
      sample.tokens.push_back(partition.header.key.token);
    }
    command.resume_after = read->result.stopped_at;
    sample.last_token = command.resume_after ? command.resume_after->token : max_token;
    if (sample.last_token == max_token) {
      break;
    }
    command.resume_after->clustering_bound.reset();  // Skips the other rows of that partition.
  } while (sample.tokens.size() < sample_partition_count && clock.get_time() < end_time);
  co_return sample;
}

std::int64_t estimate_partition_count(const PartitionSample& sample, const RangeSize& range) {
  if (range.last_token <= sample.last_token) {
    return std::ranges::upper_bound(sample.tokens, range.last_token) -
           std::ranges::lower_bound(sample.tokens, range.first_token);
  }
  const double density =
      static_cast<double>(sample.tokens.size()) / count_tokens(min_token, sample.last_token);
  return std::llround(std::min(density * count_tokens(range.first_token, range.last_token), 0x1p62));
}

// A row excludes its start token. No partition has the lowest token.
SystemRow build_estimate_row(const TableSchema& table, const RangeSize& range,
                             const PartitionSample& sample) {
  const std::int64_t count = estimate_partition_count(sample, range);
  const auto stored_bytes = static_cast<std::int64_t>(range.stored_bytes);
  return {{"keyspace_name", table.keyspace},
          {"table_name", table.name},
          {"range_start", std::to_string(std::max(range.first_token, min_token + 1) - 1)},
          {"range_end", std::to_string(range.last_token)},
          {"partitions_count", serialize_integer(count)},
          {"mean_partition_size",
           serialize_integer<std::int64_t>(count > 0 ? (stored_bytes + count - 1) / count : 0)}};
}

bool selects_table(const TableSchema& estimate_table, const ReadCommand& command, const TableSchema& table) {
  const Bytes prefix = encode_clustering_key(estimate_table, std::array{table.name});
  return command.partition_key.value_or(table.keyspace) == table.keyspace &&
         std::ranges::any_of(command.clustering_ranges, [&](const ClusteringRange& range) {
           return range.start < get_bound_after(prefix) && prefix < range.end;
         });
}

}  // namespace

bool is_estimate_table(const TableSchema& table) {
  return table.keyspace == "system" && (table.name == "size_estimates" || table.name == "table_estimates");
}

Task<RequestResult<std::vector<SystemRow>>> compute_estimate_rows(const ShardServices& services,
                                                                  const TableSchema& table,
                                                                  const ReadCommand& command) {
  const std::shared_ptr<const topology::Topology> topology = services.catalog.get_view().get_snapshot();
  const topology::NodeRecord* node =
      topology->find_node(services.coordinator.get_context().rpc.get_local_address().node);
  std::vector<SystemRow> rows;
  if (node == nullptr) {
    co_return rows;
  }
  const Result<LoadMap> loads = co_await collect_local_loads(services, *node);
  if (!loads) {
    co_return std::unexpected(RequestError{.error = loads.error(), .required_count = 1});
  }
  // There is one datacenter, so both of Cassandra's range types have the same rows.
  const std::vector<Bytes> range_types = table.name == "table_estimates"
                                             ? std::vector<Bytes>{"local_primary", "primary"}
                                             : std::vector<Bytes>(1);
  std::optional<RequestError> failure;
  const auto add_rows = [&](const topology::TablePointer& record) -> Task<Result<>> {
    const TableSchema& schema = record->schema;
    if (topology->find_table(schema.keyspace, schema.name) != record ||
        !selects_table(table, command, schema)) {
      co_return {};
    }
    const std::vector<RangeSize> ranges = list_local_ranges(*topology, schema.id, node->id, *loads);
    RequestResult<PartitionSample> sample;
    if (std::ranges::any_of(ranges, [](const RangeSize& range) { return range.stored_bytes > 0; })) {
      sample = co_await sample_partitions(services, schema);
    }
    if (!sample && sample.error().error.code != ErrorCode::not_found) {
      failure = sample.error();
      co_return std::unexpected(failure->error);
    }
    for (const RangeSize& range : ranges) {
      for (const Bytes& range_type : range_types) {
        rows.push_back(build_estimate_row(schema, range, sample ? *sample : PartitionSample()));
        rows.back()["range_type"] = range_type;
      }
    }
    co_await maybe_yield();
    co_return {};
  };
  const auto tables = topology->get_tables() | std::views::values | std::ranges::to<std::vector>();
  std::ignore = co_await for_each_concurrently(tables, table_concurrency, add_rows);
  if (failure) {
    co_return std::unexpected(*std::move(failure));
  }
  co_return rows;
}

}  // namespace tabletdb::cql
