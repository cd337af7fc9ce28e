#include "storage/table/integer_column.h"

#include <algorithm>
#include <array>
#include <limits>
#include <numeric>
#include <utility>

#include <boost/mp11/algorithm.hpp>

namespace tabletdb::storage {
namespace {

using Values = std::span<const std::uint64_t>;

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

// Finds the width at which transform(value) is smallest, counting wider and negative values as exceptions.
template <typename Transform>
Packing choose_width(Values values, Transform transform) {
  std::array<std::uint32_t, 65> histogram{};
  std::uint64_t all_bits = 0;
  std::size_t exception_bits = 0;
  for (const std::uint64_t value : values) {
    const std::uint64_t transformed = transform(value);
    if (to_signed(transformed) < 0) [[unlikely]] {
      exception_bits += estimate_exception_bits(std::bit_width(~transformed));
    } else {
      ++histogram[std::bit_width(transformed)];
      all_bits |= transformed;
    }
  }
  Packing best{64, 64 * values.size()};
  for (int width = std::bit_width(all_bits); width >= 0; --width) {
    if (const std::size_t bits = (width * values.size()) + exception_bits;
        width <= max_packed_width && bits <= best.bit_count) {
      best = {width, bits};
    }
    exception_bits += histogram[width] * estimate_exception_bits(width);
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

// Stores 0 for an exception, and returns true if there is one. Inlined, the loop has too few registers.
// REQUIRES: `output` has 8 bytes of padding.
[[gnu::noinline]] bool pack_offsets(char* output, Values values, std::uint64_t base, int width) {
  const std::uint64_t mask = get_mask(width);
  std::uint64_t all_bits = 0;
  std::uint64_t pending = 0;
  unsigned pending_bits = 0;
  for (const std::uint64_t value : values) {
    const std::uint64_t offset = value - base;
    all_bits |= offset;
    pending |= (offset > mask ? 0 : offset) << pending_bits;
    pending_bits += width;
    std::memcpy(output, &pending, sizeof pending);
    output += pending_bits / 8;
    pending = width == 64 ? 0 : pending >> (pending_bits & ~7U);
    pending_bits %= 8;
  }
  return all_bits > mask;
}

void pack_values(Bytes& output, Values values, std::uint64_t base, int width) {
  ByteWriter writer(output);
  writer.write_signed_varint(to_signed(base));
  writer.write_varint(width);

  const std::size_t start = output.size();
  const std::size_t packed_bytes = ((values.size() * width) + 7) / 8;
  output.resize(start + packed_bytes + sizeof(std::uint64_t));
  const bool has_exceptions = pack_offsets(output.data() + start, values, base, width);
  output.resize(start + packed_bytes);
  const std::uint64_t mask = get_mask(width);
  for (std::size_t index = 0, exception_end = 0; has_exceptions && index < values.size(); ++index) {
    if (const std::uint64_t offset = values[index] - base; offset > mask) {
      writer.write_varint(index + 1 - std::exchange(exception_end, index + 1));
      writer.write_signed_varint(to_signed(offset));
    }
  }
  writer.write_varint(0);
}

// Eight values take `width` whole bytes, so their shifts are constants. Returns the number of values, which
// leaves out those near the end of `packed`.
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

template <std::size_t order>
void restore_values(std::span<std::uint64_t> differences, std::uint64_t first, std::uint64_t divisor) {
  std::uint64_t step = 0;
  std::uint64_t sum = 0;
#pragma GCC unroll 4
  for (std::uint64_t& value : differences) {
    step = (order > 1 ? step : 0) + value;
    sum = (order > 0 ? sum : 0) + step;
    value = first + (sum * divisor);
  }
}

}  // namespace

void encode_integers(Bytes& output, Values values) {
  if (values.empty()) {
    return;
  }
  ByteWriter writer(output);
  const std::uint64_t first = values[0];
  const std::uint64_t divisor = compute_divisor(values);
  writer.write_signed_varint(to_signed(first));
  writer.write_varint(divisor);
  if (divisor == 0) {
    return;
  }
  IntegerColumn residuals(values.begin(), values.end());
  if (divisor > 1) {
    std::ranges::transform(values, residuals.begin(), [=](std::uint64_t value) {
      return to_signed(value - first) / to_signed(divisor);
    });
  } else {
    std::ranges::transform(values, residuals.begin(), [=](std::uint64_t value) { return value - first; });
  }
  const Predictor predictor = choose_predictor(residuals);
  writer.write_varint(predictor.order);
  for (int order = 0; order < predictor.order; ++order) {
    std::adjacent_difference(residuals.begin(), residuals.end(), residuals.begin());
  }
  const Values stored = Values(residuals).subspan(1);  // The first is always 0.
  const Frame frame = choose_frame(stored, predictor);
  pack_values(output, stored, frame.base, frame.packing.width);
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
