// Writes a backup of the table fleet.positions of `tabletdb bench`, as if its vehicles had reported for many
// days and each day had been compacted. It uses the production SSTable writer, and is about ten times as fast
// as inserts. tools/bench/tablet_sizes restores it to fill a cluster.

#include <atomic>
#include <filesystem>
#include <future>

#include <CLI/CLI.hpp>

#include "backup/objects/backup_manifest.h"
#include "backup/store/store_factory.h"
#include "bench/write_history.h"
#include "cli/s3_client.h"
#include "runtime/real_machine.h"
#include "storage/table/sstable_writer.h"
#include "tests/sstable/position_rows.h"

namespace tabletdb {
namespace {

constexpr std::uint32_t key_column_count = 3;
// The value columns have ids in the order of their names. This is the order of Workload::append_row().
constexpr std::array value_column_indexes{2, 3, 5, 1, 0, 4};

struct Options {
  std::string location;
  std::string state_path;
  bench::Workload workload;
  std::uint32_t state_vehicle_count = 0;
  std::uint32_t day_count = 90;
  std::uint32_t tablet_depth = 2;
  std::size_t thread_count = 1;
};

TableSchema create_positions_schema(const Options& options, Random& random) {
  TableSchema schema{TableId::generate(random), "fleet", "positions"};
  const auto add_column = [&](std::string name, TypeKind type, ColumnKind kind = ColumnKind::regular) {
    schema.columns.push_back({ColumnId{schema.next_column_id++}, std::move(name), {type}, kind});
  };
  add_column("vehicle_id", TypeKind::bigint, ColumnKind::partition_key);
  add_column("day", TypeKind::int32, ColumnKind::partition_key);
  add_column("ts", TypeKind::timestamp, ColumnKind::clustering);
  add_column("fuel", TypeKind::float32);
  add_column("heading", TypeKind::smallint);
  add_column("lat", TypeKind::float64);
  add_column("lon", TypeKind::float64);
  add_column("odometer", TypeKind::bigint);
  add_column("speed", TypeKind::float32);
  schema.options.compaction.strategy = CompactionStrategy::time_window;
  schema.options.initial_tablet_count = 1U << options.tablet_depth;
  schema.options.target_tablet_bytes = 4 * gibibyte;
  return schema;
}

storage::RowSlice generate_partition_rows(const bench::Workload& workload, bench::RowKey first) {
  const auto rows = std::make_shared<storage::RowColumns>();
  for (std::uint32_t index = 0; index < value_column_indexes.size(); ++index) {
    rows->columns.push_back({ColumnId{key_column_count + index}});
  }
  const DataType timestamp_type{TypeKind::timestamp};
  Bytes values;
  Bytes clustering_key;
  for (bench::RowKey key = first; key.sequence < first.sequence + workload.rows_per_partition;
       ++key.sequence) {
    values.clear();
    clustering_key.clear();
    ByteWriter writer(values);
    workload.append_row(writer, key);
    workload.append_write_timestamp(writer, key);
    ByteReader reader(values);
    const auto read_value = [&] { return reader.read_raw(reader.read_big_endian<std::uint32_t>()); };
    append_comparable(clustering_key, timestamp_type, read_value());
    rows->clustering_keys.append(clustering_key);
    for (const int index : value_column_indexes) {
      rows->columns[index].values.append(read_value());
    }
    rows->markers.push_back({ByteReader(read_value()).read_big_endian<Timestamp>()});
  }
  return {rows, 0, workload.rows_per_partition};
}

// Returns nothing if no vehicle has its partition of that day in `range`. The tail is the whole file.
std::optional<storage::FinishedSSTable> encode_day(const bench::Workload& workload, std::uint32_t day_index,
                                                   TabletRange range, Random& random) {
  std::map<PartitionKey, bench::RowKey> partitions;
  for (std::uint32_t vehicle = 0; vehicle < workload.vehicle_count; ++vehicle) {
    const bench::RowKey first{{.vehicle = vehicle}, day_index * workload.rows_per_partition};
    Bytes values;
    ByteWriter writer(values);
    workload.append_partition_key(writer, first);
    if (PartitionKey key = *encode_partition_key(storage::split_values(values)); range.contains(key.token)) {
      partitions.emplace(std::move(key), first);
    }
  }
  storage::SSTableWriter writer(FileId::generate(random), FileId::generate(random));
  for (const auto& [key, first] : partitions) {
    writer.add_chunk({{key}, std::nullopt, {generate_partition_rows(workload, first)}});
  }
  return writer.is_empty() ? std::nullopt : std::optional(writer.finish());
}

class BackupGenerator {
 public:
  BackupGenerator(RealMachine& machine, const Options& options)
      : machine_(machine),
        options_(options),
        s3_client_(cli::create_s3_client(machine.get_http_client())),
        files_(std::size_t{options.day_count} << options.tablet_depth) {}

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
    return run_on_shard(0, &BackupGenerator::write_manifest_and_state);
  }

 private:
  using Step = Task<Result<>> (BackupGenerator::*)(Runtime&, backup::ObjectStore&);

