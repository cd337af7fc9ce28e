#include "replica/sync/hashed_page.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <xxhash.h>

#include "base/codec.h"
#include "model/partition_codec.h"
#include "model/partition_split.h"

namespace tabletdb::replica {

namespace {

constexpr std::size_t bucket_item_count = 256;
constexpr std::size_t bucket_bytes = 32 * kibibyte;

std::uint64_t hash_bytes(BytesView bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

std::uint64_t hash_key(const PartitionKey& key) { return hash_bytes(key.bytes, key.token); }

// Equal to the hash of the packed row if `fragment` is one row, which another replica may not have to decode.
std::uint64_t hash_fragment(const Partition& fragment) {
  if (fragment.rows.empty()) {
    return hash_bytes(encode(fragment), 0);
  }
  PackedPartition packed;
  PackedResult().pack_rows(packed, fragment.rows);
  return hash_bytes(packed.rows, hash_key(fragment.key));
}

// Joins consecutive items of one partition into one mutation.
class MutationBuilder {
 public:
  void add_item(const HashedPage::Item& item) {
    if (item.key != key_ || size_bytes_ + item.bytes.size() > max_piece_bytes) {
      finish_mutation();
    }
    output_.partition_count += std::exchange(key_, item.key) != item.key ? 1 : 0;
    size_bytes_ += item.bytes.size();
    (item.is_packed_row ? rows_ : fragments_).push_back(item.bytes);
  }

  FetchedItems finish() {
    finish_mutation();
    return std::move(output_);
  }

 private:
  void finish_mutation() {
    if (size_bytes_ == 0) {
      return;
    }
    Bytes mutation = encode_packed_rows(*key_, rows_);
    if (!fragments_.empty()) {
      Partition partition = *decode<Partition>(mutation);
      for (const BytesView fragment : fragments_) {
        merge_partition(partition, *decode<Partition>(fragment));
      }
      mutation = encode(partition);
    }
    output_.mutations.push_back(std::move(mutation));
    rows_.clear();
    fragments_.clear();
    size_bytes_ = 0;
  }

  FetchedItems output_;
  const PartitionKey* key_ = nullptr;
  std::vector<BytesView> rows_;
  std::vector<BytesView> fragments_;
  std::size_t size_bytes_ = 0;
};

}  // namespace

bool HashedPage::Item::is_after(const ReadPosition& position) const {
  if (key->token != position.token || !position.partition_key) {
    return key->token > position.token;
  }
  if (key->bytes != *position.partition_key) {
    return key->bytes > *position.partition_key;
  }
  return position.clustering_bound && clustering_key >= *position.clustering_bound;
}

Task<Result<std::unique_ptr<HashedPage>>> HashedPage::create(PackedResult result,
                                                             const SummarizePageRequest& request) {
  auto page = std::make_unique<HashedPage>();
  page->result_ = std::move(result);
  page->limits_ = {request.now, request.purge_horizon};
  page->max_timestamp_ = request.timestamp_limit.max_timestamp;
  for (PackedPartition& partition : page->result_.partitions) {
    if (partition.header.is_empty()) {
      CO_RETURN_IF_ERROR(co_await page->add_packed_rows(partition));
      continue;
    }
    PackedResult single;
    single.partitions.push_back(std::move(partition));
    CO_ASSIGN_OR_RETURN(ReadResult decoded, unpack_result(std::move(single)));
    for (Partition& decoded_partition : decoded.partitions) {
      page->add_decoded_partition(std::move(decoded_partition));
    }
    co_await maybe_yield();
  }
  co_return page;
}

Task<Result<>> HashedPage::add_packed_rows(const PackedPartition& partition) {
  const PartitionKey& key = partition.header.key;
  const std::uint64_t seed = hash_key(key);
  for (ByteReader reader(partition.rows); !reader.get_remaining().empty();) {
    BytesView bytes = reader.get_remaining();
    const BytesView clustering_key = reader.read_length_prefixed();
    ByteReader body(reader.get_remaining());
    const TimeBounds bounds = skip_row_body(reader);
    if (reader.has_failed()) {
      co_return make_error(ErrorCode::corruption, "a row of token {} is malformed", key.token);
    }
    bytes.remove_suffix(reader.get_remaining().size());
    if (bounds.min_timestamp > max_timestamp_) {
      continue;
    }
    if (bounds.min_end_time > limits_.now && bytes.size() <= max_piece_bytes) {
      items_.push_back({&key, clustering_key, bytes, true, hash_bytes(bytes, seed)});
    } else {
      Row row{Bytes(clustering_key)};
      decode_row_body(body, row);
      add_decoded_row(key, std::move(row));
    }
    if (items_.size() % 64 == 0) {
      co_await maybe_yield();
    }
  }
  co_return {};
}

void HashedPage::add_decoded_partition(Partition partition) {
  normalize_partition(partition);
  const PartitionKey& key = decoded_keys_.emplace_back(partition.key);
  for (Row& piece : split_row({.cells = std::move(partition.static_cells)})) {
    add_fragment(key, {}, {key, std::exchange(partition.deletion, {}), std::move(piece.cells)});
  }
  auto row = partition.rows.begin();
  for (const RangeTombstone& tombstone : partition.range_tombstones) {
    for (; row != partition.rows.end() && row->clustering_key < tombstone.range.start; ++row) {
      add_decoded_row(key, std::move(*row));
    }
    add_fragment(key, tombstone.range.start, {.key = key, .range_tombstones = {tombstone}});
  }
  for (; row != partition.rows.end(); ++row) {
    add_decoded_row(key, std::move(*row));
  }
}

void HashedPage::add_decoded_row(const PartitionKey& key, Row row) {
  const Bytes clustering_key = row.clustering_key;
  for (Row& piece : split_row(std::move(row))) {
    add_fragment(key, clustering_key, {.key = key, .rows = {std::move(piece)}});
  }
}

void HashedPage::add_fragment(const PartitionKey& key, BytesView clustering_key, Partition fragment) {
  Bytes bytes = encode(fragment);
  compact_partition(fragment, limits_);
  if (!fragment.is_empty()) {
    items_.push_back({&key, buffers_.emplace_back(clustering_key), buffers_.emplace_back(std::move(bytes)),
                      false, hash_fragment(fragment)});
  }
}

std::vector<HashBucket> HashedPage::create_buckets(ReadPosition end) {
  std::vector<HashBucket> buckets(1);
  std::size_t item_count = 0;
  std::size_t size_bytes = 0;
  for (std::size_t index = 0; index < items_.size(); ++index) {
    const Item& item = items_[index];
    if (item_count >= bucket_item_count || size_bytes >= bucket_bytes) {
      const Item& last = items_[index - 1];
      ReadPosition position = last.key->token != item.key->token
                                  ? ReadPosition{last.key->token}
                                  : get_position_after_row(*last.key, last.clustering_key, false);
      if (item.is_after(position)) {
        buckets.back().end = std::move(position);
        buckets.emplace_back();
        bucket_ends_.push_back(index);
        item_count = size_bytes = 0;
      }
    }
    buckets.back().hash += item.hash;
    ++item_count;
    size_bytes += item.bytes.size();
  }
  buckets.back().end = std::move(end);
  bucket_ends_.push_back(items_.size());
  return buckets;
}

Task<Result<FetchedItems>> HashedPage::encode_items(const FetchItemsRequest& request) const {
  boost::unordered_flat_set<std::uint64_t> known_hashes(request.known_hashes.size() / sizeof(std::uint64_t));
  for (ByteReader reader(request.known_hashes); reader.get_remaining().size() >= sizeof(std::uint64_t);) {
    known_hashes.insert(reader.read_little_endian<std::uint64_t>());
  }
  MutationBuilder builder;
  for (const std::size_t bucket : request.bucket_indexes) {
    if (bucket >= bucket_ends_.size()) {
      co_return make_error(ErrorCode::invalid_argument, "bucket {} was requested, but the page has {}",
                           bucket, bucket_ends_.size());
    }
    for (std::size_t index = bucket == 0 ? 0 : bucket_ends_[bucket - 1]; index < bucket_ends_[bucket];
         ++index) {
      if (!known_hashes.contains(items_[index].hash)) {
        builder.add_item(items_[index]);
      }
    }
    co_await maybe_yield();
  }
  co_return builder.finish();
}

}  // namespace tabletdb::replica
