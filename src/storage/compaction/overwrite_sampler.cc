#include "storage/compaction/overwrite_sampler.h"

#include "model/reconcile.h"
#include "storage/core/shard_core.h"
#include "storage/files/file_stream.h"

namespace tabletdb::storage {

namespace {

constexpr std::size_t overwrite_sample_count = 16;
constexpr std::size_t max_sample_bytes = 16 * kibibyte;

// The start of the first partition of a stream.
struct PartitionPrefix {
  Partition partition;
  Bytes end = ClusteringRange{}.end;
};

class OverwriteSampler {
 public:
  OverwriteSampler(ShardCore& shard, const GroupHolder& group, std::vector<FileInfo> files,
                   std::stop_token stop)
      : shard_(shard), group_(group), files_(std::move(files)), stop_(std::move(stop)) {}

  // Merges the start of a random partition of `file` with the same keys of the other files.
  Task<Result<>> add_sample(const FileInfo& file) {
    const auto first_token = static_cast<std::uint64_t>(file.first_token);
    const std::uint64_t token_span = static_cast<std::uint64_t>(file.last_token) - first_token;
    const auto token =
        static_cast<Token>(first_token + (shard_.runtime.random() % std::max<std::uint64_t>(token_span, 1)));
    // A token within the file's range never selects the first partition.
    const ReadCommand scan{.first_token =
                               shard_.runtime.random() % (file.row_count + 1) == 0 ? min_token : token};
    CO_ASSIGN_OR_RETURN(PartitionPrefix sample, co_await read_prefix({file}, scan));
    Partition& partition = sample.partition;
    const PartitionKey key = partition.key;
    const std::vector<ClusteringRange> ranges{{find_start(partition), sample.end}};
    const auto is_other = [&](const FileInfo& other) {
      return other.id != file.id && overlaps(other, key.token, key.token);
    };
    const ReadCommand command{.first_token = key.token,
                              .last_token = key.token,
                              .partition_key = key.bytes,
                              .clustering_ranges = ranges};
    CO_ASSIGN_OR_RETURN(
        PartitionPrefix others,
        co_await read_prefix(std::ranges::to<std::vector>(std::views::filter(files_, is_other)), command));
    clip_partition(partition, {.end = others.end});
    const std::size_t sample_bytes = estimate_size(partition);
    sampled_bytes_ += sample_bytes;
    if (!others.partition.is_empty()) {
      const std::size_t input_bytes =
          sample_bytes + estimate_size(others.partition) - estimate_size(Partition{key});
      merge_partition(partition, std::move(others.partition));
      freed_bytes_ += input_bytes - std::min(input_bytes, estimate_size(partition));
    }
    co_return {};
  }

  // The freed bytes for each sampled byte.
  [[nodiscard]] double get_yield() const {
    return static_cast<double>(freed_bytes_) / static_cast<double>(sampled_bytes_);
  }

 private:
  // `partition` hides no row before the result.
  static Bytes find_start(const Partition& partition) {
    Bytes start = partition.deletion.is_present() || partition.rows.empty()
                      ? Bytes()
                      : partition.rows.front().clustering_key;
    if (!partition.deletion.is_present() && !partition.range_tombstones.empty()) {
      const Bytes& range_start = partition.range_tombstones.front().range.start;
      start = partition.rows.empty() ? range_start : std::min(start, range_start);
    }
    return start;
  }

  Task<Result<PartitionPrefix>> read_prefix(std::vector<FileInfo> files, ReadCommand command) {
    command.row_limit = 1;  // Chunks start small.
    std::vector<std::unique_ptr<PartitionStream>> streams;
    add_file_streams(shard_.reader, group_->pin_files(files, FileHolder::compaction), command, {}, streams);
    const std::unique_ptr<PartitionStream> stream = merge_streams(std::move(streams), false);
    PartitionPrefix prefix;
    for (std::size_t byte_count = 0; byte_count < max_sample_bytes;) {
      CO_RETURN_IF_ERROR(check_stop(stop_));
      CO_ASSIGN_OR_RETURN(std::optional<PartitionChunk> chunk, co_await stream->read_chunk());
      prefix.end = chunk && chunk->bound ? *chunk->bound : ClusteringRange{}.end;
      if (!chunk) {
        break;
      }
      byte_count += estimate_size(chunk->partition) + chunk->hidden_bytes;
      prefix.partition.key = chunk->partition.key;
      merge_partition(prefix.partition, std::move(chunk->partition));
      if (!chunk->bound) {
        break;
      }
    }
    co_return prefix;
  }

  ShardCore& shard_;
  const GroupHolder& group_;
  std::vector<FileInfo> files_;
  std::stop_token stop_;
  std::uint64_t sampled_bytes_ = 0;
  std::uint64_t freed_bytes_ = 0;
};

}  // namespace

Task<Result<std::uint64_t>> estimate_overwritten_bytes(ShardCore& shard, const GroupHolder& group,
                                                       const std::vector<Run>& runs, std::stop_token stop) {
  OverwriteSampler sampler(shard, group, list_files(runs), std::move(stop));
  const std::uint64_t smaller_bytes = sum_sizes(runs) - runs.back().size_bytes;
  // The samples are evenly spaced in the bytes of the smaller runs.
  std::size_t sample_count = 0;
  std::uint64_t end_offset = 0;
  for (const FileInfo& file : list_files(runs)) {
    end_offset += round_up_to_blocks(file.size_bytes);
    for (; sample_count < overwrite_sample_count &&
           smaller_bytes * ((2 * sample_count) + 1) / (2 * overwrite_sample_count) < end_offset;
         ++sample_count) {
      CO_RETURN_IF_ERROR(co_await sampler.add_sample(file));
    }
  }
  co_return static_cast<std::uint64_t>(sampler.get_yield() * static_cast<double>(smaller_bytes));
}

}  // namespace tabletdb::storage
