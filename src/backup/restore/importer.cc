#include "backup/restore/importer.h"

#include "backup/jobs/running_job.h"
#include "backup/restore/restore_plan.h"
#include "backup/restore/restore_selection.h"
#include "storage/table/memtable.h"
#include "storage/tablet/replica_importer.h"

namespace tabletdb::backup {

namespace {

// One merge has its read-ahead blocks, and a buffer for each input run and output window.
constexpr std::uint64_t shard_memory_bytes_for_each_merge = 128 * mebibyte;
constexpr std::uint64_t max_merge_count = 8;
constexpr std::size_t file_rename_concurrency = 16;
constexpr Duration download_retry_timeout = 10min;
constexpr Duration max_response_delay = 500ms;

class ThrottledSource final : public storage::ByteSource {
 public:
  ThrottledSource(std::shared_ptr<storage::ByteSource> source, BackgroundThrottle& throttle,
                  std::stop_token stop)
      : source_(std::move(source)), throttle_(throttle), stop_(std::move(stop)) {}

  Task<Result<Bytes>> read(std::uint64_t offset, std::size_t size) override {
    CO_RETURN_IF_ERROR(co_await throttle_.wait_for_cpu(stop_));
    co_return co_await source_->read(offset, size);
  }
  void report_corruption(const Error& error) override { source_->report_corruption(error); }

