#include "replica/transfer/snapshot_io.h"

#include "base/codec.h"
#include "model/partition_split.h"
#include "model/reconcile.h"
#include "runtime/cluster_clock_wait.h"
#include "runtime/task_group.h"
#include "storage/tablet/partition_import.h"

namespace tabletdb::replica {

namespace {

// Mutations in flight share one sync of the log.
constexpr std::size_t log_concurrency = 1024;

Task<Result<>> write_mutation(const ReplicaContext& shard, storage::TabletReplica& replica,
                              BytesView mutation, TimePoint deadline) {
  const IncarnationId incarnation = replica.get_descriptor().incarnation;
  const std::array inputs{storage::WriteInput{incarnation, mutation, storage::SpacePriority::recovery}};
  CO_ASSIGN_OR_RETURN(auto logged_writes, co_await shard.storage.log_writes(inputs, deadline));
  CO_ASSIGN_OR_RETURN(auto logged, std::move(logged_writes.front()));
  co_return replica.apply(std::move(logged));
}

class SinglePartitionStream final : public storage::PartitionStream {
 public:
  explicit SinglePartitionStream(Partition partition) : chunk_({std::move(partition)}) {}

  Task<Result<std::optional<storage::PartitionChunk>>> read_chunk() override {
    co_return std::exchange(chunk_, std::nullopt);
  }

 private:
  std::optional<storage::PartitionChunk> chunk_;
};

// A node with a larger commit log can have accepted a value that no write to this shard can hold.
Task<Result<>> write_as_file(storage::TabletReplica& replica, Partition partition) {
  return storage::import_partition(replica.shared_from_this(),
                                   {.source = std::make_unique<SinglePartitionStream>(std::move(partition)),
                                    .priority = storage::SpacePriority::recovery,
                                    .max_fence = replica.get_descriptor().fence,
                                    .admit = [] { return Result<>(); }});
}

}  // namespace

Task<Result<>> adopt_fence(storage::TabletReplica& replica, std::uint64_t fence) {
  if (fence <= replica.get_descriptor().fence) {
    co_return {};
  }
  co_return co_await replica.raise_fence(fence);
}

Task<Result<>> restart_history(const ReplicaContext& shard, storage::TabletReplica& replica) {
  co_return co_await replica.set_history_start_time(get_guaranteed_upper_bound(shard.runtime));
}

Result<std::vector<storage::FileInfo>> list_live_files(storage::TabletReplica& replica) {
  ASSIGN_OR_RETURN(const auto snapshot, replica.get_exporter().take_snapshot(storage::FileHolder::reader));
  return std::ranges::to<std::vector>(std::views::transform(snapshot.files, &storage::FilePin::get_info));
}

Task<Result<>> for_each_until_failure(std::size_t count, std::size_t concurrency, StopScope& scope,
                                      std::function<Task<Result<>>(std::size_t)> function) {
  const auto run_step = [&](std::size_t index) -> Task<Result<>> {
    Result<> result = co_await function(index);
    if (!result) {
      scope.request_stop();
    }
    co_return result;
  };
  co_return co_await for_each_concurrently(std::views::iota(0UZ, count), concurrency, run_step);
}

Task<Result<MutationBatch>> read_chunks(std::unique_ptr<storage::PartitionStream>& stream,
                                        std::size_t size_bytes) {
  MutationBatch batch;
  for (std::size_t batch_bytes = 0; stream && batch_bytes < size_bytes;) {
    CO_ASSIGN_OR_RETURN(auto chunk, co_await stream->read_chunk());
    batch.has_overwrites |= stream->has_overwrites();
    if (chunk) {
      batch_bytes += estimate_size(batch.chunks.emplace_back(*std::move(chunk)).partition);
    } else {
      stream.reset();
    }
    co_await maybe_yield();
  }
  batch.is_last = !stream;
  co_return batch;
}

std::vector<Bytes> encode_mutations(const std::vector<storage::PartitionChunk>& chunks) {
  std::vector<Bytes> mutations;
  for (const storage::PartitionChunk& chunk : chunks) {
    if (!chunk.partition.is_empty()) {
      mutations.push_back(encode(chunk.partition));
    }
  }
  return mutations;
}

Task<Result<>> write_mutations(const ReplicaContext& shard, storage::TabletReplica& replica,
                               const std::vector<Bytes>& mutations, TimePoint deadline) {
  co_return co_await for_each_concurrently(
      mutations, log_concurrency, [&](const Bytes& mutation) -> Task<Result<>> {
        if (mutation.size() <= shard.storage.get_max_write_bytes()) {
          co_return co_await write_mutation(shard, replica, mutation, deadline);
        }
        CO_ASSIGN_OR_RETURN(Partition partition, decode<Partition>(mutation));
        const std::vector<Partition> pieces = split_partition(std::move(partition));
        const auto write_piece = [&](const Partition& piece) -> Task<Result<>> {
          const Bytes encoded = encode(piece);
          if (encoded.size() > shard.storage.get_max_write_bytes()) {
            co_return co_await write_as_file(replica, piece);
          }
          co_return co_await write_mutation(shard, replica, encoded, deadline);
        };
        co_return co_await for_each_concurrently(pieces, log_concurrency, write_piece);
      });
}

Task<> verify_files(ReplicaPointer replica, std::stop_token stop) {
  std::ignore = co_await replica->get_exporter().verify_files(std::move(stop));
}

}  // namespace tabletdb::replica
