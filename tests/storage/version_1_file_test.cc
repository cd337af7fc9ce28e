// A file of format version 1 is compared with its checksum before any of its bytes is used.
#include "storage/files/file_stream.h"
#include "tests/storage/test_node.h"

namespace tabletdb::storage {
namespace {

class Version1File : public testing::Test {
 protected:
  // Only the missing summary marks the version, and a ByteSource does not decode the contents.
  Version1File() {
    const ReplicaPointer replica = node.create_replica();
    node.write_and_flush(replica, 1, 300, 10'000);
    const FilePin original = get_value(replica->get_exporter().take_snapshot(FileHolder::reader))
                                 .files.at(0)
                                 .clone(FileHolder::reader);
    FileInfo info = original.get_info();
    info.id = FileId::generate(node.get_random());
    info.summary.reset();
    staged = get_value(node.run(node.get_storage().stage_file(info)));
    contents = get_value(node.run(original.read(0, info.size_bytes)));
    get_value(node.run(staged->append(contents)));
    get_value(node.run(staged->finish()));
    file = get_value(staged->pin_finished_file());
  }

  Outcome<Result<Bytes>> start_read() {
    return node.run_in_background(
        sources.emplace_back(create_byte_source(file->clone(FileHolder::reader)))->read(0, 10));
  }

  TestNode node{{.capacity_bytes = 4 * gibibyte}};
  Bytes contents;
  std::unique_ptr<StagedFile> staged;
  std::optional<FilePin> file;
  std::vector<std::shared_ptr<ByteSource>> sources;
};

TEST_F(Version1File, ConcurrentReadsShareOneVerification) {
  ASSERT_GT(contents.size(), 2 * mebibyte);
  const std::uint64_t earlier_read_bytes = node.get_disk().get_read_bytes();
  for (const auto& outcome : {start_read(), start_read(), start_read()}) {
    EXPECT_EQ(node.wait_for(outcome), contents.substr(0, 10));
  }
  EXPECT_EQ(node.wait_for(start_read()), contents.substr(0, 10));
  EXPECT_EQ(node.get_disk().get_read_bytes() - earlier_read_bytes, contents.size() + 40);
}

TEST_F(Version1File, OtherContentsAnywhereFailTheFirstRead) {
  contents[contents.size() / 2] ^= 1;
  get_value(node.run(write_file_atomically(node.get_runtime().file_system, file->get_path(), contents)));
  for (const auto& outcome : {start_read(), start_read()}) {
    EXPECT_THAT(node.wait_for(outcome), FailsWith(ErrorCode::corruption));
  }
  EXPECT_TRUE(file->is_damaged());
}

}  // namespace
}  // namespace tabletdb::storage
