#include <filesystem>
#include <ranges>

#include "runtime/disk/disk_scheduler.h"
#include "runtime/path.h"
#include "runtime/task_group.h"
#include "tests/runtime/environment.h"
#include "tests/runtime/result_matchers.h"

namespace tabletdb {
namespace {

using test::FailsWith;
using testing::ElementsAre;

class FileSystemContractTest : public test::EnvironmentTest {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(root.data()), nullptr);
    run([&]() -> Task<> { EXPECT_TRUE(co_await file_system.create_directories(root)); });
  }
  void TearDown() override { std::filesystem::remove_all(root); }

  Task<std::unique_ptr<File>> open_file(std::string name, OpenMode mode) {
    co_return (co_await file_system.open_file(root + name, mode)).value();
  }

  // Returns the contents of "/file".
  Task<Bytes> write_uncached_file(Random& random) {
    Bytes contents((3 * mebibyte) + 100, '\0');
    std::ranges::generate(contents, std::ref(random));
    const auto output = co_await open_file("/file", OpenMode::create_new);
    EXPECT_TRUE(co_await output->write(0, contents));
    EXPECT_TRUE(co_await output->write_back(0, contents.size(), PageRetention::evict));
    co_await output->close();
    co_return contents;
  }

  FileSystem& file_system = runtime.file_system;
  std::string root = testing::TempDir() + "tabletdb-file-system-XXXXXX";
};

TEST_P(FileSystemContractTest, RandomReadsAndWritesMatchModel) {
  run([&]() -> Task<> {
    const auto file = co_await open_file("/file", OpenMode::create_new);
    Random random(1);
    Bytes model;
    for (int round = 0; round < 100; ++round) {
      const std::size_t max_size = round % 10 == 0 ? 3 * mebibyte : 5000;
      const std::size_t write_offset = random() % (model.size() + 1000);
      const Bytes bytes(1 + random() % max_size, static_cast<char>(round));
      auto write =
          round % 4 == 0 ? file->write_durably(write_offset, bytes) : file->write(write_offset, bytes);
      EXPECT_TRUE(co_await write);
      const PageRetention retention = round % 20 == 0 ? PageRetention::evict : PageRetention::keep;
      EXPECT_TRUE(co_await file->write_back(write_offset, bytes.size(), retention));
      model.resize(std::max(model.size(), write_offset));
      model.replace(write_offset, bytes.size(), bytes);

      const std::size_t read_offset = random() % (model.size() + 1000);
      const std::size_t read_size = random() % max_size;
      const Result<Bytes> actual = co_await file->read(read_offset, read_size);
      EXPECT_TRUE(actual == model.substr(std::min(read_offset, model.size()), read_size)) << round;
    }
    EXPECT_TRUE(co_await file->sync());
    const Result<Bytes> whole_file = co_await read_whole_file(file_system, root + "/file");
    EXPECT_TRUE(whole_file == model);
  });
}

TEST_P(FileSystemContractTest, BackgroundReadsReturnTheContentsAndAreFreeIfCached) {
  run([&]() -> Task<> {
    Random random(1);
    const Bytes contents = co_await write_uncached_file(random);
    const auto file = co_await open_file("/file", OpenMode::read);
    const auto check_read = [&](std::uint64_t offset, std::size_t size) -> Task<> {
      const Result<Bytes> bytes = co_await run_in_class(SchedulingClass::backup, file->read(offset, size));
      EXPECT_TRUE(bytes == contents.substr(std::min(offset, contents.size()), size)) << offset;
    };
    const auto get_charged_bytes = [&] {
      return runtime.disk_scheduler.get_statistics()
          .classes[std::to_underlying(SchedulingClass::backup)]
          .cost.bytes;
    };
    co_await check_read(5000, 100);
    const std::uint64_t charged_bytes = get_charged_bytes();
    co_await check_read(5100, 1000);
    EXPECT_EQ(get_charged_bytes(), charged_bytes);
    co_await check_read(1, 4 * mebibyte);
    co_await check_read(contents.size() - 1, 10);
    co_await check_read(UINT64_MAX, 10);
  });
}

