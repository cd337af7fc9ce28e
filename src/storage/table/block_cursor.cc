#include "storage/table/block_cursor.h"

#include "storage/table/row_hash.h"

namespace tabletdb::storage {

namespace {

constexpr std::size_t cache_line_bytes = 64;
constexpr std::size_t max_prefetched_bytes = 4 * kibibyte;

}  // namespace

BlockCursor::BlockCursor(SectionLoader loader, TokenInterval tokens, std::uint64_t max_read_bytes)
    : loader_(std::move(loader)),
      tokens_(tokens),
      start_position_(encode_position({tokens.first}, {})),
      end_position_(encode_position_after_token(tokens.last)),
      max_read_bytes_(max_read_bytes) {}

BlockCursor::EntryRange BlockCursor::select_entries(std::shared_ptr<const IndexNode> node) const {
  const auto find_entry = [&](BytesView position) {
    return *std::ranges::partition_point(
        std::views::iota(0UZ, node->get_entry_count()),
        [&](std::size_t index) { return node->get_separator(index) < position; });
  };
  const std::size_t first = find_entry(start_position_);
  const std::size_t end = std::min(find_entry(end_position_) + 1, node->get_entry_count());
  return {std::move(node), first, end};
}

Task<Result<ClusteringRange>> BlockCursor::open() {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<const IndexNode> root, co_await loader_.load_root());
  (root->is_leaf() ? blocks_ : leaves_) = select_entries(root);
  co_return root->get_clustering_bounds();
}

SectionLocation BlockCursor::plan_read() const {
  SectionLocation extent = blocks_.node->get_child(blocks_.next);
  for (std::size_t index = blocks_.next + 1; index < blocks_.end; ++index) {
    const std::uint64_t size = blocks_.node->get_child(index).get_end() - extent.offset;
    if (size > max_read_bytes_) {
      break;
    }
    extent.size = size;
  }
  return extent;
}

Task<Result<bool>> BlockCursor::load_next_leaf() {
  while (blocks_.next >= blocks_.end) {
    if (leaves_.next >= leaves_.end) {
      co_return false;
    }
    const SectionLocation location = leaves_.node->get_child(leaves_.next++);
    CO_ASSIGN_OR_RETURN(std::shared_ptr<const IndexNode> leaf, co_await loader_.load_leaf(location));
    if (!leaf->is_leaf()) {
      co_return loader_.make_corruption_error("the index does not match the data", location.offset);
    }
    blocks_ = select_entries(std::move(leaf));
  }
  co_return true;
}

Task<Result<bool>> BlockCursor::read_blocks() {
  if (const Result<bool> has_leaf = co_await load_next_leaf(); !has_leaf || !*has_leaf) {
    co_return has_leaf;
  }
  const SectionLocation extent = plan_read();
  CO_RETURN_IF_ERROR(co_await loader_.prefetch_extent(extent));
  buffer_bytes_ = extent.size;
  for (; blocks_.next < blocks_.end; ++blocks_.next) {
    const SectionLocation location = blocks_.node->get_child(blocks_.next);
    if (location.offset < extent.offset || location.get_end() > extent.get_end()) {
      break;
    }
    CO_ASSIGN_OR_RETURN(const BytesView contents, co_await loader_.read_section(location));
    const std::optional<Token> token = DataBlock::decode_first_token(contents);
    if (!token) {
      co_return loader_.make_corruption_error("malformed section", location.offset);
    }
    unread_blocks_.emplace_back(*token, location.offset, contents);
  }
  std::ranges::reverse(unread_blocks_);
  co_return true;
}

Result<EncodedBlock> BlockCursor::take_block(DeferredColumns& deferred) {
  const VerifiedBlock block = unread_blocks_.back();
  unread_blocks_.pop_back();
  block_offset_ = block.offset;
  // The position of each column follows from the previous one, so their cache misses would not overlap.
  for (std::size_t offset = 0; offset < std::min(block.contents.size(), max_prefetched_bytes);
       offset += cache_line_bytes) {
    __builtin_prefetch(block.contents.data() + offset);
  }
  std::optional<DataBlock> outline = DataBlock::decode_outline(block.contents, &deferred);
  if (!outline) {
    return make_block_error();
  }
  return EncodedBlock{std::make_shared<DataBlock>(*std::move(outline)), block.contents};
}

Task<Result<std::uint64_t>> BlockCursor::hash_selected_pieces(SectionLocation location) {
  block_offset_ = location.offset;
  CO_ASSIGN_OR_RETURN(const BytesView contents, co_await loader_.read_section(location));
  const std::optional<DataBlock> block = DataBlock::decode(contents);
  const std::optional<std::vector<Partition>> headers = block.and_then(&DataBlock::read_headers);
  if (!headers) {
    co_return make_block_error();
  }
  co_return hash_block(*block, *headers, tokens_);
}

Task<Result<std::optional<std::uint64_t>>> BlockCursor::compute_digest(const FileInfo& file) {
  if (!file.digest || (tokens_.first <= file.first_token && file.last_token <= tokens_.last)) {
    co_return file.digest;
  }
  CO_RETURN_IF_ERROR(co_await open());
  std::uint64_t sum = 0;
  for (bool may_start_earlier = file.first_token < tokens_.first;;) {
    CO_ASSIGN_OR_RETURN(const bool has_leaf, co_await load_next_leaf());
    if (!has_leaf) {
      co_return sum;
    }
    for (; blocks_.next < blocks_.end; ++blocks_.next) {
      const SectionLocation location = blocks_.node->get_child(blocks_.next);
      std::optional<std::uint64_t> digest = blocks_.node->find_digest(location);
      if (std::exchange(may_start_earlier, false) ||
          blocks_.node->get_separator(blocks_.next) > end_position_) {
        CO_ASSIGN_OR_RETURN(digest, co_await hash_selected_pieces(location));
      }
      if (!digest) {
        co_return std::nullopt;
      }
      sum += *digest;
    }
  }
}

}  // namespace tabletdb::storage
