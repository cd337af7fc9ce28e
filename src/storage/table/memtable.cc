#include "storage/table/memtable.h"

#include <array>
#include <map>
#include <ranges>

#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/codec.h"
#include "base/prefetch.h"
#include "model/overwrites.h"
#include "model/range_tombstones.h"
#include "model/reconcile.h"
#include "model/time_bounds.h"
#include "model/timestamp_range.h"
#include "storage/table/row_arena.h"
#include "storage/table/scan_cursor.h"
#include "storage/table/sorted_sequence.h"

namespace tabletdb::storage {
namespace {

constexpr std::size_t max_chunk_bytes = 64 * kibibyte;
// Further updates of existing rows count as overwrites, because a comparison decodes the whole row.
constexpr std::size_t max_row_comparison_count = 64;

using RangeTombstoneMap = std::map<Bytes, RangeTombstone>;  // Disjoint, by the end of the range.

// What few partitions have.
struct PartitionHeader {
  Tombstone deletion;
  StoredRow static_row;
  std::shared_ptr<RangeTombstoneMap> range_tombstones;  // Can be null. A write copies it if it is shared.
};

// What a stream needs to yield a partition as it was at the stream's first chunk of it.
struct PartitionSnapshot {
  std::optional<PartitionHeader> header;
  // The version, present or not, that each row written since then had. The arena holds the keys and versions.
  std::map<BytesView, StoredRow> replaced_rows;

  [[nodiscard]] StoredRow find_version(StoredRow current) const {
    const auto replaced = replaced_rows.find(current.get_key());
    return replaced == replaced_rows.end() ? current : replaced->second;
  }
};

// The first 16 bytes of a key, padded with zeros. A lesser prefix implies a lesser key.
using KeyPrefix = std::pair<std::uint64_t, std::uint64_t>;

KeyPrefix get_key_prefix(BytesView key) {
  std::array<std::uint64_t, 2> words{};
  std::copy_n(key.begin(), std::min(key.size(), sizeof words), reinterpret_cast<char*>(words.data()));
  return {std::byteswap(words[0]), std::byteswap(words[1])};
}

struct StoredPartition {
  explicit StoredPartition(BytesView key_bytes) : key(key_bytes.begin(), key_bytes.end()) {}

  boost::container::small_vector<char, 24> key;
  // Of the rows. They let an append in either direction skip the cache misses of reading its neighbor.
  KeyPrefix min_prefix{UINT64_MAX, UINT64_MAX};
  KeyPrefix max_prefix;
  SortedSequence<StoredRow> rows;
  std::unique_ptr<PartitionHeader> header;

  [[nodiscard]] BytesView get_key() const { return {key.data(), key.size()}; }
  [[nodiscard]] auto find_row(BytesView clustering_key) const {
    return rows.find_partition_point([&](StoredRow row) { return row.get_key() < clustering_key; });
  }
};

struct PartitionEntry {
  Token token = 0;
  std::unique_ptr<StoredPartition> partition;
};

// An insertion waits for a chain of cache misses: the hash table, the partition and its last leaf. Small
// single-row writes are queued, so that the misses of several overlap.
class WriteQueue {
 public:
  struct Write {
    Token token = 0;
    std::uint16_t key_size = 0;
    std::uint16_t clustering_key_size = 0;
    std::uint16_t body_size = 0;
  };
  static constexpr std::size_t max_write_count = 16;

  [[nodiscard]] static bool can_hold(const EncodedPartition& partition) {
    return partition.header.empty() && partition.rows.size() == 1 &&
           get_size_bytes(partition) <= capacity_bytes / 4;
  }
  [[nodiscard]] bool has_capacity(const EncodedPartition& partition) const {
    return writes_.size() < max_write_count && used_bytes_ + get_size_bytes(partition) <= capacity_bytes;
  }
  [[nodiscard]] std::span<const Write> get_writes() const { return {writes_.data(), writes_.size()}; }
  [[nodiscard]] std::size_t get_used_bytes() const { return used_bytes_; }

