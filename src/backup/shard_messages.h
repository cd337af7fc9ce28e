// The calls that the driver of a job makes to shards. All are idempotent.
#pragma once

#include "backup/objects/backup_manifest.h"
#include "backup/selection.h"
#include "messages/replica_messages.h"

namespace tabletdb::backup {

struct LocationCheck {
  std::optional<Error> error;
};

// Checks that the node can read an object that the sender has seen.
struct CheckLocationRequest {
  static constexpr std::string_view verb = "backup.check_location";
  using Response = LocationCheck;

  std::string location;
  std::string key;
};

struct CaptureResponse {
  // Absent: the replica has moved or split, or its basis has changed; the sender tries again.
  std::optional<Capture> capture;
  std::optional<topology::TabletRecord> tablet;  // Without a capture, the receiver's record.
  // Without a capture: the replica's history_start_time is after CaptureRequest::max_history_start_time.
  bool is_history_missing = false;
  // Without a capture: the error of a flush that has found no free block. See CaptureRequest::location.
  std::optional<Error> space_error;
};

// Flushes the replica that covers the first token of `tablet`, and pins its files durably. Around a split
// the captured range can be an ancestor or a descendant of the tablet's.
struct CaptureRequest {
  static constexpr std::string_view verb = "backup.capture";
  using Response = CaptureResponse;

  BackupId backup;
  topology::TabletRecord tablet;
  std::uint8_t slot = 0;
  bool is_spare = false;  // Its files are uploaded only if they are dropped.
  WallTime max_history_start_time = WallTime::max();
  std::string location;       // If set, the memtables are uploaded to it instead of being flushed.
  Generation generation = 0;  // JobRecord::generation.
};

struct BatchActivity {
  Duration idle_duration{};  // Since the shard started, or could last write a logged batch.
  std::uint64_t retained_bytes = 0;
};

// Delays the shard's deletions from the batch log for `duration`. Zero ends the delay.
struct RetainBatchesRequest {
  static constexpr std::string_view verb = "backup.retain_batches";
  using Response = BatchActivity;

  BackupId backup;
  Duration duration{};
};

struct OverwriteScan {
  bool has_overwrites = false;
};

// Merges stored files, to find out whether a late file hides a value of any other, or has one that is hidden.
struct OverwriteScanRequest {
  static constexpr std::string_view verb = "backup.scan_for_overwrites";
  using Response = OverwriteScan;

  std::string location;
  TabletRange range;
  std::vector<storage::FileInfo> snapshot_files;
  std::vector<storage::FileInfo> late_files;
  GenerationMap generations;
};

// The counts leave out spare files.
struct UploadProgress {
  std::uint64_t pinned_file_count = 0;
  bool is_uploading = false;  // An upload can outlast its pin.
  std::uint64_t remaining_bytes = 0;
  // Of the pins that ended without an upload since the previous response.
  std::uint64_t abandoned_bytes = 0;
  bool has_dropped_pins = false;      // To free disk space.
  std::string store_error;            // Why uploads are failing now.
  std::string read_error;             // Why the last unreadable file was abandoned.
  std::uint64_t adoption_number = 0;  // Changes when the shard adopts a pin or restarts.
  std::vector<FileId> pinned_files;   // If requested.
  bool is_deferred = false;           // A pinned file waits for an AssignGenerationsRequest.
  // These two include spare files. A file is stranded if its replica has left the shard, no other has adopted
  // its pin, and the disk is over half full.
  bool has_stranded_files = false;
  std::vector<FileId> stranded_files;  // If requested.

  static constexpr std::array earlier_field_counts{10, 10, 10};
};

struct UploadProgressRequest {
  static constexpr std::string_view verb = "backup.get_upload_progress";
  using Response = UploadProgress;

  BackupId backup;
  bool lists_files = false;
};

struct ReleasedPins {};

struct ReleasePinsRequest {
  static constexpr std::string_view verb = "backup.release_pins";
  using Response = ReleasedPins;

  BackupId backup;
  std::optional<std::vector<FileId>> files;  // Sorted. Absent: all.
  std::vector<FileId> spare_files;           // The shard uploads all others.
  std::vector<FileId>
      urgent_files;  // They go before other live files, so that a slow node can release its own.

  static constexpr std::array earlier_field_counts{3, 3, 3};
};

struct StrandedFile {
  FileId id;
  TableId table;
  Token first_token = 0;
  Token last_token = 0;
  std::uint64_t size_bytes = 0;
};

struct StrandedPins {
  std::vector<StrandedFile> files;
  std::uint64_t adoption_number = 0;
};

// See UploadProgress and capture/capture_mirror.h.
struct ListStrandedPinsRequest {
  static constexpr std::string_view verb = "backup.list_stranded_pins";
  static constexpr FormatVersion first_format_version = 5;
  using Response = StrandedPins;

