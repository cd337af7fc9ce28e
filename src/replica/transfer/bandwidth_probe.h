// Measures how fast a move would stream now, for the dry run of a scale-out. The destination pulls, writes
// and syncs the files of random replicas as in a move, and deletes them within the call. Single shard.
#pragma once

#include "replica/transfer/file_fetcher.h"

namespace tabletdb::replica {

inline constexpr Duration bandwidth_probe_duration = 3s;

// Pulls one random replica after another from `source` for bandwidth_probe_duration.
struct BandwidthProbeRequest {
  static constexpr std::string_view verb = "replica.probe_bandwidth";
  using Response = std::uint64_t;  // The bytes that were written.

  ShardAddress source;
};

struct ListSampleFilesRequest {
  static constexpr std::string_view verb = "replica.list_sample_files";
  using Response = std::vector<storage::FileInfo>;  // Of a random replica. Empty if the shard has no file.
};

class BandwidthProbe {
 public:
  // Registers the RPC handlers.
  explicit BandwidthProbe(Receiver& receiver);

 private:
  Task<Result<std::uint64_t>> handle_probe(BandwidthProbeRequest request, rpc::CallContext context);
  Task<Result<std::vector<storage::FileInfo>>> handle_list(ListSampleFilesRequest request,
                                                           rpc::CallContext context);
  Task<Result<>> pull_replicas(ShardAddress source, std::uint64_t& written_bytes, std::stop_token stop);
  Task<Result<>> write_temporary_file(BytesView bytes) const;

  Receiver& receiver_;
  ReplicaContext shard_;
};

}  // namespace tabletdb::replica