  [[gnu::always_inline]] void prefetch_end() const {
    constexpr std::size_t typical_write_bytes = capacity_bytes / max_write_count;
    __builtin_prefetch(writes_.data() + writes_.size());
    prefetch_bytes(&bytes_[std::min(used_bytes_, capacity_bytes - typical_write_bytes)], typical_write_bytes);
  }

  // REQUIRES: can_hold(partition) and has_capacity(partition).
  void push_write(const EncodedPartition& partition) {
    const auto [clustering_key, body] = partition.rows.front();
    writes_.push_back(
        {partition.token, append_bytes(partition.key), append_bytes(clustering_key), append_bytes(body)});
  }

  // Calls `apply(token, key, row)` for each write, and removes them.
  template <typename Function>
  void consume_writes(Function apply) {
    ByteReader reader({bytes_.data(), std::exchange(used_bytes_, 0)});
    for (const Write& write : writes_) {
      const BytesView key = reader.read_raw(write.key_size);
      apply(write.token, key,
            EncodedRow{reader.read_raw(write.clustering_key_size), reader.read_raw(write.body_size)});
    }
    writes_.clear();
  }

 private:
  static constexpr std::size_t capacity_bytes = 2 * kibibyte;

  static std::size_t get_size_bytes(const EncodedPartition& partition) {
    return partition.key.size() + partition.rows.front().clustering_key.size() +
           partition.rows.front().body.size();
  }
  std::uint16_t append_bytes(BytesView bytes) {
    std::ranges::copy(bytes, bytes_.data() + used_bytes_);
    used_bytes_ += bytes.size();
    return bytes.size();
  }

  std::size_t used_bytes_ = 0;
  boost::container::static_vector<Write, max_write_count> writes_;
  std::array<char, capacity_bytes> bytes_{};
};

// A smaller memtable has no queue, which would be much of its memory.
constexpr std::size_t min_queueing_bytes = 4 * sizeof(WriteQueue);

// Memory outside the arena. A leaf of a SortedSequence and a hash table are two thirds full on average.
constexpr std::size_t row_overhead_bytes = sizeof(StoredRow) * 3 / 2;
constexpr std::size_t partition_overhead_bytes = sizeof(StoredPartition) + (sizeof(PartitionEntry) * 3);
constexpr std::size_t range_overhead_bytes = sizeof(RangeTombstone) + sizeof(Bytes) + (4 * sizeof(void*));

void add_range_tombstone(std::shared_ptr<RangeTombstoneMap>& shared, const RangeTombstone& added) {
  if (shared.use_count() != 1) {
    shared = shared ? std::make_shared<RangeTombstoneMap>(*shared) : std::make_shared<RangeTombstoneMap>();
  }
  RangeTombstoneMap& tombstones = *shared;
  std::vector<RangeTombstone> merged;
  auto next = tombstones.upper_bound(added.range.start);
  for (; next != tombstones.end() && next->second.range.start < added.range.end;
       next = tombstones.erase(next)) {
    merged.push_back(std::move(next->second));
  }
  merge_range_tombstones(merged, {&added, 1});
  for (const RangeTombstone& tombstone : merged) {
    tombstones.emplace_hint(next, tombstone.range.end, tombstone);
  }
}

// Admits elements to a chunk until it is full; always the first.
class ChunkBudget {
 public:
  explicit ChunkBudget(const ScanCursor& cursor)
      : row_limit_(cursor.get_chunk_row_limit()),
        byte_limit_(std::clamp<std::size_t>(cursor.get_command().byte_limit, 1, max_chunk_bytes)) {}

  [[nodiscard]] bool is_exhausted() const { return row_count_ >= row_limit_ || byte_count_ >= byte_limit_; }
  void consume(std::size_t size) {
    ++row_count_;
    byte_count_ += size;
  }

