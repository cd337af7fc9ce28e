// Writes a backup of the table fleet.positions of `tabletdb bench`, as if its vehicles had reported for many
// days and each day had been compacted. It uses the production SSTable writer, and is about ten times as fast
// as inserts. tools/bench/tablet_sizes and tools/bench/model restore it to fill a cluster.

#include <atomic>
#include <filesystem>
#include <future>

#include <CLI/CLI.hpp>

#include "backup/objects/backup_manifest.h"
#include "backup/store/store_factory.h"
#include "benchmarks/position_backup/position_archive.h"
#include "cli/s3_client.h"
#include "runtime/real_machine.h"
#include "storage/table/sstable_writer.h"

namespace tabletdb {
namespace {

struct Options {
  std::vector<std::string> locations;
  std::string state_path;
  ArchiveOptions archive;
  std::uint32_t state_vehicle_count = std::numeric_limits<std::uint32_t>::max();
  std::uint32_t tablet_depth = 2;
  std::uint64_t target_tablet_bytes = 4 * gibibyte;
  std::size_t thread_count = 1;
};

class BackupGenerator {
 public:
  BackupGenerator(RealMachine& machine, const Options& options)
      : machine_(machine),
        options_(options),
        archive_(options.archive),
        s3_client_(cli::create_s3_client(machine.get_http_client())),
        files_(std::size_t{options.archive.day_count} << options.tablet_depth) {}

  Result<> write_backup_and_state() {
    if (!options_.locations.empty()) {
      RETURN_IF_ERROR(write_backup());
    }
    if (options_.state_path.empty()) {
      return {};
    }
    const Bytes state = archive_.create_history(options_.state_vehicle_count).serialize();
    const std::string path = std::filesystem::absolute(options_.state_path);
    Result<> result;
    machine_.run_blocking(0, [&]() -> Task<> {
      result = co_await write_file_atomically(machine_.get_runtimes()[0]->file_system, path, state);
    });
    return result;
  }

 private:
  using Step = Task<Result<>> (BackupGenerator::*)(Runtime&, backup::ObjectStore&);

  Result<> write_backup() {
    std::vector<std::future<Result<>>> results;
    results.reserve(options_.thread_count);
    for (std::size_t index = 0; index < options_.thread_count; ++index) {
      results.push_back(std::async(std::launch::async, &BackupGenerator::run_on_shard, this, index,
                                   &BackupGenerator::write_files));
    }
    for (auto& result : results) {
      RETURN_IF_ERROR(result.get());
    }
    return run_on_shard(0, &BackupGenerator::write_manifest);
  }

  Result<> run_on_shard(std::size_t shard_index, Step step) {
    Runtime& runtime = *machine_.get_runtimes()[shard_index];
    backup::StoreFactory stores({s3_client_.get(), AwsCredentials{cli::read_aws_region()},
                                 backup::create_fixed_opener(runtime.file_system)},
                                {fmt::format("generator-{}", shard_index), runtime.random()});
    const std::string& location = options_.locations[shard_index % options_.locations.size()];
    ASSIGN_OR_RETURN(const auto store, stores.open_store(location, backup::LocationPresence::optional));
    Result<> result;
    machine_.run_blocking(shard_index, [&]() -> Task<> {
      Task<Result<>> task = (this->*step)(runtime, *store);
      result = co_await task;
    });
    return result;
  }

  [[nodiscard]] TabletRange get_range(std::size_t tablet_index) const {
    return {static_cast<std::uint8_t>(options_.tablet_depth), tablet_index};
  }

  Task<Result<>> write_files(Runtime& runtime, backup::ObjectStore& store) {
    const std::uint32_t day_count = options_.archive.day_count;
    for (std::uint32_t day = next_day_++; day < day_count; day = next_day_++) {
      const std::vector<PartitionWrite> writes = archive_.list_writes(day);
      auto write = writes.begin();
      for (std::size_t tablet = 0; write != writes.end(); ++tablet) {
        storage::SSTableWriter writer(FileId::generate(runtime.random), FileId::generate(runtime.random));
        for (; write != writes.end() && get_range(tablet).contains(write->key.token); ++write) {
          writer.add_chunk(archive_.generate_chunk(*write));
        }
        if (!writer.is_empty()) {
          storage::FinishedSSTable file = writer.finish();
          files_[(tablet * day_count) + day] = file.info;
          CO_RETURN_IF_ERROR(
              co_await store.put_whole_object(backup::get_file_key(file.info.id), std::move(file.tail), {}));
        }
      }
    }
    co_return {};
  }

