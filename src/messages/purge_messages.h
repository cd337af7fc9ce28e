// The calls with which a shard learns what the replicas of a tablet have purged (model/purge_history.h).
#pragma once

#include "messages/replica_messages.h"
#include "model/purge_history.h"

namespace tabletdb::messages {

struct CheckWriteResponse {
  std::optional<Redirect> redirect;
  // If set, dead data of up to this write time, which this or another replica has purged or may purge, could
  // hide a value of the write. It is unconverted if only that data is in nanoseconds.
  std::optional<Timestamp> conflicting_write_time;
  // Only with a lifetime horizon: a value that this replica has replaces one of the write, and may have
  // replaced such dead data too.
  bool is_overwritten = false;
  // Bounds the write times of what the replica has purged in the tablet, or can purge behind the horizons.
  Timestamp max_purgeable_write_time = max_timestamp;
  bool is_confirmed = false;  // See get_required_response_count().
};

// Writes nothing. No replica has used later horizons than these.
struct CheckWriteRequest {
  static constexpr std::string_view verb = "replica.check_write";
  using Response = CheckWriteResponse;

  TableId table;
  ReplicaTarget target;
  topology::RecordVersion table_version = 0;
  TabletRange range;
  Partition partition;
  WallSeconds purge_horizon;
  std::optional<LifetimeHorizon> lifetime_horizon;  // Absent if it covers nothing as new as the write.
};

struct TimestampUnitResponse {
  std::optional<Redirect> redirect;
  // Apart from Paxos state. A replica without data answers whether any tablet of its table has them.
  bool has_only_nanoseconds = false;
  bool has_nanoseconds = false;
};

struct TimestampUnitRequest {
  static constexpr std::string_view verb = "replica.read_timestamp_unit";
  static constexpr FormatVersion first_format_version = 5;
  using Response = TimestampUnitResponse;

  TableId table;
  ReplicaTarget target;
  Token token = 0;
};

struct PurgeHistoryQuery {
  ReplicaTarget target;
  TabletRange range;
};

// The response has an element for each query, which is absent unless that voter serves its whole range.
struct ReadPurgeHistoriesRequest {
  static constexpr std::string_view verb = "replica.read_purge_histories";
  using Response = std::vector<std::optional<PurgeHistory>>;

  TableId table;
  std::vector<PurgeHistoryQuery> queries;
  // If set, it is also absent while the voter is unconfirmed, since its history can lack acknowledged writes.
  bool needs_confirmed_voter = false;
};

}  // namespace tabletdb::messages
