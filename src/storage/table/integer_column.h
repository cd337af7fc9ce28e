// Lossless compression of a sequence of 64-bit integers: a common divisor, differences of order 0 to 2, and
// bit packing against a base with a list of exceptions. Arithmetic wraps, so signed values work as well.
// The count is not part of the encoding. Pure functions.
#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"

namespace tabletdb::storage {

using IntegerColumn = std::vector<std::uint64_t>;

void encode_integers(Bytes& output, std::span<const std::uint64_t> values);
// Always returns `count` values. Sets the reader's failure flag on malformed input.
[[nodiscard]] IntegerColumn decode_integers(ByteReader& reader, std::size_t count);
// Moves past the column as decode_integers() does.
void skip_integers(ByteReader& reader, std::size_t count);
// True if the next column has one distinct value. Its encoding is then the same for every count above 0.
[[nodiscard]] bool is_constant_column(ByteReader reader);

// The indexes of a fixed, irregularly spaced sample of a column. REQUIRES: count > 0.
[[nodiscard]] inline std::size_t get_sample_index(std::uint32_t sample_number, std::size_t count) {
  constexpr std::uint32_t golden_ratio = 0x9E3779B9;
  const std::uint32_t fraction = sample_number * golden_ratio;
  return (fraction * count) >> 32;
}

}  // namespace tabletdb::storage
