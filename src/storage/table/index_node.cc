#include "storage/table/index_node.h"

#include <xxhash.h>

#include "model/key_encoding.h"

namespace tabletdb::storage {
namespace {

constexpr std::size_t filter_bits_per_token = 10;
constexpr std::size_t min_filter_bytes = 8;
constexpr std::uint32_t filter_probe_count = 7;
constexpr std::size_t max_entry_count = std::size_t{1} << 22;
// About a second of microseconds. Exact bounds would only enlarge the index.
constexpr int omitted_timestamp_bit_count = 20;

Bytes encode_token(Token token) {
  Bytes position;
  ByteWriter(position).write_big_endian(static_cast<std::uint64_t>(token) ^ TabletRange::sign_bit);
  return position;
}

// Calls visit(byte index, bit mask) for each probe until one returns false. The tokens of a file share their
// high bits, so they are hashed again.
template <typename Visitor>
bool visit_filter_bits(Token token, std::size_t filter_bytes, Visitor visit) {
  std::uint64_t hash = XXH3_64bits(&token, sizeof token);
  for (std::uint32_t probe = 0; probe < filter_probe_count; ++probe) {
    const std::uint64_t bit = ((hash >> 32) * filter_bytes * 8) >> 32;
    if (!visit(bit / 8, 1 << (bit % 8))) {
      return false;
    }
    hash *= 0x9E3779B97F4A7C15;
  }
  return true;
}

}  // namespace

Bytes encode_position(const PartitionKey& key, BytesView clustering_bound) {
  Bytes position = encode_token(key.token);
  position.reserve(position.size() + (2 * key.bytes.size()) + clustering_bound.size() + 4);
  append_comparable(position, {.kind = TypeKind::blob}, key.bytes);
  position.append(clustering_bound);
  return position;
}

Bytes encode_position_after_token(Token token) { return get_bound_after(encode_token(token)); }

void IndexNode::add_entry(BytesView separator, SectionLocation child, Timestamp max_timestamp) {
  max_timestamps_.push_back(max_timestamp >> omitted_timestamp_bit_count);
  separators_.append(separator);
  offsets_.push_back(child.offset);
  sizes_.push_back(child.size);
}

void IndexNode::set_filter(std::span<const Token> tokens) {
  filter_.assign(std::max(min_filter_bytes, ((tokens.size() * filter_bits_per_token) + 7) / 8), '\0');
  for (const Token token : tokens) {
    visit_filter_bits(token, filter_.size(), [&](std::size_t index, int mask) {
      filter_[index] = static_cast<char>(filter_[index] | mask);
      return true;
    });
  }
}

void IndexNode::encode(Bytes& output) const {
  ByteWriter writer(output);
  writer.write_varint(get_entry_count());
  writer.write_length_prefixed(filter_);
  writer.write_length_prefixed(clustering_bounds_.start);
  writer.write_length_prefixed(clustering_bounds_.end);
  separators_.encode(output);
  encode_integers(output, offsets_);
  encode_integers(output, sizes_);
  encode_integers(output, max_timestamps_);
  for (const std::uint64_t digest : digests_) {
    writer.write_little_endian(digest);
  }
}

std::optional<IndexNode> IndexNode::decode(BytesView bytes) {
  ByteReader reader(bytes);
  const std::size_t count = reader.read_varint();
  if (count > max_entry_count) {
    return std::nullopt;
  }
  IndexNode node;
  node.filter_ = reader.read_length_prefixed();
  node.clustering_bounds_ = {Bytes(reader.read_length_prefixed()), Bytes(reader.read_length_prefixed())};
  node.separators_ = BytesColumn::decode(reader, count);
  node.offsets_ = decode_integers(reader, count);
  node.sizes_ = decode_integers(reader, count);
  if (!reader.get_remaining().empty()) {
    node.max_timestamps_ = decode_integers(reader, count);
  }
  if (reader.get_remaining().size() == count * sizeof(std::uint64_t)) {
    node.digests_.resize(count);
    std::ranges::generate(node.digests_, [&] { return reader.read_little_endian<std::uint64_t>(); });
  }
  if (reader.has_failed() || !reader.get_remaining().empty()) {
    return std::nullopt;
  }
  return node;
}

std::size_t IndexNode::get_memory_bytes() const {
  return sizeof(*this) + separators_.get_memory_bytes() + filter_.capacity() +
         ((offsets_.capacity() + sizes_.capacity() + max_timestamps_.capacity() + digests_.capacity()) *
          sizeof(std::uint64_t));
}

bool IndexNode::may_contain(Token token) const {
  return visit_filter_bits(token, filter_.size(),
                           [&](std::size_t index, int mask) { return (filter_[index] & mask) != 0; });
}

void IndexNode::prefetch_search(Token token) const {
  if (!is_leaf()) {
    __builtin_prefetch(separators_.get_data(0, 0).data());
    __builtin_prefetch(offsets_.data());
    __builtin_prefetch(sizes_.data());
    return;
  }
  // Each probe excludes half of the absent tokens.
  int remaining_count = 3;
  visit_filter_bits(token, filter_.size(), [&](std::size_t index, int /*mask*/) {
    __builtin_prefetch(&filter_[index]);
    return --remaining_count > 0;
  });
}

std::optional<std::uint64_t> IndexNode::find_digest(SectionLocation child) const {
  const std::size_t index = std::ranges::lower_bound(offsets_, child.offset) - offsets_.begin();
  return index < digests_.size() && offsets_[index] == child.offset ? std::optional(digests_[index])
                                                                    : std::nullopt;
}

bool IndexNode::skip_older_children(Bytes& position, Timestamp min_timestamp) const {
  const std::size_t first = separators_.find_lower_bound(position, 0, get_entry_count());
  std::size_t index = first;
  while (index < max_timestamps_.size() &&
         static_cast<Timestamp>(max_timestamps_[index]) < min_timestamp >> omitted_timestamp_bit_count) {
    ++index;
  }
  if (index > first) {
    position = Bytes(separators_[index - 1]) + '\0';
  }
  return index > first;
}

std::optional<SectionLocation> IndexNode::find_child(BytesView position) const {
  const std::size_t index = separators_.find_lower_bound(position, 0, get_entry_count());
  if (index == get_entry_count()) {
    return std::nullopt;
  }
  return SectionLocation{offsets_[index], sizes_[index]};
}

}  // namespace tabletdb::storage
