#include "replica/transfer/bandwidth_probe.h"

#include <xxhash.h>

#include "replica/transfer/snapshot_io.h"

namespace tabletdb::replica {

namespace {

// Besides its files, a move waits for two commits in etcd. journal/operator-commands.md compares other
// counts.
constexpr int durable_step_count = 2;
// Each extent is a file of its own, so that a nearly full node has the space.
constexpr std::uint64_t probe_extent_bytes = 512 * kibibyte;
constexpr std::size_t probe_concurrency = 8;

}  // namespace

BandwidthProbe::BandwidthProbe(Receiver& receiver) : receiver_(receiver), shard_(receiver.shard) {
  shard_.register_handler(this, &BandwidthProbe::handle_probe, SchedulingClass::streaming);
  shard_.register_handler(this, &BandwidthProbe::handle_list);
}

Task<Result<std::uint64_t>> BandwidthProbe::handle_probe(BandwidthProbeRequest request,
                                                         rpc::CallContext context) {
  std::uint64_t written_bytes = 0;
  const StopScope scope(shard_.runtime.executor, context.stop, shard_.get_time() + bandwidth_probe_duration);
  if (Result<> result = co_await pull_replicas(request.source, written_bytes, scope.get_token());
      !scope.get_token().stop_requested()) {
    CO_RETURN_IF_ERROR(std::move(result));
  }
  co_return written_bytes;
}

Task<Result<>> BandwidthProbe::pull_replicas(ShardAddress source, std::uint64_t& written_bytes,
                                             std::stop_token stop) {
  const rpc::CallOptions options{.stop = stop};
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto files,
                        co_await shard_.rpc.call(source, ListSampleFilesRequest{}, options));
    if (files.empty()) {
      co_return {};
    }
    std::vector<ReadFileRequest> extents;
    for (const storage::FileInfo& file : files) {
      for (std::uint64_t offset = 0; offset < file.size_bytes; offset += probe_extent_bytes) {
        extents.push_back({file.id, offset, std::min(probe_extent_bytes, file.size_bytes - offset)});
      }
    }
    FileFetcher fetcher(receiver_, TransferKind::move);
    const auto pull_extent = [&](const ReadFileRequest& extent) -> Task<Result<>> {
      CO_ASSIGN_OR_RETURN(const Bytes bytes,
                          co_await fetcher.read(source, extent.file, extent.offset, extent.size_bytes, stop));
      CO_RETURN_IF_ERROR(co_await write_temporary_file(bytes));
      written_bytes += bytes.size();
      co_return {};
    };
    // Nothing pins the files, so a compaction can delete one.
    if (Result<> pulled = co_await for_each_concurrently(extents, probe_concurrency, pull_extent);
        !pulled && pulled.error().code != ErrorCode::not_found) {
      co_return pulled;
    }
    for (int step = 0; step < durable_step_count; ++step) {
      CO_RETURN_IF_ERROR(co_await write_temporary_file("0"));
    }
  }
}

Task<Result<std::vector<storage::FileInfo>>> BandwidthProbe::handle_list(ListSampleFilesRequest /*request*/,
                                                                         rpc::CallContext /*context*/) {
  std::vector<ReplicaPointer> replicas = shard_.storage.list_replicas();
  std::erase_if(replicas, [](const ReplicaPointer& replica) { return replica->get_file_count() == 0; });
  if (replicas.empty()) {
    co_return std::vector<storage::FileInfo>();
  }
  co_return list_live_files(*replicas[shard_.runtime.random() % replicas.size()]);
}

Task<Result<>> BandwidthProbe::write_temporary_file(BytesView bytes) const {
  // A full node writes nothing, because a refused reservation would make backups release their pins.
  const storage::DiskBudget& budget = shard_.storage.get_budget();
  if (budget.get_used_bytes() + bytes.size() + (budget.get_capacity_bytes() / 100) >
      budget.get_limit_bytes(storage::SpacePriority::background)) {
    co_return {};
  }
  const storage::FileInfo info{.id = FileId::generate(shard_.runtime.random),
                               .size_bytes = bytes.size(),
                               .checksum = XXH3_64bits(bytes.data(), bytes.size())};
  CO_ASSIGN_OR_RETURN(const auto file, co_await shard_.storage.stage_file(info));
  CO_RETURN_IF_ERROR(co_await file->append(bytes));
  co_return co_await file->finish();
}

}  // namespace tabletdb::replica
