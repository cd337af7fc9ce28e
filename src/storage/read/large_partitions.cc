#include "storage/read/large_partitions.h"

#include <set>

#include "storage/files/file_stream.h"
#include "storage/table/section_loader.h"

namespace tabletdb::storage {

namespace {

constexpr std::size_t max_large_partition_count = 8;

// Consecutive blocks that end in, or at the end of, one partition.
struct BlockRun {
  Bytes token;  // As separators encode it.
  std::uint64_t size_bytes = 0;
  std::size_t first_leaf = 0;
  std::size_t last_leaf = 0;
  SectionLocation block;  // One of the blocks, if its leaf was loaded.
};

// A leaf outside `loaded_leaves` counts wholly for the partition in which it ends. Largest first.
Task<Result<std::vector<BlockRun>>> list_largest_runs(SectionLoader& loader, const IndexNode& root,
                                                      const std::set<std::size_t>& loaded_leaves) {
  std::vector<BlockRun> runs;
  const auto add_blocks = [&](BytesView separator, std::uint64_t byte_count, std::size_t leaf) -> BlockRun& {
    if (const BytesView token = separator.substr(0, sizeof(Token));
        runs.empty() || runs.back().token != token) {
      runs.push_back({.token = Bytes(token), .first_leaf = leaf});
    }
    runs.back().size_bytes += byte_count;
    runs.back().last_leaf = leaf;
    return runs.back();
  };
  const auto add_leaf = [&](const IndexNode& node, std::size_t leaf) {
    for (std::size_t index = 0; index < node.get_entry_count(); ++index) {
      add_blocks(node.get_separator(index), node.get_child(index).size, leaf).block = node.get_child(index);
    }
  };
  if (root.is_leaf()) {
    add_leaf(root, 0);
  }
  for (std::size_t leaf = 0; !root.is_leaf() && leaf < root.get_entry_count(); ++leaf) {
    if (loaded_leaves.contains(leaf)) {
      CO_ASSIGN_OR_RETURN(const auto node, co_await loader.load_leaf(root.get_child(leaf)));
      add_leaf(*node, leaf);
    } else {
      // A leaf follows its blocks.
      const std::uint64_t start_offset = leaf == 0 ? 0 : root.get_child(leaf - 1).offset;
      add_blocks(root.get_separator(leaf), root.get_child(leaf).offset - start_offset, leaf);
    }
  }
  std::erase_if(runs, [&](const BlockRun& run) {
    return run.size_bytes < min_large_partition_bytes ||
           (!loaded_leaves.empty() && !loaded_leaves.contains(run.first_leaf));
  });
  std::ranges::stable_sort(runs, std::greater(), &BlockRun::size_bytes);
  runs.resize(std::min(runs.size(), max_large_partition_count));
  co_return runs;
}

}  // namespace

Task<Result<std::vector<PartitionSize>>> find_large_partitions(FilePin file) {
  std::vector<PartitionSize> partitions;
  const FileInfo info = file.get_info();
  if (info.size_bytes < min_large_partition_bytes) {
    co_return partitions;
  }
  SectionLoader loader(create_byte_source(std::move(file)), info, nullptr);
  CO_ASSIGN_OR_RETURN(const auto root, co_await loader.load_root());
  std::set<std::size_t> edge_leaves;
  CO_ASSIGN_OR_RETURN(const auto candidates, co_await list_largest_runs(loader, *root, edge_leaves));
  for (const BlockRun& run : candidates) {
    edge_leaves.insert({run.first_leaf, run.last_leaf + 1});
  }
  CO_ASSIGN_OR_RETURN(const auto runs, co_await list_largest_runs(loader, *root, edge_leaves));
  for (const BlockRun& run : runs) {
    CO_ASSIGN_OR_RETURN(const auto block, co_await loader.load_block(run.block));
    const std::size_t piece = block->get_piece_count() - 1;
    partitions.push_back({{block->get_token(piece), Bytes(block->get_partition_key(piece))}, run.size_bytes});
  }
  co_return partitions;
}

}  // namespace tabletdb::storage
