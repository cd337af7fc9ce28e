#include "tests/storage/test_node.h"

#include "base/codec.h"
#include "model/reconcile.h"
#include "storage/files/file_registry.h"

namespace tabletdb::storage {

namespace {

PartitionKey create_key(Token token) { return {token, std::to_string(token)}; }

}  // namespace

Partition create_insert(Token token, Bytes clustering_key, Bytes value, Liveness liveness) {
  const Cell cell{.liveness = liveness, .value = std::move(value)};
  return {.key = create_key(token),
          .rows = {{.clustering_key = std::move(clustering_key), .marker = liveness, .cells = {cell}}}};
}

Partition create_partition_deletion(Token token, Tombstone deletion) { return {create_key(token), deletion}; }

void merge_into(Dataset& dataset, const Partition& partition) {
  merge_partition(dataset.try_emplace(partition.key, partition.key).first->second, partition);
}

Dataset get_visible_data(Dataset dataset, WallSeconds now) {
  for (auto& [key, partition] : dataset) {
    remove_dead_data(partition, now);
  }
  std::erase_if(dataset, [](const auto& entry) { return entry.second.is_empty(); });
  return dataset;
}

TestNode::TestNode(const NodeOptions& options) : options_(options), simulation_(options.seed) {
  get_disk().set_capacity(options.capacity_bytes);
  get_value(start());
}

TestNode::~TestNode() { stop(); }

Result<> TestNode::start() {
  process_ = &simulation_.start_process(host);
  budget_ = std::make_unique<DiskBudget>(options_.capacity_bytes);
  tasks_ = std::make_unique<TaskGroup>(get_runtime().executor);
  for (std::size_t index = 0; index < options_.shard_count; ++index) {
    StorageOptions options{fmt::format("/node/shard-{}", index), options_.shard_count, options_.memory_bytes,
                           options_.max_open_file_count};
    options.min_purged_write_time = options_.min_purged_write_time;
    options.scrub_period = options_.scrub_period;
    ASSIGN_OR_RETURN(auto shard, run(ShardStorage::open(get_runtime(), *budget_, options)));
    shards_.push_back(std::move(shard));
  }
  return {};
}

void TestNode::stop() {
  get_sync_points().release_all();
  run(tasks_->close());
  for (const auto& shard : shards_) {
    run(shard->close());
  }
  shards_.clear();
  EXPECT_EQ(budget_->get_used_bytes(), 0);
  if (!process_->has_crashed()) {
    process_->kill();
  }
}

void TestNode::crash_and_restart() {
  process_->crash();
  stop();
  get_value(start());
}

void TestNode::wait_until_held(const std::string& sync_point, std::size_t task_count) {
  ASSERT_TRUE(run_until([&] { return get_sync_points().get_held_count(sync_point) == task_count; }))
      << sync_point;
}

void TestNode::fail_operations(std::string operation, std::string path_part, std::size_t failure_count) {
  get_disk().set_fault_hook([=](std::string_view name, const std::string& path) mutable -> Result<> {
    if (name != operation || !path.contains(path_part) || failure_count == 0) {
      return {};
    }
    --failure_count;
    return make_error(ErrorCode::io, "injected failure of {} {}", name, path);
  });
}

void TestNode::clear_faults() { fail_operations("", "", 0); }

ReplicaPointer TestNode::create_replica(TabletRange range, std::size_t shard_index) {
  return get_value(run(
      get_storage(shard_index)
          .create_replica({TableId::generate(get_random()), IncarnationId::generate(get_random()), range})));
}

ReplicaPointer TestNode::find_successor(const ReplicaPointer& replica) {
  const ReplicaDescriptor& descriptor = replica->get_descriptor();
  return find_shard(descriptor.incarnation)
      .find_replica(descriptor.incarnation, descriptor.range.get_first_token());
}

std::vector<ReplicaPointer> TestNode::list_replicas(IncarnationId incarnation) {
  std::vector<ReplicaPointer> replicas = find_shard(incarnation).list_replicas();
  std::erase_if(replicas,
                [&](const auto& replica) { return replica->get_descriptor().incarnation != incarnation; });
  return replicas;
}

ShardStorage& TestNode::find_shard(IncarnationId incarnation) {
  for (std::size_t index = 1; index < shards_.size(); ++index) {
    for (const ReplicaPointer& replica : shards_[index]->list_replicas()) {
      if (replica->get_descriptor().incarnation == incarnation) {
        return *shards_[index];
      }
    }
  }
  return get_storage();
}

Bytes TestNode::create_random_bytes(std::size_t size) {
  Bytes bytes;
  while (bytes.size() < size) {
    ByteWriter(bytes).write_little_endian(get_random()());
  }
  bytes.resize(size);
  return bytes;
}

Partition TestNode::create_random_insert(TabletRange range, std::size_t value_bytes,
                                         std::uint32_t ttl_seconds) {
  const std::uint64_t offset = get_random()() >> range.depth;
  const Liveness liveness{
      get_next_timestamp(), ttl_seconds,
      ttl_seconds > 0 ? get_wall_seconds() + std::chrono::seconds(ttl_seconds) : WallSeconds()};
  return create_insert(static_cast<Token>(static_cast<std::uint64_t>(range.get_first_token()) + offset),
                       "row", create_random_bytes(value_bytes), liveness);
}

Partition TestNode::create_deletion(const Partition& partition) {
  return create_partition_deletion(partition.key.token, {get_next_timestamp(), get_wall_seconds()});
}

Task<Result<LoggedWrite>> TestNode::log_write(IncarnationId incarnation, Partition partition,
                                              SpacePriority priority, Duration retry_timeout) {
  const std::array inputs{
      WriteInput{incarnation, logged_partitions_.emplace_back(encode(partition)), priority}};
  const TimePoint deadline = get_time() + 10s;
  // Retries as a coordinator does.
  for (const TimePoint retry_deadline = get_time() + retry_timeout;;) {
    ShardStorage& shard = find_shard(incarnation);
    CO_ASSIGN_OR_RETURN(auto results, co_await shard.log_writes(inputs, deadline));
    if (results[0] || results[0].error().code != ErrorCode::disk_full || !shard.expects_space() ||
        get_time() >= retry_deadline) {
      co_return std::move(results[0]);
    }
    get_sync_points().mark("test.write.retried");
    co_await sleep_for(5ms);
  }
}

Task<Result<>> TestNode::write_partition(IncarnationId incarnation, Partition partition,
                                         SpacePriority priority) {
  CO_ASSIGN_OR_RETURN(LoggedWrite write, co_await log_write(incarnation, partition, priority));
  const ReplicaPointer replica = find_shard(incarnation).find_replica(incarnation, partition.key.token);
  if (!replica) {
    co_return make_error(ErrorCode::closed, "the replica is gone");
  }
  CO_RETURN_IF_ERROR(replica->apply(std::move(write)));
  merge_into(models_[incarnation], partition);
  co_return {};
}

void TestNode::write(const ReplicaPointer& replica, const Partition& partition) {
  get_value(run(write_partition(replica->get_descriptor().incarnation, partition)));
}

std::vector<Partition> TestNode::write_rows(const ReplicaPointer& replica, std::size_t row_count,
                                            std::size_t value_bytes, std::uint32_t ttl_seconds) {
  std::vector<Partition> rows;
  while (rows.size() < row_count) {
    rows.push_back(create_random_insert(replica->get_descriptor().range, value_bytes, ttl_seconds));
  }
  get_value(run(for_each_concurrently(rows, 16, [&](const Partition& row) {
    return write_partition(replica->get_descriptor().incarnation, row);
  })));
  return rows;
}

void TestNode::flush(const ReplicaPointer& replica) { get_value(run(replica->flush({}))); }

void TestNode::write_and_flush(const ReplicaPointer& replica, std::size_t flush_count, std::size_t row_count,
                               std::size_t value_bytes) {
  for (std::size_t index = 0; index < flush_count; ++index) {
    write_rows(replica, row_count, value_bytes);
    flush(replica);
  }
}

void TestNode::run_major_compaction(const ReplicaPointer& replica) {
  replica->get_compactions().set_paused(false);
  replica->get_compactions().request_major();
  ASSERT_TRUE(run_until([&] { return !replica->get_compactions().is_major_pending(); }));
}

void TestNode::complete_split(const ReplicaPointer& replica) {
  replica->get_compactions().set_paused(false);
  get_value(run(replica->begin_split()));
  ASSERT_TRUE(run_until([&] { return replica->is_split_ready(); }));
  get_value(run(get_storage().finish_split(replica, 9)));
}

void TestNode::add_backup_pins(BackupId backup, const ReplicaPointer& replica) {
  const ReplicaSnapshot snapshot = get_value(replica->get_exporter().take_snapshot(FileHolder::durable_pin));
  DurablePins& pins = find_shard(replica->get_descriptor().incarnation).get_durable_pins();
  get_value(run(pins.add_pins(backup, replica->get_descriptor().table, snapshot.files)));
}

Task<Result<std::unique_ptr<StagedFile>>> TestNode::stage_copy(const FilePin& file, std::size_t shard_index) {
  CO_ASSIGN_OR_RETURN(const Bytes contents, co_await file.read(0, file.get_info().size_bytes));
  CO_ASSIGN_OR_RETURN(auto staged, co_await get_storage(shard_index).stage_file(file.get_info()));
  CO_RETURN_IF_ERROR(co_await staged->append(contents));
  CO_RETURN_IF_ERROR(co_await staged->finish());
  co_return staged;
}

Task<Result<Dataset>> TestNode::read_dataset(IncarnationId incarnation) {
  const std::vector<ReplicaPointer> replicas = list_replicas(incarnation);
  if (replicas.empty()) {
    co_return make_error(ErrorCode::not_found, "incarnation {} has no replica", incarnation);
  }
  const ReadCommand command{.first_token = replicas.front()->get_descriptor().range.get_first_token(),
                            .last_token = replicas.back()->get_descriptor().range.get_last_token()};
  co_return co_await read_dataset(
      command, [&](Token token) { return find_shard(incarnation).find_replica(incarnation, token); });
}

Task<Result<Dataset>> TestNode::read_dataset(ReadCommand command,
                                             std::function<ReplicaPointer(Token)> find_replica) {
  Dataset dataset;
  command.row_limit = 200;
  do {
    const ReplicaPointer replica = find_replica(command.get_start_token());
    if (!replica) {
      co_return make_error(ErrorCode::not_found, "no replica covers token {}", command.get_start_token());
    }
    CO_ASSIGN_OR_RETURN(const ReadResult page, co_await replica->read(command));
    for (const Partition& partition : page.partitions) {
      merge_into(dataset, partition);
    }
    command.resume_after = page.stopped_at;
  } while (command.resume_after);
  co_return dataset;
}

Dataset TestNode::read_stored_data(const ReplicaPointer& replica) {
  return get_value(run(read_dataset(replica->get_descriptor().incarnation)));
}

testing::AssertionResult TestNode::matches_model(const ReplicaPointer& replica) {
  Dataset stored = read_stored_data(replica);
  const Dataset actual = get_visible_data(std::move(stored), get_wall_seconds());
  const Dataset expected =
      get_visible_data(models_[replica->get_descriptor().incarnation], get_wall_seconds());
  if (actual != expected) {
    return testing::AssertionFailure() << "read " << actual.size() << " partitions, which differ from the "
                                       << expected.size() << " of the model";
  }
  return testing::AssertionSuccess();
}

std::vector<FileInfo> TestNode::list_live_files(const ReplicaPointer& replica) {
  const ReplicaSnapshot snapshot = get_value(replica->get_exporter().take_snapshot(FileHolder::reader));
  return std::ranges::to<std::vector>(std::views::transform(snapshot.files, &FilePin::get_info));
}

std::vector<std::string> TestNode::list_data_files() {
  std::vector<std::string> paths = get_disk().list_files("/node");
  std::erase_if(paths, [](const std::string& path) { return !path.contains("/data/"); });
  return paths;
}

namespace {

// Compares the totals that storage updates with each change to those of its files.
testing::AssertionResult has_consistent_totals(ShardStorage& shard) {
  std::map<FileId, std::uint64_t> live_sizes;
  std::uint64_t excess_bytes = 0;
  for (const ReplicaPointer& replica : shard.list_replicas()) {
    excess_bytes += replica->get_live_bytes();
    for (const FileInfo& file : replica->list_files()) {
      excess_bytes -= live_sizes[file.id] = round_up_to_blocks(file.size_bytes);
    }
  }
  std::map<FileId, std::uint64_t> pinned_sizes;
  for (const DurablePin& pin : shard.get_durable_pins().list_pins()) {
    pinned_sizes[pin.file.id] = pin.file.size_bytes;
  }
  const auto sum_sizes = [](const auto& sizes) {
    return std::ranges::fold_left(std::views::values(sizes), 0UL, std::plus());
  };
  const std::array expected{0UL, sum_sizes(live_sizes), pinned_sizes.size(), sum_sizes(pinned_sizes)};
  const std::array actual{excess_bytes, shard.get_file_registry().get_space_usage().live_bytes,
                          shard.get_durable_pins().get_file_count(),
                          shard.get_durable_pins().get_file_bytes()};
  return actual == expected ? testing::AssertionSuccess()
                            : testing::AssertionFailure()
                                  << "the totals are " << testing::PrintToString(actual) << "; expected "
                                  << testing::PrintToString(expected);
}

}  // namespace

testing::AssertionResult TestNode::has_consistent_space() {
  for (const auto& shard : shards_) {
    for (const ReplicaPointer& replica : shard->list_replicas()) {
      flush(replica);
    }
  }
  const auto is_compacting = [](const auto& shard) {
    return shard->get_statistics().running_compaction_count > 0;
  };
  do {
    run_for(100ms);
  } while (std::ranges::any_of(shards_, is_compacting));

  std::set<std::string> expected_paths;
  for (const auto& shard : shards_) {
    if (testing::AssertionResult result = has_consistent_totals(*shard); !result) {
      return result;
    }
    for (const ReplicaPointer& replica : shard->list_replicas()) {
      for (const FilePin& file : get_value(replica->get_exporter().take_snapshot(FileHolder::reader)).files) {
        expected_paths.insert(file.get_path());
      }
    }
    for (const DurablePin& pin : shard->get_durable_pins().list_pins()) {
      expected_paths.insert(
          shard->get_file_registry().try_pin(pin.file.id, FileHolder::reader).value().get_path());
    }
  }
  if (const auto paths = list_data_files(); !std::ranges::equal(paths, expected_paths)) {
    return testing::AssertionFailure()
           << "the disk has " << paths.size() << " SSTables; expected " << expected_paths.size();
  }
  if (budget_->get_used_bytes() != get_disk().get_used_bytes()) {
    return testing::AssertionFailure() << "the budget counts " << budget_->get_used_bytes()
                                       << " bytes, but the disk uses " << get_disk().get_used_bytes();
  }
  return testing::AssertionSuccess();
}

Task<Result<>> import_files(TabletReplica& replica, DiskBudget& budget,
                            std::vector<std::unique_ptr<StagedFile>> files) {
  std::vector<FilePin> pins;
  std::vector<FileInfo> inputs;
  for (const auto& file : files) {
    CO_ASSIGN_OR_RETURN(FilePin pin, file->pin_finished_file());
    inputs.push_back(pins.emplace_back(std::move(pin)).get_info());
  }
  SSTableReader reader(mebibyte);
  std::vector<std::unique_ptr<PartitionStream>> streams;
  add_file_streams(reader, std::move(pins), create_scan_command(replica.get_descriptor().range),
                   {CachePolicy::bypass}, streams);
  ReplicaImporter importer(replica);
  SpaceReservation space(budget, SpacePriority::recovery);
  const auto open_merge = [&](std::size_t /*index*/) { return MergeInputs{std::move(streams), inputs}; };
  co_return co_await importer.import_merges(1, open_merge, std::move(space), {});
}

}  // namespace tabletdb::storage
