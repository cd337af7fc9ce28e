// Counts who holds each SSTable of a shard, and deletes a file when its last holder lets go. Single shard.
#pragma once

#include <memory>
#include <vector>

#include "runtime/condition.h"
#include "storage/file_info.h"

namespace tabletdb::storage {

enum class FileHolder : std::uint8_t { reader, compaction, stream, backup };

// In the order of urgency for an upload.
enum class FileState : std::uint8_t {
  cleaned_up,  // Its replica was removed.
  compacted,   // Dropped by a compaction or by expiry.
  live,
};

// Keeps a file on disk. Move-only.
class FilePin {
 public:
  [[nodiscard]] const FileInfo& get_info() const;
  [[nodiscard]] std::string get_path() const;
  Task<Result<Bytes>> read(std::uint64_t offset, std::size_t size) const;
};

// An SSTable that is being received. Deleted if it is destroyed before a replica has attached it.
class StagedFile {
 public:
  ~StagedFile();

  [[nodiscard]] const FileInfo& get_info() const;
  // One call at a time.
  Task<Result<>> append(BytesView bytes);
  // Verifies size and checksum (`corruption`), and syncs.
  Task<Result<>> finish();
};

struct BackupPin {
  BackupId backup;
  TableId table;
  FileInfo file;
  FileState state = FileState::live;
};

// Each file counts once, for the first of these that applies, in allocated bytes.
struct SpaceUsage {
  std::uint64_t live_bytes = 0;
  std::uint64_t backup_bytes = 0;
  std::uint64_t stream_bytes = 0;      // Held for outgoing moves, or staged.
  std::uint64_t compaction_bytes = 0;  // Held inputs and unpublished outputs, also of flushes.
  std::uint64_t reader_bytes = 0;
  std::uint64_t deleting_bytes = 0;
};

class FileLedger {
 public:
  // Durable pins, which survive a restart. Adding an existing pin and releasing a missing one succeed.
  Task<Result<>> add_backup_pins(BackupId backup, TableId table, const std::vector<FilePin>& files);
  // On return a file without another holder is unlinked and closed.
  Task<Result<>> release_backup_pins(BackupId backup, std::vector<FileId> files);
  [[nodiscard]] std::vector<BackupPin> list_backup_pins() const;
  // Notified when a backup pin is added or the state of a pinned file changes.
  [[nodiscard]] Condition& get_backup_pin_condition();

  // Returns nothing if the file is being deleted or is unknown.
  [[nodiscard]] std::optional<FilePin> try_pin(FileId file, FileHolder holder);
  [[nodiscard]] SpaceUsage get_space_usage() const;
};

}  // namespace tabletdb::storage