 private:
  std::size_t row_limit_;
  std::size_t byte_limit_;
  std::size_t row_count_ = 0;
  std::size_t byte_count_ = 0;
};

// The next two return what fits in one chunk, and shrink `covered` to exclude the rest.

std::vector<RangeTombstone> read_range_tombstones(const RangeTombstoneMap& tombstones,
                                                  const ScanCursor& cursor, ClusteringRange& covered) {
  const bool is_reversed = cursor.get_command().is_reversed;
  auto first = tombstones.upper_bound(covered.start);
  auto last = tombstones.upper_bound(covered.end);
  if (last != tombstones.end() && last->second.range.start < covered.end) {
    ++last;
  }
  std::vector<RangeTombstone> parts;
  for (ChunkBudget budget(cursor); first != last; budget.consume(estimate_size(parts.back()))) {
    const RangeTombstone& next = (is_reversed ? --last : first++)->second;
    if (budget.is_exhausted()) {
      (is_reversed ? covered.start : covered.end) = is_reversed ? next.range.end : next.range.start;
      break;
    }
    parts.push_back(next);
  }
  if (is_reversed) {
    std::ranges::reverse(parts);
  }
  return parts;
}

std::vector<Row> read_rows(const StoredPartition& stored, const PartitionSnapshot& snapshot,
                           const ScanCursor& cursor, ClusteringRange& covered) {
  const bool is_reversed = cursor.get_command().is_reversed;
  auto first = stored.find_row(covered.start);
  auto last = stored.find_row(covered.end);
  std::vector<Row> rows;
  for (ChunkBudget budget(cursor); first < last; budget.consume(estimate_size(rows.back()))) {
    if (budget.is_exhausted()) {
      (is_reversed ? covered.start : covered.end) =
          is_reversed ? BytesView(rows.back().clustering_key) : stored.rows[first].get_key();
      break;
    }
    if (is_reversed) {
      last = stored.rows.get_previous(last);
    }
    const StoredRow current =
        stored.rows[is_reversed ? last : std::exchange(first, stored.rows.get_next(first))];
    const StoredRow version = snapshot.find_version(current);
    // normalize_partition() removes an empty row.
    rows.push_back(version.is_present() ? version.decode() : Row{Bytes(current.get_key())});
  }
  if (is_reversed) {
    std::ranges::reverse(rows);
  }
  return rows;
}

}  // namespace

struct Memtable::Contents {
  RowArena arena;
  std::unique_ptr<WriteQueue> queue;
  SortedSequence<PartitionEntry> partitions;
  // One partition of each token. A binary search takes several times the cache misses. Never iterated.
  boost::unordered_flat_map<Token, StoredPartition*> partitions_by_token;
  // Of the streams that are between two chunks of a partition. The order of the entries has no effect.
  using Snapshots = std::multimap<const StoredPartition*, PartitionSnapshot*>;
  Snapshots snapshots;
  std::size_t partition_count = 0;
  Token first_token = max_token;
  Token last_token = min_token;
  TimeBounds time_bounds;
  MinTimestamps min_timestamps;
  std::size_t overhead_bytes = 0;     // In memory, outside the arena.
  std::size_t header_disk_bytes = 0;  // Partition keys and range tombstones.
  bool has_overwrites = false;        // Some write may hide a value of another.
  std::size_t row_comparison_count = 0;

  [[nodiscard]] auto find_partition(Token token, BytesView key) const {
    return partitions.find_partition_point([&](const PartitionEntry& entry) {
      return entry.token != token ? entry.token < token : entry.partition->get_key() < key;
    });
  }