  Task<Result<>> write_manifest(Runtime& runtime, backup::ObjectStore& store) {
    backup::BackupManifest manifest{.id = BackupId::generate(runtime.random),
                                    .start_time = runtime.executor.get_wall_time()};
    backup::TableBackup& table = manifest.tables.emplace_back(archive_.create_schema(runtime.random));
    table.schema.options.initial_tablet_count = 1U << options_.tablet_depth;
    table.schema.options.target_tablet_bytes = options_.target_tablet_bytes;
    if (table.schema.options.default_ttl > 0s) {
      table.lifetime_bound = table.schema.options.default_ttl + 1s;
    }
    manifest.keyspaces[table.schema.keyspace] = {
        .name = table.schema.keyspace,
        .replication_factor = 3,
        .replication = {{"class", "org.apache.cassandra.locator.SimpleStrategy"},
                        {"replication_factor", "3"}}};
    const std::size_t day_count = options_.archive.day_count;
    for (std::size_t tablet = 0; tablet < files_.size() / day_count; ++tablet) {
      std::vector files(std::from_range, std::span(files_).subspan(tablet * day_count, day_count));
      std::erase(files, storage::FileInfo());
      table.ranges.push_back(get_range(tablet));
      table.captures.push_back({.range = get_range(tablet), .files = backup::FileList(files)});
    }
    const VersionGate gate(2);  // So that the baseline release can restore it too.
    CO_RETURN_IF_ERROR(co_await backup::write_manifest(
        store, backup::get_manifest_key(manifest.id, manifest.start_time), manifest, gate, {}));
    co_return {};
  }

  RealMachine& machine_;
  const Options& options_;
  PositionArchive archive_;
  std::shared_ptr<HttpClient> s3_client_;
  std::vector<storage::FileInfo> files_;  // By tablet, then by day. Each is written by one thread.
  std::atomic<std::uint32_t> next_day_ = 0;
};

Result<> generate_backup(const Options& options) {
  ASSIGN_OR_RETURN(const auto machine, RealMachine::create({.shard_count = options.thread_count},
                                                           Logger::create_asynchronous(LogLevel::warning)));
  return BackupGenerator(*machine, options).write_backup_and_state();
}

}  // namespace
}  // namespace tabletdb

int main(int argument_count, char** arguments) {
  tabletdb::Options options;
  CLI::App app("Writes a backup of fleet.positions with one SSTable for each tablet and day");
  CLI::Option_group* outputs = app.add_option_group("Outputs");
  outputs->add_option("--location", options.locations,
                      "Directory or S3 location of the backup; repeat it for each endpoint of one store");
  outputs->add_option("--state", options.state_path, "State file to write for `tabletdb bench`");
  outputs->require_option();
  app.add_option("--first-vehicle", options.archive.workload.first_vehicle_id, "The lowest vehicle_id");
  app.add_option("--state-vehicles", options.state_vehicle_count, "The state covers only this many vehicles")
      ->check(CLI::PositiveNumber);
  app.add_option("--vehicles", options.archive.workload.vehicle_count)
      ->required()
      ->check(CLI::PositiveNumber);
  app.add_option("--days", options.archive.day_count)->check(CLI::Range(1, 10'000));
  app.add_option("--rows-per-partition", options.archive.workload.rows_per_partition)
      ->check(CLI::Range(1U, tabletdb::bench::Workload::max_rows_per_partition));
  app.add_flag("--corrections", options.archive.has_corrections, "Adds 5% late rows, and some deletions");
  app.add_option("--first-expiry", options.archive.first_expiry_seconds,
                 "Sets a TTL, with which the first day has expired at this Unix time")
      ->check(CLI::Range(std::int64_t{1'750'000'000}, std::int64_t{2'300'000'000}));
  app.add_option("--target-tablet-bytes", options.target_tablet_bytes, "0 derives it from the disk capacity");
  app.add_option("--tablet-depth", options.tablet_depth, "There are 2^depth tablets")
      ->check(CLI::Range(0, 15));
  app.add_option("--threads", options.thread_count)->check(CLI::Range(1, 256));
  CLI11_PARSE(app, argument_count, arguments);
  if (const tabletdb::Result<> result = tabletdb::generate_backup(options); !result) {
    fmt::println(stderr, "error: {}", result.error());
    return 1;
  }
  return 0;
}