 private:
  std::shared_ptr<storage::ByteSource> source_;
  BackgroundThrottle& throttle_;
  std::stop_token stop_;
};

std::vector<ReadCommand> plan_import_reads(const ImportRequest& request) {
  const RowSelection& rows = request.rows;
  std::vector<ReadCommand> commands;
  for (const PartitionKey& key : rows.partitions) {
    if (request.range.contains(key.token)) {
      commands.push_back({.first_token = key.token, .last_token = key.token, .partition_key = key.bytes});
    }
  }
  if (rows.partitions.empty() && rows.first_token <= rows.last_token && rows.overlaps(request.range)) {
    commands.push_back(*storage::clip_command(
        {.first_token = rows.first_token, .last_token = rows.last_token}, request.range));
  }
  return commands;
}

Task<Result<>> attach_files(storage::TabletReplica& replica, std::vector<AdoptedFile> adopted_files,
                            std::vector<storage::FilePin> merged_files) {
  std::vector<std::unique_ptr<storage::StagedFile>> staged_files(
      std::from_range, adopted_files | std::views::transform(&AdoptedFile::staged) | std::views::as_rvalue);
  CO_RETURN_IF_ERROR(co_await for_each_concurrently(staged_files, file_rename_concurrency,
                                                    [](const auto& file) { return file->finish(); }));
  co_return co_await storage::ReplicaImporter(replica).attach_files(std::move(staged_files),
                                                                    std::move(merged_files));
}

}  // namespace

Importer::Importer(BackupContext& context)
    : context_(context),
      adopter_(context, download_retry_timeout),
      merge_permits_(std::clamp<std::uint64_t>(
          context.storage.get_memory_limit_bytes() / shard_memory_bytes_for_each_merge, 1, max_merge_count)),
      tasks_(context.runtime.executor, SchedulingClass::backup) {}

void Importer::start() {
  subscription_ = context_.catalog.get_view().subscribe([this](const topology::TopologyUpdate& update) {
    if (!update.tables.empty()) {
      cancel_obsolete_imports();
    }
  });
}

Task<> Importer::close() {
  subscription_.reset();
  for (const auto& import : imports_ | std::views::values) {
    import->stop_source.request_stop();
  }
  co_await tasks_.close();
}

bool Importer::is_restoring(TableId table) const {
  const topology::TablePointer record = context_.get_topology()->find_table(table);
  return record && record->state == topology::TableState::restoring;
}

void Importer::cancel_obsolete_imports() {
  std::erase_if(imports_, [this](const auto& entry) {
    const bool is_obsolete = !is_restoring(entry.second->table);
    if (is_obsolete) {
      entry.second->stop_source.request_stop();
    }
    return is_obsolete;
  });
}

Task<Result<StartedImport>> Importer::start_import(ImportRequest request, rpc::CallContext /*call*/) {
  if (!is_restoring(request.table)) {
    co_return make_error(ErrorCode::closed, "table {} is not restoring", request.table);
  }
  const std::pair key(request.incarnation, request.range);
  const auto [entry, is_new] = imports_.try_emplace(key);
  if (is_new) {
    entry->second = std::make_shared<Import>(request.table, request.location);
    tasks_.spawn(run_import(std::move(request), entry->second));
  }
  co_return StartedImport{};
}

Task<Result<ImportProgress>> Importer::get_progress(ImportProgressRequest request, rpc::CallContext call) {
  const std::pair key(request.incarnation, request.range);
  const auto entry = imports_.find(key);
  if (entry == imports_.end()) {
    co_return make_error(ErrorCode::closed, "the import is not running");
  }
  const std::shared_ptr<Import> import = entry->second;
  const auto has_ended = [&] { return import->progress.is_complete || import->progress.error; };
  co_await import->ended.wait_until(has_ended, call.stop, context_.get_time() + max_response_delay);
  if (const auto current = imports_.find(key);
      has_ended() && current != imports_.end() && current->second == import) {
    imports_.erase(current);
  }
  ImportProgress progress = import->progress;
  progress.downloaded_bytes =
      import->count_downloaded_bytes ? import->count_downloaded_bytes() : import->downloaded_bytes;
  if (!has_ended()) {
    progress.error = context_.stores.find_lasting_error(import->location, context_.get_time());
  }
  co_return progress;
}

Task<Result<ImportList>> Importer::list_imports(ListImportsRequest request, rpc::CallContext /*call*/) {
  ImportList list;
  for (const auto& replica : context_.storage.list_replicas()) {
    const storage::ReplicaDescriptor descriptor = replica->get_descriptor();
    const auto tablet =
        context_.get_topology()->find_tablet(descriptor.table, descriptor.range.get_first_token());
    if (!tablet || !std::ranges::contains(request.tables, descriptor.table)) {
      continue;
    }
    const std::pair key(descriptor.incarnation, descriptor.range);
    if (const auto entry = imports_.find(key);
        entry != imports_.end() && !entry->second->progress.is_complete) {
      list.running_bytes +=
          entry->second->count_downloaded_bytes ? entry->second->count_downloaded_bytes() : 0;
    } else if (replica->get_file_count() > 0) {
      // A crash can have come between the files and the fence.
      CO_RETURN_IF_ERROR(co_await replica->raise_fence(tablet->repaired_version));
      list.complete_replicas.push_back(key);
    }
    co_await maybe_yield();
  }
  co_return list;
}

Task<> Importer::run_import(ImportRequest request, std::shared_ptr<Import> import) {
  if (const Result<> result = co_await import_replica(request, *import); result) {
    import->progress.is_complete = true;
  } else {
    import->progress.error = result.error();
  }
  import->ended.notify_all();
}

Task<Result<>> Importer::import_replica(const ImportRequest& request, Import& import) {
  const auto replica = context_.storage.find_replica(request.incarnation, request.range.get_first_token());
  const auto tablet = context_.get_topology()->find_tablet(request.table, request.range.get_first_token());
  if (!replica || !tablet) {
    co_return make_error(ErrorCode::closed, "the replica of tablet {} has not been created", request.range);
  }
  // Only the merges that precede this fence count as repaired.
  if (!request.unrepaired_files.empty()) {
    CO_RETURN_IF_ERROR(co_await replica->raise_fence(tablet->repaired_version));
  }
  if (replica->get_file_count() == 0 && !(request.files.empty() && request.batch_partitions.empty())) {
    const Result<> result = co_await fill_replica(request, import, *replica, tablet->repaired_version);
    // The balancer frees the refused bytes.
    replica->set_refused_bytes(!result && result.error().code == ErrorCode::disk_full
                                   ? request.files.get_summary().total_bytes + storage::block_bytes
                                   : 0);
    CO_RETURN_IF_ERROR(result);
  }
  CO_RETURN_IF_ERROR(co_await replica->raise_fence(tablet->repaired_version));
  // The files of several captures were adopted unmerged.
  if (request.slot_count > 1 && request.adopted_files.size() == request.files.get_summary().file_count) {
    CO_RETURN_IF_ERROR(replica->check_open());
    replica->get_compactions().request_major();
  }
  co_return {};
}

Task<Result<>> Importer::fill_replica(const ImportRequest& request, Import& import,
                                      storage::TabletReplica& replica, std::uint64_t unrepaired_epoch) {
  const std::stop_token stop = import.stop_source.get_token();
  CO_ASSIGN_OR_RETURN(const auto store, context_.stores.open_store(request.location));
  CO_RETURN_IF_ERROR(co_await context_.runtime.background_throttle.wait_for_job(BackgroundJob::import, stop));
  co_await context_.runtime.sync_points.reach("backup.import_started", stop);
  CO_RETURN_IF_ERROR(check_stop(stop));
  const GenerationMap generations = request.files.decode_generations();
  std::vector<AdoptedFile> adopted_files;
  std::vector<storage::FileInfo> merged_files;
  for (const storage::FileInfo& file : request.files.decode_files()) {
    if (std::ranges::binary_search(request.adopted_files, file.id)) {
      const std::uint64_t epoch =
          std::ranges::binary_search(request.unrepaired_files, file.id) ? unrepaired_epoch : 0;
      adopted_files.push_back(
          {file, find_generation(generations, file.id), make_adopted_info(file, request.table, epoch)});
    } else {
      merged_files.push_back(file);
    }
  }
  ObjectReader objects(*store, generations, co_await get_task_context(), stop, download_retry_timeout);
  import.count_downloaded_bytes = [&] {
    std::uint64_t byte_count = objects.get_downloaded_bytes();
    for (const AdoptedFile& file : adopted_files) {
      byte_count += file.staged ? file.staged->get_received_bytes() : 0;
    }
    return byte_count;
  };
  const auto download_files = [&]() -> Task<Result<std::vector<storage::FilePin>>> {
    CO_RETURN_IF_ERROR(co_await adopter_.download_files(*store, adopted_files, get_space_priority(), stop));
    auto outputs = co_await merge_objects(request, std::move(merged_files), objects, replica, stop);
    if (!outputs) {
      co_return std::unexpected(co_await objects.describe_failure(outputs.error()));
    }
    co_await context_.runtime.sync_points.reach("backup.import_downloaded", stop);
    co_return outputs;
  };
  Result<std::vector<storage::FilePin>> outputs = co_await download_files();
  import.downloaded_bytes = std::exchange(import.count_downloaded_bytes, nullptr)();
  co_await objects.close();
  if (!outputs) {
    if (!stop.stop_requested() && !is_permanent_error(outputs.error()) &&
        outputs.error().code != ErrorCode::disk_full) {
      adopter_.retain_files(adopted_files);
    }
    co_return std::unexpected(outputs.error());
  }
  co_return co_await attach_files(replica, std::move(adopted_files), *std::move(outputs));
}

// Only tables that serve need the reserves for deletions and compactions.
storage::SpacePriority Importer::get_space_priority() const {
  return has_serving_tables(*context_.get_topology()) ? storage::SpacePriority::recovery
                                                      : storage::SpacePriority::overhead;
}

Task<Result<std::vector<storage::FilePin>>> Importer::merge_objects(
    const ImportRequest& request, std::vector<storage::FileInfo> input_files, ObjectReader& objects,
    storage::TabletReplica& replica, std::stop_token stop) {
  if (input_files.empty() && request.batch_partitions.empty()) {
    co_return std::vector<storage::FilePin>();
  }
  CO_ASSIGN_OR_RETURN(const auto permit, co_await merge_permits_.acquire(1, stop));
  const auto batch_rows = std::make_shared<storage::Memtable>();
  for (const Partition& partition : request.batch_partitions) {
    batch_rows->apply(partition);
  }
  const std::vector<ReadCommand> commands = plan_import_reads(request);
  CO_RETURN_IF_ERROR(replica.check_open());
  const auto merges =
      storage::plan_window_merges(std::move(input_files), replica.get_compactions().get_options());
  const auto open_merge = [&](std::size_t index) {
    storage::MergeInputs inputs{.files = merges[index]};
    for (const ReadCommand& command : commands) {
      std::vector<storage::FileInfo> files = merges[index];
      std::erase_if(files, [&](const storage::FileInfo& file) {
        return !storage::overlaps(file, command.first_token, command.last_token);
      });
      std::vector<storage::SourceFile> sources = objects.open_files(files);
      for (storage::SourceFile& source : sources) {
        source.contents = std::make_shared<ThrottledSource>(std::move(source.contents),
                                                            context_.runtime.background_throttle, stop);
      }
      storage::add_file_streams(reader_, std::move(sources), command, storage::CachePolicy::bypass,
                                inputs.streams);
      if (index + 1 == merges.size()) {
        inputs.streams.push_back(batch_rows->create_stream(command));
      }
    }
    apply_key_filter(request.rows, context_.key_codec, inputs.streams);
    for (storage::FileInfo& extent : inputs.files) {
      extent.size_bytes /= std::max(request.slot_count, 1U);
    }
    inputs.files.push_back(
        {.first_token = request.range.get_first_token(), .last_token = request.range.get_last_token()});
    return inputs;
  };
  storage::SpaceReservation space(context_.storage.get_budget(), get_space_priority());
  co_return co_await storage::ReplicaImporter(replica).write_merges(merges.size(), open_merge, space, stop,
                                                                    /*may_split=*/false);
}

}  // namespace tabletdb::backup
