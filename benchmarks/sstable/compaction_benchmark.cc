// The CPU cost of a major compaction and of a split on one core, through the whole storage engine.

#include <ctime>
#include <filesystem>

#include <CLI/CLI.hpp>
#include <mimalloc-new-delete.h>

#include "base/codec.h"
#include "model/reconcile.h"
#include "runtime/real_machine.h"
#include "storage/shard_storage.h"
#include "tests/sstable/position_rows.h"

namespace tabletdb::storage {
namespace {

struct Options {
  std::string directory;
  bool is_mixed = false;
  std::uint32_t window_count = 1;
  std::uint32_t flush_count = 6;
  std::uint32_t partition_count = 3000;
  std::uint32_t rows_per_flush = 100;
};

constexpr std::uint32_t ttl_seconds = 365 * 86'400;

class CompactionBenchmark {
 public:
  CompactionBenchmark(Runtime& runtime, ShardStorage& storage, const Options& options)
      : runtime_(runtime), storage_(storage), options_(options) {}

  Task<Result<>> run() {
    CO_ASSIGN_OR_RETURN(replica_, co_await storage_.create_replica(
                                      {.incarnation = IncarnationId::generate(runtime_.random)}));
    if (!options_.is_mixed) {
      replica_->get_compactions().set_options({CompactionStrategy::time_window, 24h});
    }
    for (std::uint32_t index = 0; index < options_.window_count * options_.flush_count; ++index) {
      CO_RETURN_IF_ERROR(co_await write_file(index / options_.flush_count, index % options_.flush_count));
    }
    replica_->get_compactions().request_major();
    replica_->get_compactions().set_paused(false);
    CO_RETURN_IF_ERROR(
        co_await measure("major", [&] { return !replica_->get_compactions().is_major_pending(); }));
    replica_->get_compactions().set_paused(true);
    CO_RETURN_IF_ERROR(co_await replica_->begin_split());
    replica_->get_compactions().set_paused(false);
    co_return co_await measure("split", [&] { return replica_->is_split_ready(); });
  }

 private:
  // One row in 20 arrives in the next file of its window.
  [[nodiscard]] std::uint32_t get_flush_index(std::uint32_t partition, std::uint32_t row) const {
    const bool is_late = (((partition * 7919) + row) * 0x9E3779B9U >> 16) % 20 == 0;
    return std::min((row / options_.rows_per_flush) + (is_late ? 1 : 0), options_.flush_count - 1);
  }

  Bytes draw_text(std::size_t word_count) {
    Bytes text;
    for (std::size_t index = 0; index < word_count; ++index) {
      const std::uint64_t rank = 1 + (random_() % (1 + (random_() % 5000)));
      text += fmt::format("{:x} ", rank * 0x9E3779B97F4A7C15 >> (32 + (rank % 6 * 4)));
    }
    return text;
  }

