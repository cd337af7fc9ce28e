#include "storage/compaction/overwrite_sampler.h"

#include "model/reconcile.h"
#include "storage/core/shard_core.h"
#include "storage/files/file_stream.h"
#include "storage/table/section_loader.h"

namespace tabletdb::storage {

namespace {

constexpr std::size_t overwrite_sample_count = 16;
constexpr std::size_t max_sample_row_count = 128;
constexpr std::size_t max_sample_bytes = 16 * kibibyte;

// The data of a partition from some clustering key up to `end`.
struct PartitionSample {
  Partition partition;
  Bytes end = ClusteringRange{}.end;
};

class OverwriteSampler {
 public:
  OverwriteSampler(ShardCore& shard, const GroupHolder& group, std::vector<FileInfo> files,
                   std::stop_token stop)
      : shard_(shard), group_(group), files_(std::move(files)), stop_(std::move(stop)) {}

  // Merges a random piece of `file` with the same keys of the other files. Returns the bytes that this frees
  // for each byte of the piece.
  Task<Result<double>> sample_yield(const FileInfo& file) {
    CO_ASSIGN_OR_RETURN(PartitionSample sample, co_await read_random_piece(file));
    Partition& partition = sample.partition;
    const PartitionKey key = partition.key;
    const auto is_other = [&](const FileInfo& other) {
      return other.id != file.id && overlaps(other, key.token, key.token);
    };
    const auto other_files = std::ranges::to<std::vector>(std::views::filter(files_, is_other));
    const ClusteringRange range{find_start(partition), sample.end};
    CO_ASSIGN_OR_RETURN(PartitionSample others, co_await read_prefix(other_files, key, range));
    clip_partition(partition, {.end = others.end});
    const std::size_t sample_bytes = estimate_size(partition);
    const std::size_t input_bytes =
        sample_bytes + estimate_size(others.partition) - estimate_size(Partition{key});
    merge_partition(partition, std::move(others.partition));
    co_return static_cast<double>(input_bytes - std::min(input_bytes, estimate_size(partition))) /
        static_cast<double>(sample_bytes);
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

  // The index gives every block about the same chance, so a large partition counts by its size.
  Task<Result<PartitionSample>> read_random_piece(const FileInfo& file) {
    CO_RETURN_IF_ERROR(check_stop(stop_));
    std::vector<FilePin> pins = group_->pin_files({file}, FileHolder::compaction);
    if (pins.empty()) {
      co_return make_error(ErrorCode::cancelled, "SSTable {} is no longer live", file.id);
    }
    Random& random = shard_.runtime.random;
    SectionLoader loader(create_byte_source(std::move(pins.front())), file, nullptr);
    CO_ASSIGN_OR_RETURN(std::shared_ptr<const IndexNode> node, co_await loader.load_root());
    if (!node->is_leaf()) {
      const SectionLocation leaf = node->get_child(random() % node->get_entry_count());
      CO_ASSIGN_OR_RETURN(node, co_await loader.load_leaf(leaf));
    }
    const SectionLocation location = node->get_child(random() % node->get_entry_count());
    CO_ASSIGN_OR_RETURN(const std::shared_ptr<const DataBlock> block, co_await loader.load_block(location));
    // A piece counts as its rows and one more.
    const std::size_t index = random() % (block->get_rows().get_row_count() + block->get_piece_count());
    std::size_t piece = 0;
    while (block->get_piece_rows(piece).second + piece < index) {
      ++piece;
    }
    ClusteringRange range = block->get_piece_range(piece);
    std::optional<Partition> partition = block->read_piece(piece, range, max_sample_row_count, false);
    if (!partition) {
      co_return loader.make_corruption_error("malformed partition in the block", location.offset);
    }
    co_return PartitionSample{*std::move(partition), range.end};
  }

  Task<Result<PartitionSample>> read_prefix(const std::vector<FileInfo>& files, const PartitionKey& key,
                                            const ClusteringRange& range) {
    ReadCommand command{.first_token = key.token, .last_token = key.token, .partition_key = key.bytes};
    command.clustering_ranges = {range};
    command.row_limit = 1;  // Chunks start small.
    std::vector<std::unique_ptr<PartitionStream>> streams;
    add_file_streams(shard_.reader, group_->pin_files(files, FileHolder::compaction), command, {}, streams);
    const std::unique_ptr<PartitionStream> stream = merge_streams(std::move(streams), false);
    PartitionSample prefix{{key}};
    for (std::size_t byte_count = 0; byte_count < max_sample_bytes;) {
      CO_RETURN_IF_ERROR(check_stop(stop_));
      CO_ASSIGN_OR_RETURN(std::optional<PartitionChunk> chunk, co_await stream->read_chunk());
      prefix.end = chunk && chunk->bound ? *chunk->bound : ClusteringRange{}.end;
      if (!chunk) {
        break;
      }
      byte_count += estimate_size(chunk->partition) + chunk->hidden_bytes;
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
};

}  // namespace

Task<Result<std::uint64_t>> estimate_overwritten_bytes(ShardCore& shard, const GroupHolder& group,
                                                       const std::vector<Run>& runs, std::stop_token stop) {
  OverwriteSampler sampler(shard, group, list_files(runs), std::move(stop));
  const std::uint64_t smaller_bytes = sum_sizes(runs) - runs.back().size_bytes;
  // The samples are evenly spaced in the bytes of the smaller runs.
  double yield_sum = 0;
  std::size_t sample_count = 0;
  std::uint64_t end_offset = 0;
  for (const FileInfo& file : list_files(runs)) {
    end_offset += round_up_to_blocks(file.size_bytes);
    for (; sample_count < overwrite_sample_count &&
           smaller_bytes * ((2 * sample_count) + 1) / (2 * overwrite_sample_count) < end_offset;
         ++sample_count) {
      CO_ASSIGN_OR_RETURN(const double yield, co_await sampler.sample_yield(file));
      yield_sum += yield;
    }
  }
  co_return static_cast<std::uint64_t>(yield_sum / overwrite_sample_count *
                                       static_cast<double>(smaller_bytes));
}

}  // namespace tabletdb::storage
