#include "storage/table/block_cursor.h"

namespace tabletdb::storage {

BlockCursor::BlockCursor(SectionLoader loader, TokenInterval tokens, std::uint64_t max_read_bytes)
    : loader_(std::move(loader)),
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

Task<Result<bool>> BlockCursor::read_blocks() {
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

Result<EncodedBlock> BlockCursor::take_block() {
  const VerifiedBlock block = unread_blocks_.back();
  unread_blocks_.pop_back();
  block_offset_ = block.offset;
  std::optional<DataBlock> outline = DataBlock::decode_outline(block.contents);
  if (!outline) {
    return make_block_error();
  }
  return EncodedBlock{std::make_shared<DataBlock>(*std::move(outline)), block.contents};
}

}  // namespace tabletdb::storage
