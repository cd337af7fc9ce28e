// The calls that the driver of a job makes to shards. All are idempotent.
#pragma once

#include "backup/backup_manifest.h"
#include "topology/replica_messages.h"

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
};

// Flushes the replica that covers the first token of `tablet`, and pins its files durably. Around a split
// the captured range can be an ancestor or a descendant of the tablet's.
struct CaptureRequest {
  static constexpr std::string_view verb = "backup.capture";
  using Response = CaptureResponse;

  BackupId backup;
  topology::TabletRecord tablet;
  std::uint8_t slot = 0;
};

struct UploadProgress {
  std::uint64_t pinned_file_count = 0;
  bool is_uploading = false;  // An upload can outlast its pin.
  std::uint64_t remaining_bytes = 0;
  // Of the pins that ended without an upload since the previous response.
  std::uint64_t abandoned_bytes = 0;
  bool has_dropped_pins = false;  // To free disk space.
  std::string store_error;        // Why uploads are failing now.
  std::string read_error;         // Why the last unreadable file was abandoned.
};

struct UploadProgressRequest {
  static constexpr std::string_view verb = "backup.get_upload_progress";
  using Response = UploadProgress;

  BackupId backup;
  // If set, the shard first releases its other pins of this backup. Sorted.
  std::optional<std::vector<FileId>> retained_files;
};

struct FileVerification {
  std::string damage;  // Empty: the object is intact.
};

// Reads the whole object of a file. A failure of the store is the error of the call.
struct VerifyFileRequest {
  static constexpr std::string_view verb = "backup.verify_file";
  using Response = FileVerification;

  std::string location;
  std::string manifest_key;
  storage::FileInfo file;
};

struct ImportProgress {
  bool is_complete = false;
  std::uint64_t downloaded_bytes = 0;
  std::optional<Error> error;  // The import has ended; the next request starts it again.
};

// Starts to import the files into the replica unless that is running or complete, and waits briefly.
struct ImportRequest {
  static constexpr std::string_view verb = "backup.import";
  using Response = ImportProgress;

  std::string location;
  TableId table;
  IncarnationId incarnation;
  TabletRange range;
  std::vector<storage::FileInfo> files;
};

}  // namespace tabletdb::backup