  BackupId backup;
};

// Fails with `conflict` if the shard has begun an adoption since it listed the files, because the node with
// their mirror may have handed it back.
struct ReleaseStrandedPinsRequest {
  static constexpr std::string_view verb = "backup.release_stranded_pins";
  static constexpr FormatVersion first_format_version = 5;
  using Response = ReleasedPins;

  BackupId backup;
  std::uint64_t adoption_number = 0;
  std::vector<FileId> files;
};

struct DeferredFiles {
  std::vector<FileId> files;  // The pinned ones that still have no generation.
};

// After a deletion, the objects of earlier backups have other generations than the backup's own. So the shard
// uploads a live file only once it has been told its generation. It releases the file if that object is
// intact, and otherwise replaces the object.
struct AssignGenerationsRequest {
  static constexpr std::string_view verb = "backup.assign_generations";
  using Response = DeferredFiles;

  BackupId backup;
  GenerationMap generations;
};

struct AdoptedPins {
  std::vector<FileId> files;  // Their pins are durable.
};

// The receiver pins those of the files that are live in one of its replicas; see upload/pin_sender.h.
struct AdoptPinsRequest {
  static constexpr std::string_view verb = "backup.adopt_pins";
  using Response = AdoptedPins;

  BackupId backup;
  TableId table;
  std::string location;
  std::vector<storage::FileInfo> files;
  // If set, a receiver whose disk is emptier fetches the other files from this shard.
  std::optional<ShardAddress> copy_source;
  double sender_used_fraction = 0;  // Without the files. 1 for a mirror; see capture/capture_mirror.h.
  std::vector<FileId> spare_files;
  std::map<FileId, std::vector<NodeId>> earlier_holders;  // Including the sender.
  bool is_sender_denied = false;                          // The store refuses it access.
};

struct OverlappingFiles {
  std::vector<FileId> files;
};

// Finds the files of `offer` that share a token with a pin which the shard has of another capture.
struct FindOverlapsRequest {
  static constexpr std::string_view verb = "backup.find_overlaps";
  using Response = OverlappingFiles;

  AdoptPinsRequest offer;
};

struct FileVerification {
  std::string damage;               // Empty: the object is intact.
  std::optional<Error> read_error;  // The object could not be read, although the manifest then could.
  bool is_unfinished = false;       // The same request to the same shard continues it.
};

// Reads the object of a file for a few seconds. A failure of the store is the error of the call.
struct VerifyFileRequest {
  static constexpr std::string_view verb = "backup.verify_file";
  using Response = FileVerification;

  std::string location;
  std::string manifest_key;
  storage::FileInfo file;
  Generation generation = 0;
  bool is_throttled = false;  // The reads get only what uploads leave of their limit.
  bool trusts_store = false;  // An object is not read if ObjectStore::check_unchanged() is true.

  static constexpr std::array earlier_field_counts{5, 5, 5};
};

struct ImportProgress {
  bool is_complete = false;
  std::uint64_t downloaded_bytes = 0;
  // The import is repeating a request to the store, or has ended. The next ImportRequest then starts it
  // again.
  std::optional<Error> error;
};

// Waits briefly for the end of the import. Fails with `closed` if none has started, or its end has been
// reported.
struct ImportProgressRequest {
  static constexpr std::string_view verb = "backup.get_import_progress";
  using Response = ImportProgress;

  IncarnationId incarnation;
  TabletRange range;
};

struct ImportList {
  std::vector<std::pair<IncarnationId, TabletRange>> complete_replicas;
  std::uint64_t running_bytes = 0;  // That the other imports have downloaded.
};

// Lets a new leader continue without a call for each complete replica.
struct ListImportsRequest {
  static constexpr std::string_view verb = "backup.list_imports";
  static constexpr FormatVersion first_format_version = 4;
  using Response = ImportList;

  std::vector<TableId> tables;
};

struct StartedImport {};

// Starts to import the files into the replica unless that is running.
struct ImportRequest {
  static constexpr std::string_view verb = "backup.import";
  using Response = StartedImport;

  std::string location;
  TableId table;
  IncarnationId incarnation;
  TabletRange range;
  FileList files;
  std::vector<Partition> batch_partitions;
  RowSelection rows;
  // These are those of ImportPlan.
  std::uint32_t slot_count = 1;
  std::vector<FileId> adopted_files;
  std::vector<FileId> unrepaired_files;

  static constexpr std::array earlier_field_counts{8, 8, 8};
};

}  // namespace tabletdb::backup