  StoredPartition& find_or_add_partition(Token token, BytesView key) {
    StoredPartition*& indexed = partitions_by_token[token];
    if (indexed != nullptr && indexed->get_key() == key) {
      return *indexed;
    }
    const auto position = find_partition(token, key);
    if (position != partitions.get_end() && partitions[position].token == token &&
        partitions[position].partition->get_key() == key) {
      return *partitions[position].partition;
    }
    ++partition_count;
    overhead_bytes += partition_overhead_bytes + key.size();
    header_disk_bytes += sizeof(Token) + key.size();
    indexed = partitions.insert(position, {token, std::make_unique<StoredPartition>(key)}).partition.get();
    return *indexed;
  }

  void apply_header(Token token, StoredPartition& stored, BytesView encoded_header) {
    Partition partition;
    ByteReader reader(encoded_header);
    decode_partition_header(reader, partition);
    if (!stored.header) {
      stored.header = std::make_unique<PartitionHeader>();
      overhead_bytes += sizeof(PartitionHeader);
    }
    PartitionHeader& header = *stored.header;
    has_overwrites |= partition.deletion.is_present() || !partition.range_tombstones.empty() ||
                      header.static_row.is_present();
    time_bounds.add(compute_time_bounds(partition.deletion, partition.static_cells));
    min_timestamps.add_write(token, get_timestamp_range(partition).min);
    header.deletion = std::max(header.deletion, partition.deletion);
    if (!partition.static_cells.empty()) {
      header.static_row = arena.add_version(header.static_row, Row{.cells = partition.static_cells});
    }
    for (const RangeTombstone& tombstone : partition.range_tombstones) {
      time_bounds.add(compute_time_bounds(tombstone.deletion));
      add_range_tombstone(header.range_tombstones, tombstone);
      overhead_bytes += range_overhead_bytes + estimate_size(tombstone);
      header_disk_bytes += estimate_size(tombstone);
    }
  }

  bool may_overwrite(StoredRow existing, EncodedRow row) {
    if (existing.has_newest_body(row.body)) {
      return false;
    }
    if (++row_comparison_count > max_row_comparison_count) {
      return true;
    }
    std::array versions{Partition{.rows = {existing.decode()}},
                        Partition{.rows = {{Bytes(row.clustering_key)}}}};
    ByteReader reader(row.body);
    decode_row_body(reader, versions[1].rows[0]);
    return has_overwritten_values(versions);
  }

  StoredRow add_row_version(const StoredPartition& stored, StoredRow existing, EncodedRow row) {
    const StoredRow added = arena.add_version(existing, row);
    for (auto [entry, end] = snapshots.equal_range(&stored); entry != end; ++entry) {
      entry->second->replaced_rows.try_emplace(added.get_key(), existing);
    }
    return added;
  }

  void apply_row(StoredPartition& stored, EncodedRow row) {
    const KeyPrefix prefix = get_key_prefix(row.clustering_key);
    const bool is_first = prefix < stored.min_prefix;
    const bool is_last = prefix > stored.max_prefix;
    stored.min_prefix = std::min(stored.min_prefix, prefix);
    stored.max_prefix = std::max(stored.max_prefix, prefix);
    SortedSequence<StoredRow>::Position position;
    if (!is_first) {
      position = is_last ? stored.rows.get_end() : stored.find_row(row.clustering_key);
    }
    if (!is_first && position != stored.rows.get_end() &&
        stored.rows[position].get_key() == row.clustering_key) {
      has_overwrites = has_overwrites || may_overwrite(stored.rows[position], row);
      stored.rows[position] = add_row_version(stored, stored.rows[position], row);
    } else {
      stored.rows.insert(position, add_row_version(stored, {}, row));
      overhead_bytes += row_overhead_bytes;
    }
  }

  bool try_queue_write(const EncodedPartition& partition) {
    if (!WriteQueue::can_hold(partition) || arena.get_allocated_bytes() < min_queueing_bytes) {
      return false;
    }
    if (!queue) {
      queue = std::make_unique<WriteQueue>();
      overhead_bytes += sizeof(WriteQueue);
    }
    if (!queue->has_capacity(partition)) {
      apply_queued_writes();
    }
    queue->push_write(partition);
    return true;
  }