TEST_P(FileSystemContractTest, DirectReadsReturnTheContentsAndCacheNothing) {
  run([&]() -> Task<> {
    Random random(1);
    const Bytes contents = co_await write_uncached_file(random);
    const auto file = co_await open_file("/file", OpenMode::read);
    const auto check_read = [&](std::uint64_t offset, std::size_t size) -> Task<> {
      const Result<Bytes> bytes =
          co_await run_in_class(SchedulingClass::streaming, file->read_directly(offset, size));
      EXPECT_TRUE(bytes == contents.substr(std::min(offset, contents.size()), size)) << offset;
    };
    const std::uint64_t uncached_bytes = file->count_uncached_bytes(0, contents.size());
    co_await check_read(0, contents.size());
    for (int round = 0; round < 50; ++round) {
      const std::uint64_t offset = random() % contents.size();
      co_await check_read(offset, random() % std::min(contents.size() - offset, 300 * kibibyte));
    }
    EXPECT_GE(file->count_uncached_bytes(0, contents.size()), uncached_bytes);
    co_await check_read(contents.size() - 10, 5000);
    co_await check_read(contents.size() + 10, 5000);
  });
}

TEST_P(FileSystemContractTest, DurableAppendsKeepWhatPrecedesThem) {
  run([&]() -> Task<> {
    const auto file = co_await open_file("/log", OpenMode::create_new);
    EXPECT_TRUE(co_await file->allocate(0, mebibyte));
    Random random(1);
    for (const char use : {'a', 'b', 'c'}) {
      Bytes model(100, use);
      EXPECT_TRUE(co_await file->write_durably(0, model));
      for (int round = 1; round <= 40; ++round) {
        const std::size_t block_rest = File::append_block_bytes - (model.size() % File::append_block_bytes);
        const Bytes bytes(round % 8 == 0 ? block_rest : 1 + (random() % 9000),
                          static_cast<char>(round + use));
        EXPECT_TRUE(co_await file->append_durably(model.size(), bytes));
        model += bytes;
        if (round % 5 == 0) {
          model.back() = use;
          EXPECT_TRUE(co_await file->write(model.size() - 1, BytesView(&use, 1)));
        }
        const Result<Bytes> actual = co_await file->read(0, model.size());
        EXPECT_TRUE(actual == model) << round;
      }
    }
    const Result<FileStatus> status = co_await file_system.get_file_status(root + "/log");
    EXPECT_EQ(status.value().size_bytes, mebibyte);
  });
}

TEST_P(FileSystemContractTest, IsStoredIsFalseForOtherBytes) {
  run([&]() -> Task<> {
    const Bytes contents = Bytes(5000, 'x') + "frame" + Bytes(5000, 'y');
    const auto file = co_await open_file("/file", OpenMode::create_new);
    EXPECT_TRUE(co_await file->write_durably(0, contents));
    EXPECT_FALSE(co_await file->is_stored(5001, "frame"));
    EXPECT_FALSE(co_await file->is_stored(contents.size() - 1, "yy"));
    // A file system without direct reads cannot confirm any range.
    const bool has_direct_reads = co_await file->is_stored(0, "x");
    EXPECT_EQ(co_await file->is_stored(5000, "frame"), has_direct_reads);
    EXPECT_EQ(co_await file->is_stored(4000, BytesView(contents).substr(4000)), has_direct_reads);
    RecordProperty("has_direct_reads", has_direct_reads ? 1 : 0);
  });
}

TEST_P(FileSystemContractTest, ReadAcceptsAnyOffsetAndSize) {
  run([&]() -> Task<> {
    const Bytes contents(20 * mebibyte, 'x');
    const auto file = co_await open_file("/file", OpenMode::create_new);
    EXPECT_TRUE(co_await file->write(0, contents));
    const Result<Bytes> actual = co_await file->read(0, SIZE_MAX);
    EXPECT_TRUE(actual == contents);
    EXPECT_EQ(co_await file->read(UINT64_MAX, 10), "");
    EXPECT_EQ(co_await file->read(0, 0), "");
  });
}

