// Intact sections of one SSTable at the same offsets of another are damage.

#include <xxhash.h>

#include "storage/table/section.h"
#include "tests/sstable/stream_fixture.h"

namespace tabletdb::storage {
namespace {

class MisdirectedWriteTest : public StreamFixture {
 protected:
  // All files have the same layout, and other values.
  static std::shared_ptr<MemoryFile> write_file(std::uint64_t file_number) {
    RandomSource random(file_number);
    PartitionChunk chunk;
    for (std::size_t index = 0; index < 100; ++index) {
      const Cell cell{{}, CellKind::value, {1}, "", random.draw_bytes(kibibyte)};
      chunk.partition.rows.push_back({.clustering_key = make_big_endian(index), .cells = {cell}});
    }
    return write_memory_file({&chunk, 1}, file_number);
  }

  // Gives the sections the checksums of format version 1.
  static void remove_checksum_salt(MemoryFile& file) {
    const std::uint64_t salt = compute_checksum_salt(file.info.id);
    Bytes output;
    for (std::size_t end = 0; end <= file.contents.size(); ++end) {
      const std::size_t offset = output.size();
      if (const auto contents =
              verify_section(BytesView(file.contents).substr(offset, end - offset), offset + salt)) {
        Bytes section(*contents);
        append_section_checksum(section, offset);
        output += section;
      }
    }
    file.contents = output;
    file.info.checksum = XXH3_64bits(output.data(), output.size());
    file.info.summary.reset();
  }
};

TEST_F(MisdirectedWriteTest, SmallFileWithoutSaltIsVerifiedWhole) {
  const auto source = write_file(1);
  const auto target = write_file(2);
  remove_checksum_salt(*source);
  remove_checksum_salt(*target);
  ASSERT_TRUE(read_file(target, {}, CachePolicy::bypass));
  target->contents = source->contents;
  const Result<ReadResult> result = read_file(target, {});
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::corruption);
}

TEST_F(MisdirectedWriteTest, SectionsOfAnotherFileAreCorruption) {
  const auto source = write_file(1);
  for (const std::size_t size : {std::size_t{40 * kibibyte}, source->contents.size()}) {
    const auto target = write_file(2);
    ASSERT_EQ(target->contents.size(), source->contents.size());
    ASSERT_TRUE(read_file(target, {.row_limit = 1}, CachePolicy::bypass));
    target->contents.replace(0, size, source->contents, 0, size);
    const Result<ReadResult> result = read_file(target, {.row_limit = 1}, CachePolicy::bypass);
    ASSERT_FALSE(result) << size << " bytes";
    EXPECT_EQ(result.error().code, ErrorCode::corruption);
  }
}

}  // namespace
}  // namespace tabletdb::storage