  void apply_queued_writes() {
    if (!queue) {
      return;
    }
    boost::container::static_vector<const StoredPartition*, WriteQueue::max_write_count> existing;
    for (const WriteQueue::Write& write : queue->get_writes()) {
      if (const auto found = partitions_by_token.find(write.token); found != partitions_by_token.end()) {
        __builtin_prefetch(&found->second->key);
        __builtin_prefetch(&found->second->max_prefix);
        __builtin_prefetch(&found->second->header);
        existing.push_back(found->second);
      }
    }
    for (const StoredPartition* stored : existing) {
      stored->rows.prefetch_end();
    }
    queue->consume_writes([this](Token token, BytesView key, EncodedRow row) {
      apply_row(find_or_add_partition(token, key), row);
    });
  }
};

class Memtable::Snapshot {
 public:
  Snapshot(std::shared_ptr<const Memtable> memtable, const StoredPartition& stored)
      : memtable_(std::move(memtable)),
        entry_(memtable_->contents_->snapshots.emplace(&stored, &partition_)) {
    if (stored.header) {
      partition_.header = *stored.header;
    }
  }
  Snapshot(const Snapshot&) = delete;
  Snapshot& operator=(const Snapshot&) = delete;
  ~Snapshot() { memtable_->contents_->snapshots.erase(entry_); }

  [[nodiscard]] const PartitionSnapshot& get_partition() const { return partition_; }

 private:
  std::shared_ptr<const Memtable> memtable_;
  PartitionSnapshot partition_;
  Contents::Snapshots::iterator entry_;
};

// Keeps only keys and a snapshot between chunks, so writes cannot invalidate it.
class Memtable::Stream final : public PartitionStream {
 public:
  Stream(std::shared_ptr<const Memtable> memtable, ReadCommand command,
         std::shared_ptr<const Snapshot> shared_snapshot)
      : memtable_(std::move(memtable)),
        shared_snapshot_(std::move(shared_snapshot)),
        cursor_(std::move(command)) {}
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  ~Stream() override { release_snapshot(); }

  Task<Result<std::optional<PartitionChunk>>> read_chunk() override {
    co_await maybe_yield();
    if (!cursor_.is_in_partition() && !cursor_.is_finished()) {
      begin_next_partition();
    }
    if (cursor_.is_finished()) {
      co_return std::nullopt;
    }
    std::optional<PartitionChunk> chunk =
        get_chunk_format() != ChunkFormat::rows && !get_snapshot().header ? try_read_slice() : std::nullopt;
    if (!chunk) {
      chunk = read_next_chunk();
    }
    if (!cursor_.is_in_partition()) {
      release_snapshot();
    } else if (!snapshot_entry_ && !shared_snapshot_) {
      snapshot_entry_ = memtable_->contents_->snapshots.emplace(stored_, &snapshot_);
    }
    co_return chunk;
  }

  [[nodiscard]] bool has_overwrites() const override { return memtable_->contents_->has_overwrites; }

 private:
  [[nodiscard]] const PartitionSnapshot& get_snapshot() const {
    return shared_snapshot_ ? shared_snapshot_->get_partition() : snapshot_;
  }

  void release_snapshot() {
    if (const auto entry = std::exchange(snapshot_entry_, std::nullopt)) {
      memtable_->contents_->snapshots.erase(*entry);
    }
    snapshot_ = {};
  }

  void begin_next_partition() {
    Contents& contents = *memtable_->contents_;
    contents.apply_queued_writes();  // Later writes can have bypassed the queue.
    if (std::exchange(partition_count_, contents.partition_count) == contents.partition_count &&
        stored_ != nullptr) {
      position_ = contents.partitions.get_next(position_);
      prefetch_partitions(contents.partitions.get_rest_of_leaf(position_));
    } else {
      position_ = contents.find_partition(cursor_.get_key().token, cursor_.get_key().bytes);
    }
    if (position_ == contents.partitions.get_end()) {
      return cursor_.finish();
    }
    stored_ = contents.partitions[position_].partition.get();
    if (stored_->header) {
      snapshot_.header = *stored_->header;
    }
    cursor_.begin_partition(contents.partitions[position_].token, stored_->get_key());
  }