  Result<> run_on_shard(std::size_t shard_index, Step step) {
    Runtime& runtime = *machine_.get_runtimes()[shard_index];
    backup::StoreFactory stores({s3_client_.get(), AwsCredentials{cli::read_aws_region()},
                                 backup::create_fixed_opener(runtime.file_system)},
                                {fmt::format("generator-{}", shard_index), runtime.random()});
    ASSIGN_OR_RETURN(const auto store,
                     stores.open_store(options_.location, backup::LocationPresence::optional));
    Result<> result;
    machine_.run_blocking(shard_index, [&]() -> Task<> {
      Task<Result<>> task = (this->*step)(runtime, *store);
      result = co_await task;
    });
    return result;
  }

  [[nodiscard]] TabletRange get_range(std::size_t file_index) const {
    return {static_cast<std::uint8_t>(options_.tablet_depth), file_index / options_.day_count};
  }

  Task<Result<>> write_files(Runtime& runtime, backup::ObjectStore& store) {
    for (std::size_t index = next_file_index_++; index < files_.size(); index = next_file_index_++) {
      if (auto file =
              encode_day(options_.workload, index % options_.day_count, get_range(index), runtime.random)) {
        files_[index] = file->info;
        CO_RETURN_IF_ERROR(
            co_await store.put_whole_object(backup::get_file_key(file->info.id), std::move(file->tail), {}));
      }
    }
    co_return {};
  }

  Task<Result<>> write_manifest_and_state(Runtime& runtime, backup::ObjectStore& store) {
    backup::BackupManifest manifest{.id = BackupId::generate(runtime.random),
                                    .start_time = runtime.executor.get_wall_time()};
    backup::TableBackup& table =
        manifest.tables.emplace_back(create_positions_schema(options_, runtime.random));
    manifest.keyspaces[table.schema.keyspace] = {
        .name = table.schema.keyspace,
        .replication_factor = 3,
        .replication = {{"class", "org.apache.cassandra.locator.SimpleStrategy"},
                        {"replication_factor", "3"}}};
    for (std::size_t first = 0; first < files_.size(); first += options_.day_count) {
      std::vector files(std::from_range, std::span(files_).subspan(first, options_.day_count));
      std::erase(files, storage::FileInfo());
      table.ranges.push_back(get_range(first));
      table.captures.push_back({.range = get_range(first), .files = backup::FileList(files)});
    }
    CO_RETURN_IF_ERROR(co_await backup::write_manifest(
        store, backup::get_manifest_key(manifest.id, manifest.start_time), manifest, {}));
    const Bytes state = create_history().serialize();
    const std::string path = std::filesystem::absolute(options_.state_path);
    co_return co_await write_file_atomically(runtime.file_system, path, state);
  }

  [[nodiscard]] bench::WriteHistory create_history() const {
    bench::Workload workload = options_.workload;
    workload.vehicle_count = std::min(workload.vehicle_count, options_.state_vehicle_count);
    bench::WriteHistory history(workload);
    for (std::uint32_t vehicle = 0; vehicle < workload.vehicle_count; ++vehicle) {
      bench::SeriesHistory& series = history.get_series({.vehicle = vehicle});
      series.reserve_rows(options_.day_count * workload.rows_per_partition);
      for (std::uint32_t sequence = 0; sequence < series.get_end(); ++sequence) {
        series.mark_sent(sequence);
        series.mark_acknowledged(sequence);
      }
    }
    return history;
  }

  RealMachine& machine_;
  const Options& options_;
  std::shared_ptr<HttpClient> s3_client_;
  std::vector<storage::FileInfo> files_;  // By tablet, then by day. Each is written by one thread.
  std::atomic<std::size_t> next_file_index_ = 0;
};

Result<> generate_backup(const Options& options) {
  ASSIGN_OR_RETURN(const auto machine, RealMachine::create({.shard_count = options.thread_count},
                                                           Logger::create_asynchronous(LogLevel::warning)));
  return BackupGenerator(*machine, options).write_backup();
}

}  // namespace
}  // namespace tabletdb

int main(int argument_count, char** arguments) {
  tabletdb::Options options;
  CLI::App app("Writes a backup of fleet.positions with one SSTable for each tablet and day");
  app.add_option("--location", options.location, "Directory or S3 location of the backup")->required();
  app.add_option("--state", options.state_path, "State file to write for `tabletdb bench`")->required();
  app.add_option("--state-vehicles", options.state_vehicle_count, "The state covers only this many vehicles")
      ->required()
      ->check(CLI::PositiveNumber);
  app.add_option("--vehicles", options.workload.vehicle_count)->required()->check(CLI::PositiveNumber);
  app.add_option("--days", options.day_count)->check(CLI::Range(1, 10'000));
  app.add_option("--tablet-depth", options.tablet_depth, "There are 2^depth tablets")
      ->check(CLI::Range(0, 10));
  app.add_option("--threads", options.thread_count)->check(CLI::Range(1, 256));
  CLI11_PARSE(app, argument_count, arguments);
  if (const tabletdb::Result<> result = tabletdb::generate_backup(options); !result) {
    fmt::println(stderr, "error: {}", result.error());
    return 1;
  }
  return 0;
}
