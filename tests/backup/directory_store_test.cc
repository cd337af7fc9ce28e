#include "backup/store/directory_store.h"

#include "tests/backup/backup_cluster.h"

namespace tabletdb::backup {
namespace {

// The store is on the writer's own disk, which loses power before operation `crash_index` or after the put.
void put_with_power_loss(std::uint64_t seed, int crash_index) {
  const std::string host = "10.0.0.1";
  const Bytes old_contents(5000, 'o');
  const Bytes new_contents(9000, 'n');
  simulation::Simulation simulation(seed);
  simulation::SimulatedDisk& disk = simulation.get_disk(host);
  const auto put_object = [&](simulation::SimulatedProcess& process, const std::string& key,
                              const Bytes& contents) {
    Runtime& runtime = process.get_runtime();
    WriterIdentity writer{.name = "writer", .run_id = runtime.random()};
    DirectoryStore store(runtime.file_system, "/backups", writer);
    return simulation.run(runtime.executor, [&] { return store.put_whole_object(key, contents, {}); });
  };
  simulation::SimulatedProcess& process = simulation.start_process(host);
  require(put_object(process, "files/a", old_contents));
  disk.set_fault_hook([&](std::string_view, const std::string&) {
    if (crash_index-- == 0) {
      process.crash();
    }
    return Result<>();
  });
  const Result<> result = put_object(process, "files/a", new_contents);
  crash_index = -1;
  if (!process.has_crashed()) {
    process.crash();
  }

  const Bytes contents = require(disk.get_file_contents("/backups/files/a"));
  EXPECT_TRUE(contents == new_contents || (!result && contents == old_contents));
  require(put_object(simulation.start_process(host), "files/b", "b"));
  EXPECT_THAT(disk.list_files("/backups"), testing::ElementsAre("/backups/files/a", "/backups/files/b"));
}

TEST(DirectoryStore, PutIsAtomicAndDurableAndLeavesNoTemporaryFile) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    put_with_power_loss(seed, static_cast<int>(seed % 8));
  }
}

}  // namespace
}  // namespace tabletdb::backup