  // A partition, its array of rows and each row are three dependent cache misses. Each call advances three of
  // the `next` partitions by one of them.
  [[gnu::always_inline]] static void prefetch_partitions(std::span<const PartitionEntry> next) {
    constexpr std::size_t max_prefetched_row_count = 8;
    if (next.size() > 3) {
      prefetch_object(*next[3].partition);
      __builtin_prefetch(next[2].partition->rows.get_rest_of_leaf({}).data());
      for (const StoredRow row :
           std::views::take(next[1].partition->rows.get_rest_of_leaf({}), max_prefetched_row_count)) {
        row.prefetch();
      }
    }
  }

  // Returns nothing unless all rows of the next chunk fit one RowColumns.
  std::optional<PartitionChunk> try_read_slice() {
    if (!row_columns_ || row_column_bytes_ >= max_chunk_bytes) {
      row_columns_ = std::make_shared<RowColumns>();
      row_column_bytes_ = 0;
    }
    const SortedSequence<StoredRow>& rows = stored_->rows;
    ClusteringRange covered = cursor_.get_range();
    auto next = stored_->find_row(covered.start);
    const auto end = stored_->find_row(covered.end);
    auto prefetched = next;
    for (std::size_t count = cursor_.get_chunk_row_limit(); count > 0 && prefetched < end; --count) {
      rows[std::exchange(prefetched, rows.get_next(prefetched))].prefetch();
    }
    const std::size_t first_index = row_columns_->get_row_count();
    for (ChunkBudget budget(cursor_); next < end; next = rows.get_next(next)) {
      if (budget.is_exhausted()) {
        covered.end = rows[next].get_key();
        break;
      }
      const StoredRow row = get_snapshot().find_version(rows[next]);
      if (!row.is_present() || !row.parse_inserted(inserted_row_) ||
          !row_columns_->try_add_row(row.get_key(), inserted_row_)) {
        row_columns_.reset();
        return std::nullopt;
      }
      budget.consume(row.get_size_bytes());
      row_column_bytes_ += row.get_size_bytes();
    }
    return cursor_.finish_chunk(RowSlice{row_columns_, first_index, row_columns_->get_row_count()}, covered);
  }

  PartitionChunk read_next_chunk() {
    Partition partition{cursor_.get_key()};
    ClusteringRange covered = cursor_.get_range();
    if (const std::optional<PartitionHeader>& header = get_snapshot().header) {
      partition.deletion = header->deletion;
      if (header->static_row.is_present()) {
        partition.static_cells = header->static_row.decode().cells;
      }
      if (header->range_tombstones) {
        partition.range_tombstones = read_range_tombstones(*header->range_tombstones, cursor_, covered);
      }
    }
    partition.rows = read_rows(*stored_, get_snapshot(), cursor_, covered);
    partition.range_tombstones = clip_range_tombstones(partition.range_tombstones, covered);
    const std::size_t stored_bytes = estimate_row_bytes(partition);
    normalize_partition(partition);
    PartitionChunk chunk = cursor_.finish_chunk(std::move(partition), covered);
    chunk.hidden_bytes = stored_bytes - estimate_row_bytes(chunk.partition);
    return chunk;
  }

