#include "scan/partition_merge.h"

#include <boost/container/static_vector.hpp>

#include "cql/values/number_order.h"
#include "model/range_tombstones.h"
#include "model/reconcile.h"

namespace tabletdb::scan {

namespace {

// Some ascending keys of one size, concatenated.
struct KeySpan {
  BytesView data;
  std::size_t key_size = 0;

  [[nodiscard]] std::size_t get_count() const { return data.size() / key_size; }
  template <typename Word>
  [[nodiscard]] Word read_suffix(std::size_t index) const {
    return cql::read_number<Word>({data.data() + (((index + 1) * key_size) - sizeof(Word)), sizeof(Word)}, 0);
  }
  // True if all keys have the same bytes as the first of `other`, except for their last `suffix_size`.
  [[nodiscard]] bool has_prefix_of(const KeySpan& other, std::size_t suffix_size) const {
    const BytesView prefix = other.data.substr(0, key_size - suffix_size);
    return data.starts_with(prefix) && data.substr(data.size() - key_size).starts_with(prefix);
  }
};

// The searches have no branches that depend on the keys, and several advance together, so they overlap.
template <typename Word>
bool have_disjoint_suffixes(const KeySpan& few, const KeySpan& many) {
  constexpr std::size_t search_count = 4;
  if (!few.has_prefix_of(few, sizeof(Word)) || !many.has_prefix_of(few, sizeof(Word))) {
    return false;
  }
  const std::size_t few_count = few.get_count();
  const std::size_t many_count = many.get_count();
  bool has_match = false;
  for (std::size_t first = 0; first < few_count && !has_match; first += search_count) {
    std::array<Word, search_count> keys{};
    std::array<std::size_t, search_count> indexes{};
    for (std::size_t search = 0; search < search_count; ++search) {
      keys[search] = few.read_suffix<Word>(std::min(first + search, few_count - 1));
    }
    for (std::size_t count = many_count; count > 1; count -= count / 2) {
      for (std::size_t search = 0; search < search_count; ++search) {
        const bool is_later = many.read_suffix<Word>(indexes[search] + (count / 2)) <= keys[search];
        indexes[search] += (count / 2) & (0 - static_cast<std::size_t>(is_later));
      }
    }
    for (std::size_t search = 0; search < search_count; ++search) {
      has_match |= many.read_suffix<Word>(indexes[search]) == keys[search];
    }
  }
  return !has_match;
}

// False also if the keys differ in more than their last word.
bool are_keys_disjoint(const KeySpan& left, const KeySpan& right) {
  if (left.key_size != right.key_size || left.key_size < sizeof(std::uint32_t)) {
    return false;
  }
  const auto [few, many] =
      std::ranges::minmax({left, right}, {}, [](const KeySpan& keys) { return keys.data.size(); });
  return left.key_size < sizeof(std::uint64_t) ? have_disjoint_suffixes<std::uint32_t>(few, many)
                                               : have_disjoint_suffixes<std::uint64_t>(few, many);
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
    RowBatch* batch = source->find_batch();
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
  constexpr std::size_t max_input_count = 4;  // Each pair is compared.
  boost::container::static_vector<KeySpan, max_input_count> spans;
  for (const Input& input : inputs_) {
    RowBatch* batch = input.source->find_batch();
    if (inputs_.size() > max_input_count || batch == nullptr || !batch->get_keys().get_uniform_size()) {
      return false;
    }
    const KeySpan keys{batch->get_keys().get_data(input.source->row, input.end),
                       *batch->get_keys().get_uniform_size()};
    if (!std::ranges::all_of(spans, [&](const KeySpan& other) { return are_keys_disjoint(keys, other); })) {
      return false;
    }
    spans.push_back(keys);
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