TEST_P(FileSystemContractTest, ErrorsHaveCodeAndPath) {
  run([&]() -> Task<> {
    const std::string missing = root + "/missing";
    const std::string existing = root + "/existing";
    const auto is_not_found = FailsWith(ErrorCode::not_found, missing);
    EXPECT_TRUE(co_await write_file_atomically(file_system, existing, "x"));
    EXPECT_THAT(co_await file_system.open_file(missing, OpenMode::read), is_not_found);
    EXPECT_THAT(co_await file_system.open_file(missing, OpenMode::read_write), is_not_found);
    EXPECT_THAT(co_await file_system.open_file(missing + "/file", OpenMode::create_new), is_not_found);
    EXPECT_THAT(co_await file_system.get_file_status(missing), is_not_found);
    EXPECT_THAT(co_await file_system.remove_file(missing), is_not_found);
    EXPECT_THAT(co_await file_system.rename_file(missing, existing), is_not_found);
    EXPECT_THAT(co_await file_system.link_file(missing, root + "/link"), is_not_found);
    EXPECT_THAT(co_await file_system.list_directory(missing), is_not_found);
    EXPECT_THAT(co_await file_system.sync_directory(missing), is_not_found);
    EXPECT_THAT(co_await file_system.get_space(missing), is_not_found);

    const auto is_existing = FailsWith(ErrorCode::already_exists, existing);
    EXPECT_THAT(co_await file_system.open_file(existing, OpenMode::create_new), is_existing);
    EXPECT_THAT(co_await file_system.link_file(existing, existing), is_existing);
    EXPECT_THAT(co_await file_system.create_directories(existing), is_existing);

    const auto file = co_await open_file("/existing", OpenMode::read);
    EXPECT_THAT(co_await file->write(0, "y"), FailsWith(ErrorCode::io, existing));
    co_await file->close();
    EXPECT_THAT(co_await file->read(0, 1), FailsWith(ErrorCode::io, existing));
  });
}

TEST_P(FileSystemContractTest, LinksShareAnInodeThatOutlivesItsNames) {
  run([&]() -> Task<> {
    const auto file = co_await open_file("/a", OpenMode::create_new);
    EXPECT_TRUE(co_await file_system.link_file(root + "/a", root + "/b"));
    EXPECT_TRUE(co_await file->write(0, "data"));
    const FileStatus original = (co_await file_system.get_file_status(root + "/a")).value();
    const FileStatus link = (co_await file_system.get_file_status(root + "/b")).value();
    EXPECT_EQ(link.inode, original.inode);
    EXPECT_EQ(link.link_count, 2);
    EXPECT_EQ(link.size_bytes, 4);
    EXPECT_TRUE(co_await file_system.remove_file(root + "/a"));
    EXPECT_TRUE(co_await file_system.remove_file(root + "/b"));
    EXPECT_EQ(co_await file->read(0, 10), "data");
  });
}

