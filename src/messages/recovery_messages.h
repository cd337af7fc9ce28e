// The calls that shard 0 of every node serves for the recovery of disks and of etcd.
#pragma once

#include "model/durable_position.h"
#include "topology/metadata_recovery.h"

namespace tabletdb::messages {

struct MetadataStatus {
  topology::Revision revision = 0;  // The highest that the node has seen.
  std::string freeze_reason;        // Empty unless the metadata is frozen.
  NodeId node;
};

struct MetadataStatusRequest {
  static constexpr std::string_view verb = "server.get_metadata_status";
  using Response = MetadataStatus;
};

struct KnownRecords {
  std::vector<topology::KeyValue> entries;
  std::vector<topology::VersionBound> bounds;
};

// Of all shards of the node.
struct KnownRecordsRequest {
  static constexpr std::string_view verb = "server.get_known_records";
  using Response = KnownRecords;
};

// Each side learns the other's copy of its own record, which can prove that it was removed or rolled back.
struct ExchangeNodeRecordsRequest {
  static constexpr std::string_view verb = "server.exchange_node_records";
  using Response = std::optional<topology::NodeRecord>;

  topology::NodeRecord receiver;
};

struct RebuildReport {
  bool was_frozen = false;  // Otherwise nothing was changed.
  std::uint64_t record_count = 0;
  std::vector<std::string> skipped_nodes;
  std::vector<std::string> diverged_records;
};

struct RebuildMetadataRequest {
  static constexpr std::string_view verb = "server.rebuild_metadata";
  using Response = RebuildReport;

  bool skip_unreachable = false;
};

// Records `positions`, one for each shard of `node`, and returns the highest that the receiver has seen.
struct ExchangePositionsRequest {
  static constexpr std::string_view verb = "server.exchange_positions";
  using Response = std::vector<DurablePosition>;

  NodeId node;
  std::vector<DurablePosition> positions;
  std::optional<topology::BootId> boot_id;  // If set, the receiver replaces its saved BootReport of `node`.
};

// Proves that a process has existed, and has made `positions` durable.
struct BootReport {
  topology::BootId boot_id;
  PositionList positions;

  friend bool operator==(const BootReport&, const BootReport&) = default;
};

// Each side learns the other's reports of its own processes, which can prove that it was rolled back.
struct ExchangeBootReportsRequest {
  static constexpr std::string_view verb = "server.exchange_boot_reports";
  using Response = std::vector<BootReport>;

  NodeId sender;  // A booting node calls under a temporary id.
  std::vector<BootReport> receiver_reports;
};

}  // namespace tabletdb::messages
