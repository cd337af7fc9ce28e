#include "storage/table/section_loader.h"

namespace tabletdb::storage {
namespace {

// The first read takes the footer, most often the root, and all of a small file.
constexpr std::uint64_t tail_read_bytes = 8 * kibibyte;
constexpr std::uint64_t bulk_read_bytes = 64 * kibibyte;
constexpr std::uint64_t max_read_ahead_bytes = 256 * kibibyte;
// The root is cached under this offset, because its own is known only from the footer.
constexpr std::uint64_t root_cache_offset = ~std::uint64_t{0};

}  // namespace

std::unexpected<Error> SectionLoader::make_corruption_error(std::string_view cause,
                                                            std::uint64_t offset) const {
  return make_error(ErrorCode::corruption, "SSTable {} of {} bytes is corrupt: {} at offset {}", file_id_,
                    file_bytes_, cause, offset);
}

template <typename T>
std::shared_ptr<const T> SectionLoader::find_cached(std::uint64_t cache_offset) {
  const auto* section =
      std::get_if<std::shared_ptr<const T>>(cache_ ? cache_->find({file_id_, cache_offset}) : nullptr);
  return section == nullptr ? nullptr : *section;
}

template <typename T>
Task<Result<std::shared_ptr<const T>>> SectionLoader::load_section(SectionLocation location,
                                                                   std::uint64_t cache_offset) {
  if (std::shared_ptr<const T> cached = find_cached<T>(cache_offset)) {
    co_return cached;
  }
  CO_ASSIGN_OR_RETURN(const BytesView contents, co_await read_section(location));
  std::optional<T> decoded = T::decode(contents);
  if (!decoded) {
    co_return make_corruption_error("malformed section", location.offset);
  }
  auto section = std::make_shared<const T>(*std::move(decoded));
  if (cache_) {
    cache_->insert({file_id_, cache_offset}, section, section->get_memory_bytes());
  }
  co_return section;
}

Task<Result<std::shared_ptr<const IndexNode>>> SectionLoader::load_root() {
  if (std::shared_ptr<const IndexNode> cached = find_cached<IndexNode>(root_cache_offset)) {
    co_return cached;
  }
  const std::uint64_t tail_bytes = std::min(file_bytes_, cache_ ? tail_read_bytes : bulk_read_bytes);
  CO_RETURN_IF_ERROR(co_await fill_buffer({file_bytes_ - tail_bytes, tail_bytes}));
  const std::uint64_t footer_offset = file_bytes_ - footer_bytes;
  CO_ASSIGN_OR_RETURN(const BytesView footer, co_await read_section({footer_offset, footer_bytes}));
  const Result<std::uint64_t> root_size = decode_footer(footer);
  if (!root_size) {
    co_return make_error(root_size.error().code, "cannot read SSTable {}: {}", file_id_, root_size.error());
  }
  co_return co_await load_section<IndexNode>({footer_offset - *root_size, *root_size}, root_cache_offset);
}

Task<Result<std::shared_ptr<const IndexNode>>> SectionLoader::load_leaf(SectionLocation location) {
  return load_section<IndexNode>(location, location.offset);
}

Task<Result<std::shared_ptr<const DataBlock>>> SectionLoader::load_block(SectionLocation location) {
  return load_section<DataBlock>(location, location.offset);
}

bool SectionLoader::is_buffered(SectionLocation location) const {
  return location.offset >= buffer_offset_ &&
         location.offset + location.size <= buffer_offset_ + buffer_.size();
}

SectionLocation SectionLoader::plan_read(SectionLocation location) {
  const std::uint64_t end = location.offset + location.size;
  const bool is_next =
      location.offset >= buffer_offset_ && location.offset <= buffer_offset_ + buffer_.size();
  const bool is_previous = location.offset < buffer_offset_ && end >= buffer_offset_;
  if (location.size > max_read_ahead_bytes / 4) {
    read_ahead_bytes_ = 0;  // Most of it would be part of a section, and be read again.
  } else if (buffer_.empty() || !(is_next || is_previous)) {
    read_ahead_bytes_ = cache_ ? 0 : bulk_read_bytes;
  } else {
    read_ahead_bytes_ = std::min((2 * read_ahead_bytes_) + location.size, max_read_ahead_bytes);
  }
  const std::uint64_t extra_bytes =
      std::min(read_ahead_bytes_, is_previous ? location.offset : file_bytes_ - end);
  return {location.offset - (is_previous ? extra_bytes : 0), location.size + extra_bytes};
}

Task<Result<>> SectionLoader::fill_buffer(SectionLocation extent) {
  CO_ASSIGN_OR_RETURN(buffer_, co_await source_->read(extent.offset, extent.size));
  buffer_offset_ = extent.offset;
  if (buffer_.size() != extent.size) {
    co_return make_corruption_error("the file is truncated", extent.offset + buffer_.size());
  }
  co_return {};
}

Task<Result<BytesView>> SectionLoader::read_section(SectionLocation location) {
  if (location.offset > file_bytes_ || location.size > file_bytes_ - location.offset) {
    co_return make_corruption_error("a section lies outside the file", location.offset);
  }
  if (!is_buffered(location)) {
    CO_RETURN_IF_ERROR(co_await fill_buffer(plan_read(location)));
  }
  const std::optional<BytesView> contents = verify_section(
      BytesView(buffer_).substr(location.offset - buffer_offset_, location.size), location.offset);
  if (!contents) {
    co_return make_corruption_error("checksum mismatch in the section", location.offset);
  }
  co_return *contents;
}

}  // namespace tabletdb::storage
