// A sequence of byte strings, and its compression. The encoding is chosen from the bytes alone: short values
// of one size are coded as integers or decimal floats, and the rest are compressed if that pays. The count is
// not part of the encoding. A plain value.
#pragma once

#include <algorithm>
#include <optional>
#include <ranges>

#include "storage/table/integer_column.h"

namespace tabletdb::storage {

class BytesColumn {
 public:
  void append(BytesView value) {
    if (count_ == 0) {
      uniform_size_ = value.size();
    }
    if (value.size() != uniform_size_ || !ends_.empty()) {
      append_end(data_.size() + value.size());
    }
    data_.append(value);
    ++count_;
  }
  // Appends the values in [first, last) of `source`.
  void append_range(const BytesColumn& source, std::size_t first, std::size_t last);
  void clear();

  [[nodiscard]] std::size_t get_count() const { return count_; }
  [[nodiscard]] std::size_t get_data_bytes() const { return data_.size(); }
  // Returns nothing if the sizes of the values may differ.
  [[nodiscard]] std::optional<std::size_t> get_uniform_size() const {
    return ends_.empty() ? std::optional(uniform_size_) : std::nullopt;
  }
  [[nodiscard]] std::size_t get_memory_bytes() const {
    return data_.capacity() + (ends_.capacity() * sizeof(std::uint64_t));
  }
  [[nodiscard]] BytesView operator[](std::size_t index) const { return get_data(index, index + 1); }
  // The concatenation of the values in [first, last).
  [[nodiscard]] BytesView get_data(std::size_t first, std::size_t last) const {
    return {data_.data() + get_offset(first), data_.data() + get_offset(last)};
  }
  [[nodiscard]] std::size_t get_size(std::size_t first, std::size_t last) const {
    return get_offset(last) - get_offset(first);
  }
  // Compares the values in [first, last) with those of `other` from `other_first` on.
  [[nodiscard]] bool has_equal_values(std::size_t first, std::size_t last, const BytesColumn& other,
                                      std::size_t other_first) const;

  // The first index in [first, last) whose value is not less than `value`, or `last`.
  // REQUIRES: that part is sorted.
  [[nodiscard]] std::size_t find_lower_bound(BytesView value, std::size_t first, std::size_t last) const {
    return *std::ranges::partition_point(std::views::iota(first, last),
                                         [&](std::size_t index) { return (*this)[index] < value; });
  }

  void encode(Bytes& output) const;
  // The result must not be used if the reader has failed.
  [[nodiscard]] static BytesColumn decode(ByteReader& reader, std::size_t count);
  // The same without the data. The result has only get_count() and get_size().
  [[nodiscard]] static BytesColumn decode_sizes(ByteReader& reader, std::size_t count);

 private:
  [[nodiscard]] std::size_t get_offset(std::size_t index) const {
    return ends_.empty() || index == 0 ? index * uniform_size_ : ends_[index - 1];
  }
  void append_end(std::size_t end);
  void encode_sizes(Bytes& output) const;
  // Returns the total size.
  std::size_t read_sizes(ByteReader& reader);

  Bytes data_;
  std::size_t count_ = 0;
  std::size_t uniform_size_ = 0;  // The size of every value, if ends_ is empty.
  IntegerColumn ends_;
};

}  // namespace tabletdb::storage
