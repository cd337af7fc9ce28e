// Builds one page of a SELECT from a sequence of reads: filters, groups and limits the rows, and decides
// what to read next. Every page but the last has exactly the requested number of rows, because some calls of
// drivers take a shorter page for the whole result. A page holds only whole groups, so its paging state needs
// no partial aggregate. It does no I/O; the functions throw CqlException.
#pragma once

#include "cql/execution/paging_state.h"
#include "cql/execution/read_cursor.h"
#include "cql/execution/result_rows.h"
#include "cql/execution/row_group.h"
#include "model/packed_result.h"

namespace tabletdb::cql {

class PageBuilder {
 public:
  static constexpr std::size_t initial_min_read_bytes = 32 * kibibyte;

  // `plan` and the variables of `context` must outlive the builder.
  PageBuilder(const SelectPlan& plan, const EvaluationContext& context, const QueryOptions& options);

  [[nodiscard]] bool is_complete() const { return is_full() || cursor_.get_command_count() == 0; }
  // False if the whole result is one response.
  [[nodiscard]] bool is_paged() const { return page_size_.has_value(); }
  // What the builder holds between reads.
  [[nodiscard]] std::size_t get_memory_bytes() const;
  // The least `read_bytes` with which plan_reads() makes progress.
  [[nodiscard]] std::size_t get_min_read_bytes() const { return min_read_bytes_; }

  // The next reads, which can run concurrently. Their byte limits add up to `read_bytes`. Their results, and
  // the growth of the page, are each at most about twice that.
  // REQUIRES: !is_complete(), and read_bytes >= get_min_read_bytes().
  [[nodiscard]] KeyList<ReadCommand> plan_reads(std::size_t read_bytes);
  // Takes the results of plan_reads() in order, and skips their dead data. Returns false if the later ones
  // must be discarded.
  // Before a row for which `should_yield` returns true, the builder becomes suspended. The caller then
  // repeats the call with the same `result`, and only the last return value counts.
  bool add_result(const PackedResult& result, WallSeconds now, std::function<bool()> should_yield = {});
  [[nodiscard]] bool is_suspended() const { return suspended_reader_.has_value(); }
  // REQUIRES: is_complete().
  [[nodiscard]] Page finish_page();

  // True while the reads are for one partition that takes several. They must all see one state of it.
  [[nodiscard]] bool needs_snapshot() const { return snapshot_start_.has_value(); }
  // Discards what those reads have added. REQUIRES: needs_snapshot().
  void restart_snapshot();

  // A scan evaluates the rest of a token range on the replicas (parallel_scan.h). Returns its tokens, once,
  // if the reads so far have passed many rows for few result rows. The reads then end before those tokens.
  [[nodiscard]] std::optional<TokenRange> try_begin_scan();
  // True if the next data must come from the scan, and not from plan_reads().
  [[nodiscard]] bool awaits_scan() const { return awaits_scan_; }
  // These three take the pieces of the scan in order. REQUIRES: awaits_scan(), and !is_complete().
  // The tokens up to `last_token` come from plan_reads() again.
  void read_rows_until(Token last_token);
  // `next` is the following group of its piece, or null.
  void add_scanned_group(messages::ScanGroup group, const messages::ScanGroup* next, WallSeconds now);
  void finish_scanned_piece(Token last_token) { cursor_.advance_to(ReadPosition{last_token}); }

  // A lower bound on the rows that the current command must read.
  [[nodiscard]] std::uint64_t count_needed_rows() const;
  [[nodiscard]] std::uint64_t get_partition_row_limit() const { return partition_row_limit_; }

 private:
  struct ReadLimits {
    std::uint64_t row_count = 0;
    std::size_t byte_count = 0;

    friend bool operator==(const ReadLimits&, const ReadLimits&) = default;
  };

  // The state before a partition of the current result.
  struct PartitionStart {
    std::size_t index = 0;
    ResultRows::Checkpoint checkpoint;
    PartitionProgress progress;
    bool is_resumed = false;  // From an earlier result.
  };

  // The state before the first read of a snapshot.
  struct SnapshotStart {
    PartitionKey key;
    std::optional<ReadPosition> cursor_position;
    PartitionStart partition;
    std::optional<RowGroup> group;
  };

  [[nodiscard]] PartitionStart get_partition_start(std::size_t index) const;
  void restore_partition_start(const PartitionStart& start);
  void plan_reread(const PackedResult& result, PartitionKey key);
  // Raises the one of read_limits_ at which `result` stopped, unless it has its maximum.
  [[nodiscard]] ReadLimits grow_read_limits(const PackedResult& result) const;
  [[nodiscard]] bool has_reached_limit() const;
  [[nodiscard]] bool is_full() const;
  [[nodiscard]] bool must_pause() const { return is_full() || rows_.get_size_bytes() >= pause_bytes_; }
  void update_scan_start(const PackedResult& result);

  void restore_state(BytesView encoded_state);
  [[nodiscard]] std::optional<ReadPosition> add_partitions(const PackedResult& result);
  // Both return the position at which they stopped, unless they took all rows.
  [[nodiscard]] std::optional<ReadPosition> add_partition(const PackedPartition& partition,
                                                          bool is_continued);
  [[nodiscard]] std::optional<ReadPosition> add_rows(const PackedPartition& packed,
                                                     const RowView& static_row);
  void add_matching_row(const EvaluationContext& context);
  void add_result_row(const EvaluationContext& context);
  void finish_group();
  // Returns the position after the current partition.
  ReadPosition finish_partition();

  const SelectPlan& plan_;
  EvaluationContext context_;
  ReadCursor cursor_;
  RowFilter filter_;
  std::optional<std::uint32_t> page_size_;
  std::uint64_t row_limit_;
  std::uint64_t partition_row_limit_;
  std::uint64_t earlier_row_count_ = 0;

  ResultRows rows_;
  std::optional<PartitionKey> partition_key_;  // Of the partition that has been read in part.
  PartitionProgress partition_;
  std::optional<RowGroup> group_;
  std::optional<PartitionKey>
      reread_key_;  // Set if add_partitions() has taken nothing of the current result.
  std::optional<SnapshotStart> snapshot_start_;
  ReadLimits read_limits_;  // Of the current result.

  PartitionStart partition_start_;
  std::function<bool()> should_yield_;  // Of the running add_result().
  std::optional<PackedRowReader> suspended_reader_;
  std::optional<ReadPosition> suspended_previous_end_;

  // The size of the next reads.
  std::uint64_t min_read_row_count_ = 1;
  std::uint64_t max_read_row_count_;
  std::uint64_t skipped_row_count_ = 0;  // At the end of the last partition of the current result.
  std::size_t min_read_bytes_ = initial_min_read_bytes;
  std::size_t read_concurrency_ = 1;
  bool omits_unused_values_ = false;
  std::size_t pause_bytes_ = 0;

  std::uint64_t read_row_count_ = 0;            // Of all results, including dead and filtered rows.
  std::uint32_t planned_result_row_count_ = 0;  // Of rows_, at the last plan_reads().
  std::optional<Token> scan_start_token_;       // A scan should take the tokens after this one.
  std::optional<Token> last_read_token_;        // Set once a scan has begun.
  bool awaits_scan_ = false;
};

}  // namespace tabletdb::cql
