#include "backup/restore/importer.h"

#include "backup/restore/restore_plan.h"
#include "backup/restore/restore_selection.h"
#include "storage/table/memtable.h"
#include "storage/tablet/replica_importer.h"

namespace tabletdb::backup {

namespace {

// One merge has its read-ahead blocks, and a buffer for each input run and output window.
constexpr std::uint64_t shard_memory_bytes_for_each_merge = 128 * mebibyte;
constexpr std::uint64_t max_merge_count = 8;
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

}  // namespace

Importer::Importer(BackupContext& context)
    : context_(context),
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
  progress.downloaded_bytes = import->objects != nullptr ? import->objects->get_downloaded_bytes() : 0;
  if (!has_ended()) {
    progress.error = context_.stores.find_lasting_error(import->location, context_.get_time());
  }
  co_return progress;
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
  if (replica->get_file_count() == 0 && !(request.files.empty() && request.batch_partitions.empty())) {
    CO_RETURN_IF_ERROR(co_await fill_replica(request, import, replica));
  }
  // Only the data that precedes this fence counts as repaired.
  co_return co_await replica->raise_fence(tablet->repaired_version);
}

Task<Result<>> Importer::fill_replica(const ImportRequest& request, Import& import,
                                      std::shared_ptr<storage::TabletReplica> replica) {
  const std::stop_token stop = import.stop_source.get_token();
  CO_ASSIGN_OR_RETURN(const auto store, context_.stores.open_store(request.location));
  CO_ASSIGN_OR_RETURN(const auto permit, co_await merge_permits_.acquire(1, stop));
  CO_RETURN_IF_ERROR(co_await context_.runtime.background_throttle.wait_for_job(BackgroundJob::import, stop));
  co_await context_.runtime.sync_points.reach("backup.import_started", stop);
  CO_RETURN_IF_ERROR(check_stop(stop));
  ObjectReader objects(*store, request.files.decode_generations(), co_await get_task_context(), stop,
                       download_retry_timeout);
  import.objects = &objects;
  Result<> result = co_await merge_objects(request, objects, *replica, stop);
  import.objects = nullptr;
  if (!result) {
    result = std::unexpected(co_await objects.describe_failure(result.error()));
  }
  co_await objects.close();
  // The balancer frees the refused bytes.
  replica->set_refused_bytes(!result && result.error().code == ErrorCode::disk_full
                                 ? request.files.get_summary().total_bytes + storage::block_bytes
                                 : 0);
  co_return result;
}

Task<Result<>> Importer::merge_objects(const ImportRequest& request, ObjectReader& objects,
                                       storage::TabletReplica& replica, std::stop_token stop) {
  const auto batch_rows = std::make_shared<storage::Memtable>();
  for (const Partition& partition : request.batch_partitions) {
    batch_rows->apply(partition);
  }
  const std::vector<ReadCommand> commands = plan_import_reads(request);
  CO_RETURN_IF_ERROR(replica.check_open());
  const auto merges =
      storage::plan_window_merges(request.files.decode_files(), replica.get_compactions().get_options());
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
  // Only tables that serve need the reserves for deletions and compactions.
  storage::SpaceReservation space(context_.storage.get_budget(), has_serving_tables(*context_.get_topology())
                                                                     ? storage::SpacePriority::recovery
                                                                     : storage::SpacePriority::overhead);
  co_return co_await storage::ReplicaImporter(replica).import_merges(merges.size(), open_merge,
                                                                     std::move(space), stop,
                                                                     /*may_split=*/false);
}

}  // namespace tabletdb::backup
