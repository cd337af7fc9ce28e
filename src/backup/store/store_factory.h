// Turns the location that an operator gives into an ObjectStore. Single shard.
#pragma once

#include <memory>

#include "backup/store/directory_store.h"
#include "runtime/http_client.h"
#include "runtime/random.h"

namespace tabletdb::backup {

// How a shard reaches object stores.
struct StoreAccess {
  HttpClient* http_client = nullptr;             // May be null.
  std::optional<AwsCredentials> s3_credentials;  // The client may supply the keys.
  // For directory locations. The simulator passes one that all machines share.
  FileSystemOpener open_file_system;
  replica::DownloadScheduler* download_scheduler = nullptr;  // Of the node. May be null.
};

class StoreFactory {
 public:
  StoreFactory(StoreAccess access, WriterIdentity writer)
      : access_(std::move(access)), writer_(std::move(writer)), random_(writer_.run_id) {}

  // Performs no I/O. Fails with `invalid_argument` for a malformed location, or one that could hold a
  // secret, and with `unavailable` if this node has no credentials. No message repeats an S3 location.
  // REQUIRES: the factory outlives the store.
  [[nodiscard]] Result<std::unique_ptr<ObjectStore>> open_store(
      std::string_view location, LocationPresence presence = LocationPresence::required);
  // Of the requests that any open store of `location` is repeating.
  [[nodiscard]] std::optional<Error> find_lasting_error(const std::string& location, TimePoint now) const;

 private:
  [[nodiscard]] Result<std::unique_ptr<ObjectStore>> create_store(std::string_view location,
                                                                  LocationPresence presence);

  StoreAccess access_;
  WriterIdentity writer_;
  mutable Random random_;                                                   // Seeds the stores.
  std::map<std::string, std::weak_ptr<RetriedRequests>> retried_requests_;  // By location.
};

}  // namespace tabletdb::backup