  // A name, an optional comment, a number and a map. One row in ten overwrites an earlier one.
  Row draw_mixed_row(std::uint32_t index, Timestamp timestamp) {
    const Liveness liveness{timestamp};
    const std::uint64_t key = random_() % 10 == 0 ? random_() % (index + 1) : index;
    Row row{fmt::format("item-{:x}", key * 2'654'435'761), liveness};
    const auto add_value = [&](std::uint32_t column, Bytes path, Bytes value) {
      row.cells.push_back({ColumnId{column}, CellKind::value, liveness, std::move(path), std::move(value)});
    };
    add_value(2, {}, draw_text(2));
    if (random_() % 2 == 0) {
      add_value(3, {}, draw_text(1 + (random_() % 12)));
    }
    add_value(4, {}, fmt::format("{:08}", random_() % 100'000));
    row.cells.push_back(
        {ColumnId{5}, CellKind::collection_deleted, {timestamp - 1, 0, convert_to_wall_seconds(timestamp)}});
    for (std::uint64_t count = random_() % 4; count > 0; --count) {
      add_value(5, fmt::format("tag{}", random_() % 20), draw_text(1));
    }
    return row;
  }

  Task<Result<>> write_file(std::uint32_t window, std::uint32_t flush_index) {
    const bench::Workload workload{.rows_per_partition = options_.flush_count * options_.rows_per_flush};
    const auto day = std::chrono::floor<std::chrono::days>(runtime_.executor.get_wall_time()) -
                     std::chrono::days(options_.window_count - window);
    for (std::uint32_t vehicle = 0; vehicle < options_.partition_count; ++vehicle) {
      const Bytes key = encode(std::pair(vehicle, window));
      Partition partition{{compute_token(key), key}};
      for (std::uint32_t index = 0; index < workload.rows_per_partition; ++index) {
        if (get_flush_index(vehicle, index) == flush_index) {
          const Timestamp timestamp = WallTime(day + (index * 1s)).time_since_epoch().count() +
                                      static_cast<Timestamp>(random_() % 100'000);
          const bench::RowKey row{{.vehicle = vehicle}, (window * workload.rows_per_partition) + index};
          partition.rows.push_back(options_.is_mixed
                                       ? draw_mixed_row(index, timestamp)
                                       : make_position_row(workload, row, timestamp, ttl_seconds));
        }
      }
      normalize_partition(partition);
      const Bytes encoded = encode(partition);
      const std::array inputs{WriteInput{replica_->get_descriptor().incarnation, encoded}};
      CO_ASSIGN_OR_RETURN(auto logged_writes, co_await storage_.log_writes(inputs, no_deadline));
      CO_ASSIGN_OR_RETURN(LoggedWrite write, std::move(logged_writes.front()));
      CO_RETURN_IF_ERROR(replica_->apply(std::move(write)));
    }
    co_return co_await replica_->flush({});
  }

  // Returns the bytes and the rows of the files.
  [[nodiscard]] Result<std::pair<double, double>> sum_files() const {
    ASSIGN_OR_RETURN(const ReplicaSnapshot snapshot,
                     replica_->get_exporter().take_snapshot(FileHolder::reader));
    std::pair<double, double> totals;
    for (const FilePin& file : snapshot.files) {
      totals.first += static_cast<double>(file.get_info().size_bytes);
      totals.second += static_cast<double>(file.get_info().row_count);
    }
    return totals;
  }

  Task<Result<>> measure(std::string_view name, std::function<bool()> is_finished) {
    CO_ASSIGN_OR_RETURN(const auto input, sum_files());
    const std::uint64_t compacted_bytes = storage_.get_statistics().compacted_bytes;
    const std::clock_t start = std::clock();
    while (!is_finished()) {
      co_await sleep_for(2ms);
    }
    const double cpu_seconds = static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
    CO_ASSIGN_OR_RETURN(const auto output, sum_files());
    fmt::println("{}: {:.1f} MB read, {:.1f} MB written, {:.0f} MB/CPU-s, {:.0f} ns/row, {:.3f} bytes/row",
                 name, input.first / 1e6,
                 static_cast<double>(storage_.get_statistics().compacted_bytes - compacted_bytes) / 1e6,
                 input.first / 1e6 / cpu_seconds, cpu_seconds * 1e9 / input.second,
                 output.first / output.second);
    co_return {};
  }

  Runtime& runtime_;
  ShardStorage& storage_;
  const Options& options_;
  std::shared_ptr<TabletReplica> replica_;
  std::mt19937_64 random_{options_.partition_count};
};

Task<Result<>> run_shard(Runtime& runtime, const Options& options) {
  DiskBudget budget(128 * gibibyte);  // Gives fragments of the full size.
  const StorageOptions storage_options{.directory = options.directory, .memory_bytes = gibibyte};
  CO_ASSIGN_OR_RETURN(const auto storage, co_await ShardStorage::open(runtime, budget, storage_options));
  const Result<> result = co_await CompactionBenchmark(runtime, *storage, options).run();
  co_await storage->close();
  co_return result;
}

Result<> run_benchmark(const Options& options) {
  ASSIGN_OR_RETURN(const auto machine,
                   RealMachine::create({1}, Logger::create_asynchronous(LogLevel::warning)));
  Result<> result;
  machine->run_blocking(
      0, [&]() -> Task<> { result = co_await run_shard(*machine->get_runtimes()[0], options); });
  std::filesystem::remove_all(options.directory);
  return result;
}

}  // namespace
}  // namespace tabletdb::storage

int main(int argument_count, char** arguments) {
  tabletdb::storage::Options options;
  CLI::App application("Flushes files with the same partitions, compacts them and splits the result.");
  application.option_defaults()->always_capture_default();
  application.add_option("directory", options.directory, "Created, and removed at the end")
      ->required()
      ->check(CLI::NonexistentPath);
  application.add_flag("--mixed", options.is_mixed, "Text, maps and overwrites instead of positions");
  application.add_option("--windows", options.window_count, "Each has its own partitions");
  application.add_option("--flushes", options.flush_count, "In each window")->check(CLI::PositiveNumber);
  application.add_option("--partitions", options.partition_count, "In each window");
  application.add_option("--rows", options.rows_per_flush, "Of a partition in a flush")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(application, argument_count, arguments);
  if (const auto result = tabletdb::storage::run_benchmark(options); !result) {
    fmt::println(stderr, "{}", result.error());
    return 1;
  }
}
