// Merges the pieces that the sources of a scan have of one partition. Rows that only one file has pass to the
// builder as slices of their block, and only those with several versions are built and reconciled. It does no
// I/O; the functions throw what SegmentBuilder throws. Single shard.
#pragma once

#include "scan/scan_source.h"
#include "scan/segment_builder.h"

namespace tabletdb::scan {

class PartitionMerge {
 public:
  // The arguments must outlive the merge.
  PartitionMerge(const ScanPlan& plan, SegmentBuilder& builder) : plan_(plan), builder_(builder) {}

  // REQUIRES: `sources` are all that have the partition, and each is at its first piece.
  void begin_partition(std::span<ScanSource* const> sources);
  // Merges the data up to the least bound of `sources`, and returns that bound. It is valid until the next
  // call, and the caller advances the sources that have it.
  BytesView merge_step(std::span<ScanSource* const> sources);

 private:
  // The rows [source->row, end) are to be merged.
  struct Input {
    ScanSource* source = nullptr;
    std::size_t end = 0;

    [[nodiscard]] BytesView get_key() const { return source->get_row_key(source->row); }
    [[nodiscard]] std::size_t get_row_count() const { return end - source->row; }
  };

  // Cuts [start, end) at the bounds of the range tombstones.
  void merge_range(std::span<ScanSource* const> sources, BytesView start, BytesView end);
  void merge_rows(std::span<ScanSource* const> sources, BytesView start, BytesView end,
                  Timestamp deleted_through);
  // False if it is not cheap to tell.
  [[nodiscard]] bool are_inputs_disjoint() const;
  void merge_inputs_in_order(Timestamp deleted_through);
  void add_slice(ScanSource& source, std::size_t end, Timestamp deleted_through);
  // Reconciles the next rows of `inputs`, which have one key.
  void add_versions(std::span<const Input> inputs, Timestamp deleted_through);

  const ScanPlan& plan_;
  SegmentBuilder& builder_;
  Tombstone deletion_;
  bool needs_rows_ = false;
  Bytes bound_;
  std::vector<Input> inputs_;  // These two are members only to reuse their capacity.
  Row row_;
};

}  // namespace tabletdb::scan
