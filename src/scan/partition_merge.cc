#include "scan/partition_merge.h"

#include "model/range_tombstones.h"
#include "model/reconcile.h"
#include "storage/table/vector_clones.h"

namespace tabletdb::scan {

namespace {

// A comparison of hashes costs about a hundredth of a step of the ordered merge.
constexpr std::size_t max_hash_comparison_count = 65'536;

VECTOR_CLONES bool have_common_hash(std::span<const std::uint64_t> few, std::span<const std::uint64_t> many) {
  std::uint64_t match_count = 0;
  for (const std::uint64_t hash : few) {
    for (const std::uint64_t other : many) {
      match_count += hash == other ? 1 : 0;
    }
  }
  return match_count > 0;
}

}  // namespace

void PartitionMerge::begin_partition(std::span<ScanSource* const> sources) {
  const auto [token, key] = sources.front()->get_key();
  Partition header{{token, Bytes(key)}};
  for (const ScanSource* source : sources) {
    if (const Partition* piece = source->find_header()) {
      merge_partition(header, {header.key, piece->deletion, piece->static_cells});
    }
  }
  deletion_ = header.deletion;
  bound_.clear();
  needs_rows_ = builder_.begin_partition(std::move(header));
}

BytesView PartitionMerge::merge_step(std::span<ScanSource* const> sources) {
  BytesView end = partition_end_bound;
  for (const ScanSource* source : sources) {
    end = std::min(end, source->get_bound());
  }
  const std::vector<ClusteringRange>& ranges = plan_.clustering_ranges;
  for (auto range = std::ranges::upper_bound(ranges, bound_, {}, &ClusteringRange::end);
       needs_rows_ && range != ranges.end() && range->start < end; ++range) {
    merge_range(sources, std::max<BytesView>(range->start, bound_), std::min<BytesView>(range->end, end));
  }
  bound_ = end;
  return bound_;
}

void PartitionMerge::merge_range(std::span<ScanSource* const> sources, BytesView start, BytesView end) {
  std::vector<RangeTombstone> tombstones;
  for (const ScanSource* source : sources) {
    if (const Partition* piece = source->find_header();
        piece != nullptr && !piece->range_tombstones.empty()) {
      merge_range_tombstones(tombstones,
                             clip_range_tombstones(piece->range_tombstones, {Bytes(start), Bytes(end)}));
    }
  }
  for (const auto& [range, deletion] : tombstones) {
    if (deletion.timestamp > deletion_.timestamp) {
      merge_rows(sources, start, range.start, deletion_.timestamp);
      builder_.add_range_tombstone(range.start, range.end, deletion);
      merge_rows(sources, range.start, range.end, deletion.timestamp);
      start = range.end;
    }
  }
  merge_rows(sources, start, end, deletion_.timestamp);
}

void PartitionMerge::merge_rows(std::span<ScanSource* const> sources, BytesView start, BytesView end,
                                Timestamp deleted_through) {
  inputs_.clear();
  for (ScanSource* source : sources) {
    source->row = source->find_row(start, source->end_row);
    const Input input{source, source->find_row(end, source->end_row)};
    const RowBatch* batch = source->find_batch();
    if (input.get_row_count() == 0 ||
        (deleted_through != no_timestamp && batch != nullptr &&
         batch->compute_time_bounds(source->row, input.end).max_timestamp <= deleted_through)) {
      source->row = input.end;
    } else {
      inputs_.push_back(input);
    }
  }
  if (inputs_.size() > 1 && (plan_.depends_on_row_order || !are_inputs_disjoint())) {
    return merge_inputs_in_order(deleted_through);
  }
  for (const Input& input : inputs_) {
    add_slice(*input.source, input.end, deleted_through);
  }
}

bool PartitionMerge::are_inputs_disjoint() const {
  std::size_t comparison_count = 0;
  for (std::size_t row_count = 0; const Input& input : inputs_) {
    comparison_count += row_count * input.get_row_count();
    row_count += input.get_row_count();
    if (input.source->find_batch() == nullptr || comparison_count > max_hash_comparison_count) {
      return false;
    }
  }
  const auto get_hashes = [](const Input& input) {
    input.source->find_batch()->evaluate_rows();
    return input.source->find_batch()->get_key_hashes(input.source->row, input.end);
  };
  for (auto left = inputs_.begin(); left != inputs_.end(); ++left) {
    for (auto right = inputs_.begin(); right != left; ++right) {
      const auto [few, many] = std::ranges::minmax({*left, *right}, {}, &Input::get_row_count);
      if (have_common_hash(get_hashes(few), get_hashes(many))) {
        return false;
      }
    }
  }
  return true;
}

// `inputs` stays sorted by the next key of each.
void PartitionMerge::merge_inputs_in_order(Timestamp deleted_through) {
  std::ranges::sort(inputs_, {}, &Input::get_key);
  for (std::span inputs = inputs_; !inputs.empty();) {
    const BytesView key = inputs[0].get_key();
    std::size_t count = 1;
    while (count < inputs.size() && inputs[count].get_key() == key) {
      ++count;
    }
    if (count > 1) {
      add_versions(inputs.first(count), deleted_through);
    } else {
      ScanSource& source = *inputs[0].source;
      add_slice(source,
                inputs.size() == 1 ? inputs[0].end : source.find_row(inputs[1].get_key(), inputs[0].end),
                deleted_through);
    }
    while (count-- > 0) {
      auto input = inputs.begin() + static_cast<std::ptrdiff_t>(count);
      if (input->get_row_count() == 0) {
        std::shift_left(input, inputs.end(), 1);
        inputs = inputs.first(inputs.size() - 1);
        continue;
      }
      for (; input + 1 != inputs.end() && input[1].get_key() < input->get_key(); ++input) {
        std::swap(input[0], input[1]);
      }
    }
  }
}

void PartitionMerge::add_slice(ScanSource& source, std::size_t end, Timestamp deleted_through) {
  if (RowBatch* batch = source.find_batch()) {
    builder_.add_rows(*batch, std::exchange(source.row, end), end, deleted_through);
  }
  for (; source.row < end; ++source.row) {
    source.read_row(source.row, true, row_);
    builder_.add_row(row_, deleted_through);
  }
}

void PartitionMerge::add_versions(std::span<const Input> inputs, Timestamp deleted_through) {
  const auto merge_versions = [&](bool has_all_cells) {
    inputs[0].source->read_row(inputs[0].source->row, has_all_cells, row_);
    for (const Input& input : inputs.subspan(1)) {
      Row version;
      input.source->read_row(input.source->row, has_all_cells, version);
      merge_row(row_, std::move(version));
    }
  };
  merge_versions(false);
  // Without a live marker, any cell can keep the row alive.
  if (row_.marker.timestamp <= deleted_through || row_.marker.get_end_time() <= plan_.request.now) {
    merge_versions(true);
  }
  builder_.add_row(row_, deleted_through);
  for (const Input& input : inputs) {
    ++input.source->row;
  }
}

}  // namespace tabletdb::scan