TEST_P(FileSystemContractTest, AllocateAppendsZeros) {
  run([&]() -> Task<> {
    const auto file = co_await open_file("/a", OpenMode::create_new);
    EXPECT_TRUE(co_await file->write(0, "data"));
    EXPECT_TRUE(co_await file->allocate(4, 10'000));
    EXPECT_EQ(co_await file->read(0, mebibyte), "data" + Bytes(10'000, '\0'));
    EXPECT_TRUE(co_await file->truncate(3));
    EXPECT_EQ(co_await file->read(0, mebibyte), "dat");
  });
}

TEST_P(FileSystemContractTest, GradualRemovalKeepsTheContentsForAnotherLink) {
  run([&]() -> Task<> {
    const Bytes contents((3 * mebibyte) + 1, 'x');
    EXPECT_TRUE(co_await write_file_atomically(file_system, root + "/a", contents));
    EXPECT_TRUE(co_await file_system.link_file(root + "/a", root + "/b"));
    EXPECT_TRUE(co_await file_system.remove_file_gradually(root + "/a"));
    const Result<Bytes> linked_contents = co_await read_whole_file(file_system, root + "/b");
    EXPECT_TRUE(linked_contents == contents);
    EXPECT_TRUE(co_await file_system.remove_file_gradually(root + "/b"));
    EXPECT_THAT((co_await file_system.list_directory(root)).value(), ElementsAre());
    EXPECT_THAT(co_await file_system.remove_file_gradually(root + "/b"), FailsWith(ErrorCode::not_found));
  });
}

TEST_P(FileSystemContractTest, ListsSortedNamesOfFilesAndDirectories) {
  run([&]() -> Task<> {
    EXPECT_TRUE(co_await file_system.create_directories(root + "/b/nested/"));
    EXPECT_TRUE(co_await file_system.create_directories(root + "//b/./nested"));
    EXPECT_TRUE(co_await write_file_atomically(file_system, root + "/c", ""));
    EXPECT_TRUE(co_await write_file_atomically(file_system, root + "/b/nested/a", ""));
    EXPECT_TRUE(co_await file_system.rename_file(root + "/b/nested/a", root + "/a"));
    EXPECT_THAT((co_await file_system.list_directory(root)).value(), ElementsAre("a", "b", "c"));
    EXPECT_THAT((co_await file_system.list_directory(root + "/b/nested")).value(), ElementsAre());
    const FileSystemSpace space = (co_await file_system.get_space(root)).value();
    EXPECT_GT(space.available_bytes, 0);
    EXPECT_GE(space.capacity_bytes, space.available_bytes);
  });
}

TEST_P(FileSystemContractTest, VisitsEachNameOnceWhileTheVisitorRemovesThem) {
  run([&]() -> Task<> {
    for (int index = 0; index < 2100; ++index) {
      const auto file = co_await open_file(fmt::format("/{}", index), OpenMode::create_new);
      co_await file->close();
    }
    const auto remove_files = [&](std::vector<std::string> names) -> Task<Result<>> {
      for (const std::string& name : names) {
        CO_RETURN_IF_ERROR(co_await file_system.remove_file(root + "/" + name));
      }
      co_return {};
    };
    EXPECT_TRUE(co_await file_system.visit_directory(root, remove_files));
    EXPECT_THAT((co_await file_system.list_directory(root)).value(), ElementsAre());
    EXPECT_THAT(co_await file_system.visit_directory(root + "/missing", remove_files),
                FailsWith(ErrorCode::not_found));
  });
}

TEST_P(FileSystemContractTest, AtomicWriteReplacesFileAndStaleTemporaryFile) {
  run([&]() -> Task<> {
    EXPECT_TRUE(co_await write_file_atomically(file_system, root + "/file", "first"));
    EXPECT_TRUE(co_await write_file_atomically(file_system, root + "/file.tmp", "stale contents"));
    const auto old_file = co_await open_file("/file", OpenMode::read);
    EXPECT_TRUE(co_await write_file_atomically(file_system, root + "/file", "second"));
    EXPECT_EQ(co_await read_whole_file(file_system, root + "/file"), "second");
    EXPECT_EQ(co_await old_file->read(0, 10), "first");
    EXPECT_THAT((co_await file_system.list_directory(root)).value(), ElementsAre("file"));
  });
}

TEST_P(FileSystemContractTest, ConcurrentOperationsCanExceedTheRingSize) {
  run([&]() -> Task<> {
    const auto file = co_await open_file("/file", OpenMode::create_new);
    const auto offsets = std::views::iota(0, 5000);
    EXPECT_TRUE(co_await for_each_concurrently(offsets, offsets.size(), [&](int offset) -> Task<Result<>> {
      const Bytes byte(1, static_cast<char>(offset));
      CO_RETURN_IF_ERROR(co_await file->write(offset, byte));
      EXPECT_EQ(co_await file->read(offset, 1), byte);
      co_return (co_await file_system.get_space(root)).transform([](auto) {});
    }));
  });
}

INSTANTIATE_FOR_ALL_ENVIRONMENTS(FileSystemContractTest);

TEST(PathTest, SplitsNormalizedPath) {
  const auto describe_parts = [](std::string_view path) {
    const PathParts parts = split_path(path);
    return parts.directory + "|" + parts.name;
  };
  EXPECT_EQ(describe_parts("/a//b/./c/"), "/a/b|c");
  EXPECT_EQ(describe_parts("/a"), "/|a");
  EXPECT_EQ(describe_parts("/"), "/|");
  EXPECT_EQ(describe_parts("./a"), ".|a");
  EXPECT_EQ(describe_parts("../a"), "..|a");
  EXPECT_EQ(describe_parts(""), ".|.");
}

}  // namespace
}  // namespace tabletdb
