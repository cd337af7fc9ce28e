#include "storage/table/bytes_column.h"

#include <memory>
#include <numeric>

#include <zstd.h>

#include "storage/table/decimal_floats.h"
#include "storage/table/vector_clones.h"

namespace tabletdb::storage {
namespace {

enum class Encoding : std::uint8_t { raw, zstd, lanes, decimals };

// A lane is the same up to 8 bytes of every value, read as a signed big-endian integer.
constexpr std::size_t lane_bytes = 8;
constexpr std::size_t max_lane_value_bytes = 40;
constexpr std::size_t min_compressed_input_bytes = 64;
constexpr std::uint64_t max_column_bytes = 64 * gibibyte;
constexpr int zstd_level = 1;

// Lanes are aligned to the end of the value, where a key has its number and not its marker byte.
std::size_t get_lane_size(std::size_t value_size, std::size_t lane_offset) {
  return ((value_size - lane_offset - 1) % lane_bytes) + 1;
}

// Calls visit(Integer()) and returns true if values of `value_size` bytes are one Integer, which vectorizes.
template <typename Visitor>
bool visit_integer_type(std::size_t value_size, Visitor visit) {
  const auto try_visit = [&](auto integer) { return sizeof integer == value_size && (visit(integer), true); };
  return try_visit(std::int64_t()) || try_visit(std::int32_t()) || try_visit(std::int16_t());
}

VECTOR_CLONES IntegerColumn read_lane(BytesView data, std::size_t value_size, std::size_t offset) {
  IntegerColumn lane(data.size() / value_size);
  const auto read_integers = [&](auto integer) {
    for (const char* next = data.data(); std::uint64_t& value : lane) {
      std::memcpy(&integer, std::exchange(next, next + sizeof integer), sizeof integer);
      value = static_cast<std::int64_t>(std::byteswap(integer));
    }
  };
  if (visit_integer_type(value_size, read_integers)) {
    return lane;
  }
  const std::size_t lane_size = get_lane_size(value_size, offset);
  for (std::uint64_t& integer : lane) {
    std::int64_t word = 0;
    if (offset + lane_bytes <= data.size()) [[likely]] {
      std::memcpy(&word, &data[offset], lane_bytes);
    } else {
      std::memcpy(&word, &data[offset], lane_size);
    }
    integer = std::byteswap(word) >> (8 * (lane_bytes - lane_size));
    offset += value_size;
  }
  return lane;
}

// Stores whole words, and so overwrites what follows a short lane.
// REQUIRES: `data` has lane_bytes of padding; the lanes are written from the first to the last.
VECTOR_CLONES void write_lane(Bytes& data, std::size_t value_size, std::size_t offset,
                              const IntegerColumn& lane) {
  const auto write_integers = [&]<typename Integer>(Integer /*type*/) {
    for (char* next = data.data(); const std::uint64_t value : lane) {
      const Integer integer = std::byteswap(static_cast<Integer>(value));
      std::memcpy(std::exchange(next, next + sizeof integer), &integer, sizeof integer);
    }
  };
  if (visit_integer_type(value_size, write_integers)) {
    return;
  }
  const std::size_t shift = 8 * (lane_bytes - get_lane_size(value_size, offset));
  char* next = data.data() + offset;
  for (const std::uint64_t integer : lane) {
    const std::uint64_t word = std::byteswap(integer << shift);
    std::memcpy(next, &word, lane_bytes);
    next += value_size;
  }
}

void write_encoding(Bytes& output, Encoding encoding) { output.push_back(static_cast<char>(encoding)); }

void encode_lanes(Bytes& output, BytesView data, std::size_t value_size) {
  const IntegerColumn first_lane = read_lane(data, value_size, 0);
  if (const std::optional<DecimalColumn> decimals = split_decimals(first_lane, value_size)) {
    write_encoding(output, Encoding::decimals);
    ByteWriter(output).write_varint(decimals->exponent);
    encode_integers(output, decimals->digits);
    return encode_integers(output, decimals->corrections);
  }
  write_encoding(output, Encoding::lanes);
  encode_integers(output, first_lane);
  for (std::size_t offset = get_lane_size(value_size, 0); offset < value_size; offset += lane_bytes) {
    encode_integers(output, read_lane(data, value_size, offset));
  }
}

IntegerColumn decode_decimals(ByteReader& reader, std::size_t count, std::size_t value_size) {
  DecimalColumn column{reader.read_varint(), decode_integers(reader, count), decode_integers(reader, count)};
  if (column.exponent > max_decimal_exponent) {
    reader.set_failed();
    return {};
  }
  return join_decimals(std::move(column), value_size);
}

Bytes decode_lanes(ByteReader& reader, Encoding encoding, std::size_t count, std::size_t value_size) {
  Bytes data((count * value_size) + lane_bytes, '\0');
  for (std::size_t offset = 0; offset < value_size; offset += get_lane_size(value_size, offset)) {
    write_lane(data, value_size, offset,
               encoding == Encoding::decimals ? decode_decimals(reader, count, value_size)
                                              : decode_integers(reader, count));
  }
  data.resize(count * value_size);
  return data;
}

void skip_lanes(ByteReader& reader, Encoding encoding, std::size_t count, std::size_t value_size) {
  for (std::size_t offset = 0; offset < value_size; offset += lane_bytes) {
    if (encoding == Encoding::decimals) {
      reader.read_varint();  // The exponent.
      skip_integers(reader, count);
    }
    skip_integers(reader, count);
  }
}

// Creating a context takes longer than coding a column, mostly for a CPUID instruction that a hypervisor
// traps. A context keeps no data between calls.
template <auto create, auto destroy>
auto* get_zstd_context() {
  thread_local std::unique_ptr<std::remove_pointer_t<decltype(create())>, decltype(destroy)> context(nullptr,
                                                                                                     destroy);
  if (!context) {
    context.reset(create());
  }
  return context ? context.get() : throw std::bad_alloc();
}

// Returns nothing if the frame would have more than `max_size` bytes.
std::optional<Bytes> compress_data(BytesView data, std::size_t max_size) {
  ZSTD_CCtx* const context = get_zstd_context<ZSTD_createCCtx, ZSTD_freeCCtx>();
  Bytes frame;
  frame.resize_and_overwrite(ZSTD_compressBound(data.size()), [&](char* buffer, std::size_t capacity) {
    const std::size_t size =
        ZSTD_compressCCtx(context, buffer, capacity, data.begin(), data.size(), zstd_level);
    return ZSTD_isError(size) != 0 || size > max_size ? 0 : size;
  });
  return frame.empty() ? std::nullopt : std::optional(std::move(frame));
}

Bytes decompress_data(ByteReader& reader, std::size_t size) {
  const BytesView frame = reader.read_length_prefixed();
  Bytes data;
  if (ZSTD_getFrameContentSize(frame.begin(), frame.size()) == size) {
    ZSTD_DCtx* const context = get_zstd_context<ZSTD_createDCtx, ZSTD_freeDCtx>();
    data.resize_and_overwrite(size, [&](char* buffer, std::size_t /*capacity*/) {
      return ZSTD_decompressDCtx(context, buffer, size, frame.begin(), frame.size()) == size ? size : 0;
    });
  }
  return data;
}

}  // namespace

void BytesColumn::append_end(std::size_t end) {
  while (ends_.size() < count_) {
    ends_.push_back((ends_.size() + 1) * uniform_size_);
  }
  ends_.push_back(end);
}

void BytesColumn::append_range(const BytesColumn& source, std::size_t first, std::size_t last) {
  if (first == last) {
    return;
  }
  if (count_ == 0) {
    uniform_size_ = source.get_size(first, first + 1);
  }
  if (ends_.empty() && source.ends_.empty() && uniform_size_ == source.uniform_size_) {
    count_ += last - first;
  } else if (!ends_.empty() && !source.ends_.empty()) {
    const std::uint64_t shift = data_.size() - source.get_offset(first);
    ends_.append_range(std::span(source.ends_).subspan(first, last - first));
    for (std::uint64_t& end : std::span(ends_).subspan(count_)) {
      end += shift;
    }
    count_ = ends_.size();
  } else {
    for (std::size_t index = first; index < last; ++index, ++count_) {
      if (!ends_.empty() || source.get_size(index, index + 1) != uniform_size_) {
        append_end(data_.size() + source.get_size(first, index + 1));
      }
    }
  }
  data_.append(source.get_data(first, last));
}

bool BytesColumn::has_equal_values(std::size_t first, std::size_t last, const BytesColumn& other,
                                   std::size_t other_first) const {
  const std::size_t count = last - first;
  const auto has_equal_end = [&](std::size_t index) {
    return get_size(first, first + index) == other.get_size(other_first, other_first + index);
  };
  return get_data(first, last) == other.get_data(other_first, other_first + count) &&
         ((ends_.empty() && other.ends_.empty()) ||
          std::ranges::all_of(std::views::iota(0UZ, count), has_equal_end));
}

void BytesColumn::clear() {
  data_.clear();
  ends_.clear();
  count_ = 0;
}

void BytesColumn::encode_sizes(Bytes& output) const {
  ByteWriter(output).write_varint(ends_.empty() ? uniform_size_ + 1 : 0);
  IntegerColumn sizes(ends_.size());
  std::adjacent_difference(ends_.begin(), ends_.end(), sizes.begin());
  encode_integers(output, sizes);
}

std::size_t BytesColumn::read_sizes(ByteReader& reader) {
  std::uint64_t total_size = 0;
  bool is_valid = true;
  if (const std::uint64_t size_code = reader.read_varint(); size_code != 0) {
    uniform_size_ = size_code - 1;
    is_valid = uniform_size_ <= max_column_bytes / count_;
    total_size = uniform_size_ * count_;
  } else {
    ends_ = decode_integers(reader, count_);
    for (std::uint64_t& end : ends_) {
      is_valid = is_valid && end <= max_column_bytes - total_size;
      total_size += end;
      end = total_size;
    }
  }
  if (!is_valid) {
    reader.set_failed();
  }
  return total_size;
}

void BytesColumn::encode(Bytes& output) const {
  if (count_ == 0) {
    return;
  }
  encode_sizes(output);
  if (data_.empty()) {
    return;
  }
  const std::size_t start = output.size();
  if (ends_.empty() && uniform_size_ <= max_lane_value_bytes) {
    encode_lanes(output, data_, uniform_size_);
  }
  const bool has_lanes = output.size() > start && output.size() - start <= data_.size();
  const std::size_t best_size = has_lanes ? output.size() - start : data_.size();
  // zstd is slower to decode, so it has to save an eighth. It does not beat lanes that are already small.
  const bool is_small = has_lanes && best_size <= std::max(2 * count_, data_.size() / 3);
  const std::optional<Bytes> frame = is_small || best_size < min_compressed_input_bytes
                                         ? std::nullopt
                                         : compress_data(data_, best_size - (best_size / 8));
  if (frame) {
    output.resize(start);
    write_encoding(output, Encoding::zstd);
    ByteWriter(output).write_length_prefixed(*frame);
  } else if (!has_lanes) {
    output.resize(start);
    write_encoding(output, Encoding::raw);
    output.append(data_);
  }
}

BytesColumn BytesColumn::decode(ByteReader& reader, std::size_t count) {
  BytesColumn column;
  column.count_ = count;
  const std::size_t total_size = count == 0 ? 0 : column.read_sizes(reader);
  if (total_size == 0 || reader.has_failed()) {
    return column;
  }
  const auto encoding = static_cast<Encoding>(reader.read_little_endian<std::uint8_t>());
  if (encoding == Encoding::raw) {
    column.data_ = reader.read_raw(total_size);
  } else if (encoding == Encoding::zstd) {
    column.data_ = decompress_data(reader, total_size);
  } else if (encoding <= Encoding::decimals && column.uniform_size_ <= max_lane_value_bytes) {
    column.data_ = decode_lanes(reader, encoding, count, column.uniform_size_);
  }
  if (column.data_.size() != total_size) {
    reader.set_failed();
  }
  return column;
}

BytesColumn BytesColumn::decode_sizes(ByteReader& reader, std::size_t count) {
  BytesColumn column;
  column.count_ = count;
  const std::size_t total_size = count == 0 ? 0 : column.read_sizes(reader);
  if (total_size == 0 || reader.has_failed()) {
    return column;
  }
  const auto encoding = static_cast<Encoding>(reader.read_little_endian<std::uint8_t>());
  if (encoding == Encoding::raw) {
    reader.read_raw(total_size);
  } else if (encoding == Encoding::zstd) {
    reader.read_length_prefixed();
  } else if (encoding <= Encoding::decimals && column.uniform_size_ - 1 < max_lane_value_bytes) {
    skip_lanes(reader, encoding, count, column.uniform_size_);
  } else {
    reader.set_failed();
  }
  return column;
}

}  // namespace tabletdb::storage
