// Fills the storage engines of several nodes on a real disk with incompressible rows, and prints the speed
// and the write amplification.

#include <filesystem>
#include <thread>

#include <CLI/CLI.hpp>

#include "base/codec.h"
#include "runtime/real_machine.h"
#include "storage/shard_storage.h"

namespace tabletdb::storage {
namespace {

struct Options {
  std::string directory;
  std::size_t shard_count = 12;
  std::uint64_t shard_mebibytes = 128;
  std::size_t replica_count = 100;
  std::size_t value_bytes = 1000;
  std::size_t concurrency = 64;
};

Partition create_row(Runtime& runtime, std::size_t value_bytes) {
  const std::uint64_t device = runtime.random() % 10'000;
  const Liveness liveness{runtime.executor.get_wall_time().time_since_epoch().count()};
  Row row{.clustering_key = "r" + encode(liveness.timestamp),
          .marker = liveness,
          .cells = {{.liveness = liveness}}};
  while (row.cells[0].value.size() < value_bytes) {
    ByteWriter(row.cells[0].value).write_little_endian(runtime.random());
  }
  const Bytes key = encode(device);
  return {.key = {compute_token(key), key}, .rows = {std::move(row)}};
}

Task<Result<>> fill_storage(Runtime& runtime, ShardStorage& storage, const Options& options) {
  std::vector<std::shared_ptr<TabletReplica>> replicas(options.replica_count);
  for (auto& replica : replicas) {
    CO_ASSIGN_OR_RETURN(
        replica, co_await storage.create_replica({.incarnation = IncarnationId::generate(runtime.random)}));
    replica->get_compactions().set_paused(false);
  }
  const std::uint64_t row_count = options.shard_mebibytes * mebibyte * 80 / 100 / (options.value_bytes + 20);
  const auto write_row = [&](std::uint64_t /*index*/) -> Task<Result<>> {
    TabletReplica& replica = *replicas[runtime.random() % replicas.size()];
    const Bytes row = encode(create_row(runtime, options.value_bytes));
    const std::array inputs{WriteInput{replica.get_descriptor().incarnation, row}};
    CO_ASSIGN_OR_RETURN(auto logged_writes, co_await storage.log_writes(inputs, no_deadline));
    CO_ASSIGN_OR_RETURN(LoggedWrite write, std::move(logged_writes.front()));
    co_return replica.apply(std::move(write));
  };
  const TimePoint start_time = runtime.executor.get_time();
  CO_RETURN_IF_ERROR(co_await for_each_concurrently(std::views::iota(std::uint64_t{0}, row_count),
                                                    options.concurrency, write_row));
  const std::chrono::duration<double> duration = runtime.executor.get_time() - start_time;
  const StorageStatistics statistics = storage.get_statistics();
  fmt::println(
      "{:.1f} s, {:.0f} writes/s, {} flushes, {} compactions, {:.2f} bytes compacted per byte flushed, {} "
      "files",
      duration.count(), row_count / duration.count(), statistics.flush_count, statistics.compaction_count,
      static_cast<double>(statistics.compacted_bytes) / static_cast<double>(statistics.flushed_bytes),
      std::ranges::fold_left(std::views::transform(replicas, &TabletReplica::get_file_count), 0UZ,
                             std::plus()));
  co_return {};
}

Task<Result<>> run_shard(Runtime& runtime, std::string directory, const Options& options) {
  DiskBudget budget(options.shard_mebibytes * mebibyte);
  const StorageOptions storage_options{std::move(directory)};
  CO_ASSIGN_OR_RETURN(const auto storage, co_await ShardStorage::open(runtime, budget, storage_options));
  const Result<> result = co_await fill_storage(runtime, *storage, options);
  co_await storage->close();
  co_return result;
}

Result<> run_benchmark(const Options& options) {
  ASSIGN_OR_RETURN(const auto machine, RealMachine::create({options.shard_count},
                                                           Logger::create_asynchronous(LogLevel::warning)));
  std::vector<Result<>> results(options.shard_count);
  std::vector<std::jthread> threads;
  threads.reserve(options.shard_count);
  for (std::size_t index = 0; index < options.shard_count; ++index) {
    threads.emplace_back([&, index] {
      machine->run_blocking(index, [&]() -> Task<> {
        results[index] = co_await run_shard(*machine->get_runtimes()[index],
                                            fmt::format("{}/shard-{}", options.directory, index), options);
      });
    });
  }
  threads.clear();
  std::filesystem::remove_all(options.directory);
  const auto failure = std::ranges::find(results, false, &Result<>::has_value);
  return failure == results.end() ? Result<>() : *failure;
}

}  // namespace
}  // namespace tabletdb::storage

int main(int argument_count, char** arguments) {
  tabletdb::storage::Options options;
  CLI::App application("Fills shards to about 85% and prints one line for each.");
  application.option_defaults()->always_capture_default();
  application.add_option("directory", options.directory, "Created, and removed at the end")
      ->required()
      ->check(CLI::NonexistentPath);
  application.add_option("--shards", options.shard_count)->check(CLI::PositiveNumber);
  application.add_option("--shard-mebibytes", options.shard_mebibytes);
  application.add_option("--replicas", options.replica_count, "For each shard")->check(CLI::PositiveNumber);
  application.add_option("--value-bytes", options.value_bytes);
  application.add_option("--concurrency", options.concurrency, "For each shard")->check(CLI::PositiveNumber);
  CLI11_PARSE(application, argument_count, arguments);
  if (const auto result = tabletdb::storage::run_benchmark(options); !result) {
    fmt::println(stderr, "{}", result.error());
    return 1;
  }
}
