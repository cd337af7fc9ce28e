#include <cmath>
#include <functional>
#include <numbers>
#include <numeric>

#include "storage/table/block_builder.h"
#include "storage/table/data_block.h"
#include "storage/table/index_node.h"
#include "tests/model/random_partition.h"

namespace tabletdb::storage {
namespace {

constexpr std::size_t value_count = 1000;

// Checks the round trip, and returns the encoding.
Bytes encode_checked(const std::vector<Bytes>& values) {
  BytesColumn column;
  for (const Bytes& value : values) {
    column.append(value);
  }
  Bytes encoded;
  column.encode(encoded);
  ByteReader reader(encoded);
  const BytesColumn decoded = BytesColumn::decode(reader, values.size());
  EXPECT_TRUE(!reader.has_failed() && reader.get_remaining().empty());
  for (std::size_t index = 0; index < values.size() && !testing::Test::HasFailure(); ++index) {
    EXPECT_EQ(decoded[index], values[index]) << "index " << index;
  }
  return encoded;
}

double measure_bits_per_value(const std::function<Bytes(std::int64_t index)>& make_value) {
  std::vector<Bytes> values(value_count);
  for (std::size_t index = 0; index < value_count; ++index) {
    values[index] = make_value(static_cast<std::int64_t>(index));
  }
  return 8.0 * static_cast<double>(encode_checked(values).size()) / value_count;
}

Bytes serialize_double(double value) { return make_big_endian(std::bit_cast<std::uint64_t>(value)); }
Bytes serialize_float(float value) { return make_big_endian(std::bit_cast<std::uint32_t>(value), 4); }

TEST(ColumnTest, IntegersOfEveryWidthOrderAndDivisorRoundTrip) {
  RandomSource random(1);
  for (int iteration = 0; iteration < 5000; ++iteration) {
    IntegerColumn values(random.draw_below(random.draw_chance(2) ? 5 : 200));
    const std::size_t shift = random.draw_below(64);
    const auto divisor =
        random.draw_element<std::uint64_t>({0, 1, 1, 1000, std::uint64_t{1} << 63, random.draw_bits()});
    std::ranges::generate(
        values, [&] { return (random.draw_bits() >> (random.draw_chance(30) ? 0 : shift)) * divisor; });
    for (std::size_t order = random.draw_below(3); order > 0; --order) {
      std::partial_sum(values.begin(), values.end(), values.begin());
    }
    Bytes encoded;
    encode_integers(encoded, values);
    ByteReader reader(encoded);
    ASSERT_EQ(decode_integers(reader, values.size()), values);
    ASSERT_TRUE(!reader.has_failed() && reader.get_remaining().empty());
  }
}

TEST(ColumnTest, ValuesOfEverySizeRoundTrip) {
  RandomSource random(2);
  for (int iteration = 0; iteration < 3000 && !HasFailure(); ++iteration) {
    std::vector<Bytes> values(random.draw_below(80), random.draw_bytes(random.draw_below(45)));
    const bool has_uniform_size = !random.draw_chance(4);
    for (Bytes& value : values) {
      if (!value.empty()) {
        value[value.size() - 1 -
              random.draw_below(std::min<std::size_t>(value.size(), 1 + (iteration % 12)))] ^= 0x81;
      }
      value.resize(has_uniform_size || !random.draw_chance(10) ? value.size() : random.draw_below(10));
    }
    encode_checked(values);
  }
}

TEST(ColumnTest, RegularIntegersTakeFewBits) {
  RandomSource random(3);
  EXPECT_LT(measure_bits_per_value([](std::int64_t) { return make_big_endian(-12345); }), 0.1);
  EXPECT_LT(measure_bits_per_value([](std::int64_t index) { return make_big_endian(index * index * 7); }),
            0.2);
  EXPECT_LT(
      measure_bits_per_value([&](std::int64_t) { return make_big_endian(random.draw_below(16) - 8, 2); }),
      4.2);
  EXPECT_LT(
      measure_bits_per_value([&](std::int64_t) { return make_big_endian(random.draw_below(256) * 1000); }),
      8.2);
  // A jump every 100 values, as between partitions.
  EXPECT_LT(measure_bits_per_value([&](std::int64_t index) {
              return make_big_endian(((index / 100) << 40) + (index * 1000) + random.draw_below(8));
            }),
            5);
}

TEST(ColumnTest, DecimalFloatsTakeBitsOfTheirDigits) {
  RandomSource random(4);
  const auto draw_digits = [&] { return static_cast<double>(random.draw_below(256)) - 100; };
  EXPECT_LT(measure_bits_per_value(
                [&](std::int64_t) { return serialize_double((52'520'008 + draw_digits()) / 1e6); }),
            8.3);
  EXPECT_LT(measure_bits_per_value(
                [&](std::int64_t) { return serialize_float(static_cast<float>(draw_digits()) / 10); }),
            8.3);
  // A product is often one bit away from the decimal.
  EXPECT_LT(measure_bits_per_value([&](std::int64_t) { return serialize_double(draw_digits() * 0.1); }),
            10.5);
  const std::vector<double> special = {-0.0, NAN, -NAN, INFINITY, 5e-324, 1e300, std::numbers::pi};
  EXPECT_LT(
      measure_bits_per_value([&](std::int64_t index) {
        return serialize_double(index % 50 == 1 ? special[index / 50 % special.size()] : draw_digits() / 100);
      }),
      11);
  EXPECT_LT(measure_bits_per_value([&](std::int64_t index) {
              return index % 50 == 1 ? random.draw_bytes(4)
                                     : serialize_float(static_cast<float>(draw_digits()) / 10);
            }),
            11);
}

TEST(ColumnTest, TextIsCompressedAndRandomBytesStayRaw) {
  RandomSource random(5);
  EXPECT_LT(measure_bits_per_value([&](std::int64_t) {
              return random.draw_element<Bytes>({"parked", "driving", "loading cargo"});
            }),
            20);
  EXPECT_LT(
      measure_bits_per_value([&](std::int64_t) { return random.draw_element<Bytes>({"OPENED", "CLOSED"}); }),
      12);
  const std::vector<Bytes> blobs = {random.draw_bytes(1000), random.draw_bytes(1000)};
  const Bytes encoded = encode_checked(blobs);
  EXPECT_TRUE(encoded.ends_with(blobs[0] + blobs[1]));
  EXPECT_EQ(encoded.size(), 2003);
}

// Checksums keep such input from the decoders, but they do not rely on that. The sanitizer builds check that
// no access is out of bounds.
TEST(BlockTest, MutatedBlockIsRejectedOrReadable) {
  PartitionGenerator generator(6);
  generator.key_count = 40;
  generator.max_row_count = 20;
  generator.max_value_bytes = 8;
  int rejected_count = 0;
  for (int iteration = 0; iteration < 200; ++iteration) {
    BlockBuilder builder;
    for (Token token = 0; token < 3; ++token) {
      const Partition partition = generator.draw_partition({token, "key"});
      std::ranges::for_each(partition.rows, [&](const Row& row) { builder.add_row(row); });
      builder.finish_piece(partition);
    }
    Bytes encoded;
    builder.finish_block(encoded, {});
    ASSERT_TRUE(DataBlock::decode(encoded));
    for (int count = 0; count < 100; ++count) {
      const std::optional<DataBlock> block = DataBlock::decode(generator.draw_mutation(encoded));
      rejected_count += block ? 0 : 1;
      for (std::size_t piece = 0; block && piece < block->get_piece_count(); ++piece) {
        ClusteringRange range;
        std::ignore = block->read_piece(piece, range, 100, false);
      }
    }
  }
  EXPECT_GT(rejected_count, 2000);
}

TEST(BlockTest, OneColumnIsDecodedAloneAndTheOthersKeepTheirSizes) {
  PartitionGenerator generator(7);
  generator.key_count = 400;
  generator.max_row_count = 200;
  for (int iteration = 0; iteration < 100; ++iteration) {
    generator.max_value_bytes = generator.draw_below(50);
    BlockBuilder builder;
    const Partition partition = generator.draw_partition();
    std::ranges::for_each(partition.rows, [&](const Row& row) { builder.add_row(row); });
    builder.finish_piece(partition);
    Bytes encoded;
    builder.finish_block(encoded, {});
    const DataBlock expected = DataBlock::decode(encoded).value();
    DataBlock block = DataBlock::decode_outline(encoded).value();
    ASSERT_TRUE(block.decode_cells(encoded, [](ColumnId id) { return id == ColumnId{3}; }));
    for (const auto& [column, expected_column] :
         std::views::zip(block.get_rows().cell_columns, expected.get_rows().cell_columns)) {
      const std::size_t count = expected_column.values.get_count();
      ASSERT_EQ(column.values.get_count(), count);
      EXPECT_EQ(column.values.get_size(count / 2, count), expected_column.values.get_size(count / 2, count));
      EXPECT_TRUE(column.id == ColumnId{3}
                      ? column.values.has_equal_values(0, count, expected_column.values, 0)
                      : column.values.get_data_bytes() == 0);
    }
  }
}

TEST(IndexNodeTest, FilterHasNoFalseNegativesAndFewFalsePositives) {
  std::vector<Token> tokens(4000);
  std::ranges::iota(tokens, 0);
  IndexNode node;
  node.set_filter(tokens);
  EXPECT_TRUE(std::ranges::all_of(tokens, [&](Token token) { return node.may_contain(token); }));
  EXPECT_LT(std::ranges::count_if(std::views::iota(4000, 104'000),
                                  [&](Token token) { return node.may_contain(token); }),
            1200);
}

}  // namespace
}  // namespace tabletdb::storage
