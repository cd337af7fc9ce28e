#include "backup/capture/object_repair.h"

#include "backup/objects/damage_marker.h"
#include "backup/shard_messages.h"

namespace tabletdb::backup {

namespace {

// Returns true if a replica has pinned a file of `request`.
Task<bool> request_pins(BackupContext& context, AdoptPinsRequest request, TabletRange range,
                        std::stop_token stop) {
  const std::size_t file_count = request.files.size();
  const rpc::CallOptions options{.stop = stop};
  const auto tablets = context.get_topology()->list_tablets(request.table, range);
  for (const topology::TabletPointer& tablet : tablets) {
    for (const topology::ReplicaLocation& replica : tablet->replicas) {
      if (request.files.empty() || !context.rpc.is_responsive(replica.node)) {
        continue;
      }
      const auto adopted = co_await context.call_shard(replica.node, replica.shard, request, options);
      std::erase_if(request.files, [&](const storage::FileInfo& file) {
        return adopted && std::ranges::contains(adopted->files, file.id);
      });
    }
  }
  co_return request.files.size() < file_count;
}

}  // namespace

Task<Result<bool>> pin_damaged_files(BackupContext& context, RunningJob& job, ObjectStore& store,
                                     const BackupManifest& manifest, const FileIndex& files,
                                     FileIndex& requested_files) {
  const std::stop_token stop = job.get_stop_token();
  CO_ASSIGN_OR_RETURN(const auto markers,
                      co_await job.retry([&] { return list_damaged_objects(store, stop); }));
  bool has_pins = false;
  if (markers.empty()) {
    co_return has_pins;
  }
  for (const TableBackup& table : manifest.tables) {
    for (const Capture& capture : table.captures) {
      AdoptPinsRequest request{manifest.id, table.schema.id, job.get_record().status.location};
      CO_ASSIGN_OR_RETURN(const auto captured_files, co_await capture.files.read_files());
      for (const storage::FileInfo& file : captured_files) {
        if (markers.contains({file.id, files.get_generation(file.id)}) && requested_files.add_file(file)) {
          request.files.push_back(file);
          request.earlier_holders[file.id] = {capture.node};
        }
      }
      if (!request.files.empty()) {
        has_pins |= co_await request_pins(context, std::move(request), capture.range, stop);
      }
      co_await maybe_yield();
    }
  }
  co_return has_pins;
}

}  // namespace tabletdb::backup