  std::shared_ptr<const Memtable> memtable_;
  std::shared_ptr<const Snapshot> shared_snapshot_;  // If not null, it replaces snapshot_.
  ScanCursor cursor_;
  const StoredPartition* stored_ = nullptr;  // The cursor's partition; its address is stable.
  SortedSequence<PartitionEntry>::Position
      position_;  // Of stored_, while there are partition_count_ partitions.
  std::size_t partition_count_ = 0;
  PartitionSnapshot snapshot_;  // Of stored_.
  std::optional<Contents::Snapshots::iterator> snapshot_entry_;
  std::shared_ptr<RowColumns> row_columns_;  // Shared by consecutive slices, and only appended to.
  std::size_t row_column_bytes_ = 0;
  InsertedRow inserted_row_;  // A member only to reuse its capacity.
};

Memtable::Memtable() : contents_(std::make_unique<Contents>()) {}
Memtable::~Memtable() = default;

void Memtable::apply(const EncodedPartition& partition) {
  if (partition.header.empty() && partition.rows.empty()) {
    return;
  }
  contents_->first_token = std::min(contents_->first_token, partition.token);
  contents_->last_token = std::max(contents_->last_token, partition.token);
  contents_->time_bounds.add(partition.row_time_bounds);
  contents_->min_timestamps.add_write(partition.token, partition.row_time_bounds.min_timestamp);
  if (contents_->try_queue_write(partition)) {
    return;
  }
  StoredPartition& stored = contents_->find_or_add_partition(partition.token, partition.key);
  if (!partition.header.empty()) {
    contents_->apply_header(partition.token, stored, partition.header);
  }
  for (const EncodedRow row : partition.rows) {
    contents_->apply_row(stored, row);
  }
}

void Memtable::apply(const Partition& partition) { apply(*parse_partition(encode(partition))); }

void Memtable::prefetch_write_state() const {
  prefetch_object(*contents_);
  if (contents_->queue) {
    contents_->queue->prefetch_end();
  }
}

bool Memtable::is_empty() const { return contents_->first_token > contents_->last_token; }

std::size_t Memtable::get_memory_bytes() const {
  return contents_->arena.get_allocated_bytes() + contents_->overhead_bytes;
}

std::uint64_t Memtable::estimate_disk_bytes() const {
  return contents_->arena.get_live_bytes() + contents_->header_disk_bytes +
         (contents_->queue ? contents_->queue->get_used_bytes() : 0);
}

Token Memtable::get_first_token() const { return contents_->first_token; }
Token Memtable::get_last_token() const { return contents_->last_token; }
WallSeconds Memtable::get_min_expiry_time() const { return contents_->time_bounds.min_end_time; }
Timestamp Memtable::get_min_timestamp() const { return contents_->time_bounds.min_timestamp; }
const MinTimestamps& Memtable::get_min_timestamps() const { return contents_->min_timestamps; }
Timestamp Memtable::get_max_timestamp() const { return contents_->time_bounds.max_timestamp; }

std::unique_ptr<PartitionStream> Memtable::create_stream(ReadCommand command,
                                                         std::shared_ptr<const Snapshot> snapshot) const {
  contents_->apply_queued_writes();
  return std::make_unique<Stream>(shared_from_this(), std::move(command), std::move(snapshot));
}

std::shared_ptr<const Memtable::Snapshot> Memtable::take_snapshot(const PartitionKey& key) const {
  contents_->apply_queued_writes();
  const auto position = contents_->find_partition(key.token, key.bytes);
  if (position == contents_->partitions.get_end()) {
    return nullptr;
  }
  const PartitionEntry& entry = contents_->partitions[position];
  if (entry.token != key.token || entry.partition->get_key() != key.bytes) {
    return nullptr;
  }
  return std::make_shared<Snapshot>(shared_from_this(), *entry.partition);
}

std::size_t Memtable::get_snapshot_bytes(const Snapshot& snapshot) {
  constexpr std::size_t replaced_row_bytes = 64;
  const auto& [header, replaced_rows] = snapshot.get_partition();
  const bool owns_ranges = header && header->range_tombstones.use_count() == 1;
  return (replaced_rows.size() * replaced_row_bytes) +
         (owns_ranges ? header->range_tombstones->size() * range_overhead_bytes : 0);
}

}  // namespace tabletdb::storage
