#include "storage/table/integer_column.h"

#include <algorithm>
#include <array>
#include <limits>
#include <numeric>
#include <utility>

#include <boost/container/small_vector.hpp>
#include <boost/mp11/algorithm.hpp>

#include "storage/table/vector_clones.h"

namespace tabletdb::storage {
namespace {

using Values = std::span<const std::uint64_t>;

// Holds the column of a usual block without an allocation.
template <typename T>
using Scratch = boost::container::small_vector<T, 1024>;

constexpr std::size_t group_size = 8;  // So many packed values take whole bytes.
constexpr int max_order = 2;
constexpr std::size_t max_sample_count = 27;
// One unaligned 8-byte load reads a value of up to this width at any bit offset. Wider ones take 64 bits.
constexpr int max_packed_width = 56;

std::int64_t to_signed(std::uint64_t value) { return static_cast<std::int64_t>(value); }
std::uint64_t to_zigzag(std::uint64_t value) { return (value << 1) ^ (0 - (value >> 63)); }
std::uint64_t get_mask(int width) {
  return width == 64 ? ~std::uint64_t{0} : (std::uint64_t{1} << width) - 1;
}

// The greatest common divisor of the differences from the first value; 0 if all values are equal.
std::uint64_t compute_divisor(Values values) {
  std::uint64_t divisor = 0;
  if (std::equal(values.begin() + 1, values.end(), values.begin())) {
    return divisor;
  }
  for (const std::uint64_t value : values) {
    if (const std::uint64_t difference = value - values[0]; difference != 0) {
      const std::uint64_t magnitude = std::min(difference, 0 - difference);
      if (divisor == 0 || magnitude % divisor != 0) {
        divisor = std::gcd(divisor, magnitude);
      }
      if (divisor == 1) {
        break;
      }
    }
  }
  return to_signed(divisor) < 0 ? 1 : divisor;
}

// The difference of the given order at `index`; elements before the first count as 0.
std::uint64_t get_difference(Values values, std::size_t index, int order) {
  const std::uint64_t previous = order > 0 && index > 0 ? values[index - 1] : 0;
  const std::uint64_t previous_step =
      order > 1 && index > 0 ? previous - (index > 1 ? values[index - 2] : 0) : 0;
  return values[index] - previous - previous_step;
}

struct Packing {
  int width = 0;
  std::size_t bit_count = std::numeric_limits<std::size_t>::max();
};

// An index byte and a varint.
std::size_t estimate_exception_bits(int width) { return 8 * (2 + (width / 7)); }

constexpr std::size_t code_vector_bytes = 64;

// REQUIRES: the size of `codes` is a multiple of code_vector_bytes.
std::size_t count_code(std::span<const std::uint8_t> codes, std::uint8_t code) {
  constexpr std::size_t step_bytes = 3 * code_vector_bytes;  // The count of a step fits a byte.
  std::size_t count = 0;
  for (; !codes.empty(); codes = codes.subspan(std::min(step_bytes, codes.size()))) {
    std::uint8_t step_count = 0;
    for (const std::uint8_t other : codes.first(std::min(step_bytes, codes.size()))) {
      step_count += other == code ? 1 : 0;
    }
    count += step_count;
  }
  return count;
}

// Finds the width at which transform(value) is smallest, counting wider and negative values as exceptions.
// A histogram cannot be vectorized, so this stores a code for each value's width, and counts the few codes
// that matter.
template <typename Transform>
Packing choose_width(Values values, Transform transform) {
  constexpr int negative_flag = 64;
  Scratch<std::uint8_t> codes((values.size() / code_vector_bytes + 1) * code_vector_bytes, 0xFF);
  std::uint8_t* const output = codes.data();
  std::uint64_t widths = 0;  // Has bit i if a value has the width i.
  std::uint64_t negative_widths = 0;
  for (std::size_t index = 0; index < values.size(); ++index) {
    const std::uint64_t transformed = transform(values[index]);
    const auto sign = static_cast<std::uint64_t>(to_signed(transformed) >> 63);
    // The bit width, without a special case for 0.
    const std::uint64_t width = 63 - std::countl_zero(((transformed ^ sign) << 1) | 1);
    output[index] = static_cast<std::uint8_t>(width | (sign & negative_flag));
    widths |= (~sign & 1) << width;
    negative_widths |= (sign & 1) << width;
  }
  std::size_t exception_bits = 0;
  for (; negative_widths != 0; negative_widths &= negative_widths - 1) {
    const int width = std::countr_zero(negative_widths);
    exception_bits +=
        count_code({output, codes.size()}, width | negative_flag) * estimate_exception_bits(width);
  }
  Packing best{64, 64 * values.size()};
  for (widths |= 1; widths != 0 && exception_bits <= best.bit_count;) {
    const int width = std::bit_width(widths) - 1;
    widths ^= std::uint64_t{1} << width;
    if (const std::size_t bits = (width * values.size()) + exception_bits;
        width <= max_packed_width && bits <= best.bit_count) {
      best = {width, bits};
    }
    exception_bits += count_code({output, codes.size()}, width) * estimate_exception_bits(width);
  }
  return best;
}

Packing choose_centered_width(Values values, std::uint64_t center) {
  return choose_width(values, [center](std::uint64_t value) { return to_zigzag(value - center); });
}

struct Predictor {
  int order = 0;
  std::uint64_t center = 0;  // Near the median of the differences.
  int width = 0;             // Of the differences from the center, without outliers.
};

// The median of medians of three, which needs no branch on the data.
std::uint64_t estimate_median(std::array<std::uint64_t, max_sample_count> sample, std::size_t count) {
  for (; count >= 3; count /= 3) {
    for (std::size_t index = 0; index < count / 3; ++index) {
      const std::int64_t first = to_signed(sample[3 * index]);
      const std::int64_t second = to_signed(sample[(3 * index) + 1]);
      sample[index] = std::max(std::min(first, second),
                               std::min(std::max(first, second), to_signed(sample[(3 * index) + 2])));
    }
  }
  return sample[0];
}

// REQUIRES: at least two values.
Predictor choose_predictor(Values values) {
  const std::size_t count = values.size() - 1;
  std::array<std::uint64_t, max_sample_count> storage{};
  const std::span sample = std::span(storage).first(std::min(count, max_sample_count));
  Predictor best;
  std::size_t best_bit_count = std::numeric_limits<std::size_t>::max();
  for (int order = 0; order <= max_order; ++order) {
    for (std::uint32_t number = 0; number < sample.size(); ++number) {
      sample[number] = get_difference(
          values, 1 + (count == sample.size() ? number : get_sample_index(number + 1, count)), order);
    }
    const std::uint64_t center = estimate_median(storage, sample.size());
    if (const Packing packing = choose_centered_width(sample, center); packing.bit_count < best_bit_count) {
      best = {order, center, packing.width};
      best_bit_count = packing.bit_count;
    }
  }
  return best;
}

struct Frame {
  std::uint64_t base = 0;
  Packing packing;
};

// The base is the least value that is not an outlier. The center is only an estimate, so the least value
// within twice the distance is a candidate too.
Frame choose_frame(Values values, const Predictor& predictor) {
  const std::uint64_t max_far_offset = std::uint64_t{1} << std::min(predictor.width, 63);
  std::uint64_t near_offset = 0;
  std::uint64_t far_offset = 0;
  for (const std::uint64_t value : values) {
    const std::uint64_t offset = predictor.center - value;
    near_offset = std::max(near_offset, offset * static_cast<std::uint64_t>(offset <= max_far_offset / 2));
    far_offset = std::max(far_offset, offset * static_cast<std::uint64_t>(offset <= max_far_offset));
  }
  const auto make_frame = [&](std::uint64_t offset) {
    const std::uint64_t base = predictor.center - offset;
    return Frame{base, choose_width(values, [base](std::uint64_t value) { return value - base; })};
  };
  const Frame near = make_frame(near_offset);
  const Frame far = far_offset == near_offset ? near : make_frame(far_offset);
  return far.packing.bit_count < near.packing.bit_count ? far : near;
}

// Eight values take `width` whole bytes, so their shifts are constants.
// REQUIRES: the values fit the width; `output` has 8 bytes of padding.
template <std::size_t width>
void pack_groups(char* output, Values values) {
  for (; !values.empty(); values = values.subspan(group_size), output += width) {
    std::array<std::uint64_t, (width / 8) + 2> words{};
#pragma GCC unroll 8
    for (std::size_t index = 0; index < group_size; ++index) {
      const std::size_t shift = index * width % 64;
      words[index * width / 64] |= values[index] << shift;
      if (shift + width > 64) {
        words[(index * width / 64) + 1] |= values[index] >> ((64 - shift) % 64);
      }
    }
    std::memcpy(output, words.data(), (width + 7) / 8 * 8);
  }
}

// Not part of the clones of its caller, because it gains nothing there.
[[gnu::noinline]] void pack_offsets(char* output, Values offsets, int width) {
  boost::mp11::mp_with_index<65>(width,
                                 [&](auto constant_width) { pack_groups<constant_width>(output, offsets); });
}

// `offsets` is scratch space for `values.size()` elements, rounded up to whole groups.
void pack_values(Bytes& output, Values values, std::uint64_t base, int width, std::uint64_t* offsets) {
  ByteWriter writer(output);
  writer.write_signed_varint(to_signed(base));
  writer.write_varint(width);

  const std::uint64_t mask = get_mask(width);
  std::size_t exception_count = 0;
  for (std::size_t index = 0; index < values.size(); ++index) {
    const std::uint64_t offset = values[index] - base;
    offsets[index] = offset > mask ? 0 : offset;
    exception_count += offset > mask ? 1 : 0;
  }
  const std::size_t group_count = (values.size() + group_size - 1) / group_size;
  std::fill(offsets + values.size(), offsets + (group_count * group_size), 0);
  const std::size_t start = output.size();
  output.resize_and_overwrite(start + (group_count * width) + sizeof base,
                              [&](char* data, std::size_t /*size*/) {
                                pack_offsets(data + start, {offsets, group_count * group_size}, width);
                                return start + (((values.size() * width) + 7) / 8);
                              });
  for (auto end = values.begin(); exception_count > 0; --exception_count) {
    const auto exception =
        std::find_if(end, values.end(), [=](std::uint64_t value) { return value - base > mask; });
    writer.write_varint(exception + 1 - std::exchange(end, exception + 1));
    writer.write_signed_varint(to_signed(*exception - base));
  }
  writer.write_varint(0);
}

// Returns the number of values, which leaves out those near the end of `packed`.
template <std::size_t width>
std::size_t unpack_groups(BytesView packed, std::uint64_t base, std::span<std::uint64_t> values) {
  std::size_t count = 0;
  for (; packed.size() >= width + sizeof base && values.size() - count >= 8; count += 8) {
#pragma GCC unroll 8
    for (std::size_t index = 0; index < 8; ++index) {
      std::uint64_t word = 0;
      std::memcpy(&word, &packed[index * width / 8], sizeof word);
      values[count + index] = base + ((word >> (index * width % 8)) & get_mask(width));
    }
    packed.remove_prefix(width);
  }
  return count;
}

void unpack_values(ByteReader& reader, std::span<std::uint64_t> values) {
  const auto base = static_cast<std::uint64_t>(reader.read_signed_varint());
  const std::uint64_t width = reader.read_varint();
  const BytesView packed = reader.read_raw(((values.size() * width) + 7) / 8);
  if (reader.has_failed() || (width > max_packed_width && width != 64)) {
    return reader.set_failed();
  }
  const std::uint64_t mask = get_mask(static_cast<int>(width));
  const std::size_t count = boost::mp11::mp_with_index<65>(
      width, [&](auto constant_width) { return unpack_groups<constant_width>(packed, base, values); });
  std::size_t bit_offset = count * width;
  for (std::uint64_t& value : values.subspan(count)) {
    std::uint64_t word = 0;
    if (const std::size_t offset = bit_offset / 8; offset + sizeof word <= packed.size()) [[likely]] {
      std::memcpy(&word, &packed[offset], sizeof word);
    } else if (width > 0) {
      std::memcpy(&word, &packed[offset], packed.size() - offset);
    }
    value = base + ((word >> (bit_offset % 8)) & mask);
    bit_offset += width;
  }
  for (std::size_t end = 0; const std::uint64_t gap = reader.read_varint();) {
    if (gap > values.size() - end) {
      return reader.set_failed();
    }
    end += gap;
    values[end - 1] = base + static_cast<std::uint64_t>(reader.read_signed_varint());
  }
}

// The divisor is mostly 1, so only the other case pays for a multiplication.
template <std::size_t order>
void restore_values(std::span<std::uint64_t> differences, std::uint64_t first, std::uint64_t divisor) {
  if (divisor != 1) {
    for (std::uint64_t& value : differences) {
      value *= divisor;
    }
  }
  std::uint64_t step = 0;
  std::uint64_t previous = first;
#pragma GCC unroll 8
  for (std::uint64_t& value : differences) {
    step = (order > 1 ? step : 0) + value;
    value = previous = (order > 0 ? previous : first) + step;
  }
}

// REQUIRES: `divisor` is not 0.
VECTOR_CLONES void encode_varying_integers(Bytes& output, Values values, std::uint64_t divisor) {
  const std::size_t count = values.size();
  Scratch<std::uint64_t> residual_storage(count + group_size, boost::container::default_init);
  Scratch<std::uint64_t> difference_storage(count + group_size, boost::container::default_init);
  std::uint64_t* residuals = residual_storage.data();
  std::uint64_t* differences = difference_storage.data();
  const std::uint64_t first = values[0];
  if (divisor > 1) {
    std::ranges::transform(values, residuals, [=](std::uint64_t value) {
      return to_signed(value - first) / to_signed(divisor);
    });
  } else {
    std::ranges::transform(values, residuals, [=](std::uint64_t value) { return value - first; });
  }
  const Predictor predictor = choose_predictor({residuals, count});
  ByteWriter(output).write_varint(predictor.order);
  for (int order = 0; order < predictor.order; ++order) {
    differences[0] = 0;
    std::transform(residuals + 1, residuals + count, residuals, differences + 1, std::minus());
    std::swap(residuals, differences);
  }
  const Values stored(residuals + 1, count - 1);  // The first is always 0.
  const Frame frame = choose_frame(stored, predictor);
  pack_values(output, stored, frame.base, frame.packing.width, differences);
}

}  // namespace

void encode_integers(Bytes& output, Values values) {
  if (values.empty()) {
    return;
  }
  ByteWriter writer(output);
  const std::uint64_t divisor = compute_divisor(values);
  writer.write_signed_varint(to_signed(values[0]));
  writer.write_varint(divisor);
  if (divisor != 0) {
    encode_varying_integers(output, values, divisor);
  }
}

bool is_constant_column(ByteReader reader) {
  reader.read_varint();
  return reader.read_varint() == 0;
}

void skip_integers(ByteReader& reader, std::size_t count) {
  if (count == 0) {
    return;
  }
  reader.read_varint();  // The first value.
  if (const std::uint64_t divisor = reader.read_varint(); divisor == 0) {
    return;
  }
  reader.read_varint();  // The order.
  reader.read_varint();  // The base.
  const std::uint64_t width = reader.read_varint();
  reader.read_raw((((count - 1) * width) + 7) / 8);
  while (reader.read_varint() != 0) {
    reader.read_varint();
  }
}

IntegerColumn decode_integers(ByteReader& reader, std::size_t count) {
  if (count == 0) {
    return {};
  }
  const auto first = static_cast<std::uint64_t>(reader.read_signed_varint());
  const std::uint64_t divisor = reader.read_varint();
  IntegerColumn values(count, first);
  if (divisor == 0) {
    return values;
  }
  const std::uint64_t order = reader.read_varint();
  if (order > max_order) {
    reader.set_failed();
    return values;
  }
  const std::span rest = std::span(values).subspan(1);
  unpack_values(reader, rest);
  boost::mp11::mp_with_index<max_order + 1>(
      order, [&](auto constant_order) { restore_values<constant_order>(rest, first, divisor); });
  return values;
}

}  // namespace tabletdb::storage
