// Named objects at one backup location. An object appears whole or not at all, and a listing has every object
// that exists throughout it. Single shard.
//
// A key is "directory/name". Only a missing object is `not_found`, and an archived one `unsupported`. Every
// other failure of the store is `unavailable`, `io` or `timeout`, and can be retried. Messages name the
// object.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <stop_token>
#include <string>

#include "backup/store/retried_requests.h"
#include "base/bytes.h"
#include "base/result.h"
#include "base/time.h"
#include "runtime/task.h"

namespace tabletdb::replica {
class DownloadScheduler;
}  // namespace tabletdb::replica

namespace tabletdb::backup {

// Returns the next piece of an object, which is not empty.
using ChunkSource = std::function<Task<Result<Bytes>>()>;
using KeyPredicate = std::function<bool(std::string_view key)>;
using ObjectVisitor = std::function<void(std::string_view key, std::uint64_t size_bytes)>;
// Object sizes by key.
using ObjectListing = std::map<std::string, std::uint64_t>;
using ListingPageVisitor = std::function<Task<Result<>>(ObjectListing page)>;

inline constexpr std::string_view catalog_directory = "catalog";
inline constexpr std::string_view files_directory = "files";
inline constexpr std::string_view manifests_directory = "manifests";
inline constexpr std::string_view pending_directory = "pending";
// Holds the unfinished objects of a store that is a directory. Their names start with the id of a node.
// In S3 it has only the uploads of check_unchanged(), which are never completed.
inline constexpr std::string_view temporary_directory = "temporary";

// A directory that is not mounted looks like a location without objects. If the location is `required`, and
// has neither files_directory nor manifests_directory, every operation fails with a transient error.
enum class LocationPresence : std::uint8_t { optional, required };

// True if the store has answered, and refused the request.
[[nodiscard]] inline bool has_http_status(const Error& error) {
  return error.message.contains("failed: HTTP ");
}

// True for the answer of MinIO if too few of its drives have intact bytes of the object.
[[nodiscard]] inline bool is_reported_unreadable(const Error& error) {
  return error.message.contains("HTTP 503 SlowDownRead");
}

class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Makes the location exist for LocationPresence::required.
  virtual Task<Result<>> create_location(std::stop_token /*stop*/) { co_return {}; }
  // Creates or replaces the object durably. Calls `read_chunk` until it has returned `size_bytes` in total;
  // its error is returned unchanged, and leaves the key as it was.
  virtual Task<Result<>> put_object(std::string key, std::uint64_t size_bytes, ChunkSource read_chunk,
                                    std::stop_token stop) = 0;
  // A store that buffers the chunks of put_object() sends them evenly, and all stores of the node together at
  // no more than this rate. 0 means no limit.
  virtual void set_max_send_rate(std::uint64_t /*bytes_per_second*/) {}
  // The most that put_object() reads before it sends it.
  [[nodiscard]] virtual std::uint64_t get_buffer_bytes() const { return 0; }
  // Returns fewer than `size` bytes only at the end of the object. REQUIRES: size > 0.
  virtual Task<Result<Bytes>> read_object(std::string key, std::uint64_t offset, std::size_t size,
                                          std::stop_token stop) = 0;
  virtual Task<Result<std::uint64_t>> get_object_size(std::string key, std::stop_token stop) = 0;
  // True if the store has read the object, and found the bytes that put_object() wrote under this key. None
  // of them crosses the network. A store that computes no checksums cannot tell. Fails with `io` if it
  // refuses.
  virtual Task<Result<bool>> check_unchanged(std::string /*key*/, std::stop_token /*stop*/) {
    co_return false;
  }
  // From then on check_unchanged() relies on the checksum of an object's upload, and does not read the
  // object, if that is newer than the object `key`.
  virtual Task<Result<>> trust_newer_objects(std::string /*key*/, std::stop_token /*stop*/) { co_return {}; }
  // Passes the listing in pages of bounded size, one at a time and in any order. `visit` may delete the
  // objects that it has received. In files_directory, it may skip the names that start with no hexadecimal
  // digit.
  virtual Task<Result<>> visit_listing(std::string directory, ListingPageVisitor visit,
                                       std::stop_token stop) = 0;
  // A backup that started at `start_time` can reuse an object if it is readable, and the store will not
  // delete or archive it before the objects that the backup writes. These two give size 0 for any other, or
  // skip it.
  virtual Task<Result<std::uint64_t>> get_reusable_object_size(std::string key, WallTime /*start_time*/,
                                                               std::stop_token stop) {
    return get_object_size(std::move(key), std::move(stop));
  }
  virtual Task<Result<>> visit_reusable_objects(std::string directory, WallTime /*start_time*/,
                                                ObjectVisitor visit, std::stop_token stop) {
    return visit_objects(std::move(directory), std::move(visit), std::move(stop));
  }
  // Makes the visible objects of `directory` durable, also one whose writer crashed before it returned.
  virtual Task<Result<>> sync_objects(std::string directory, std::stop_token stop) = 0;
  // Succeeds if the object is missing. The store may apply the request again, at any later time.
  virtual Task<Result<>> delete_object(std::string key, std::stop_token stop) = 0;
  // Discards the parts of the unfinished uploads whose key `is_selected`; one that still runs fails. A
  // directory has them in `temporary_directory` instead.
  virtual Task<Result<>> abort_uploads(KeyPredicate /*is_selected*/, std::stop_token /*stop*/) {
    co_return {};
  }
  // Sends no request to the store.
  virtual Task<Result<>> check_credentials(std::stop_token /*stop*/) { co_return {}; }
  // The path or URL of the object, for messages.
  [[nodiscard]] virtual std::string describe_object(std::string_view key) const = 0;

  Task<Result<>> visit_objects(std::string directory, ObjectVisitor visit, std::stop_token stop);
  Task<Result<ObjectListing>> list_objects(std::string directory, std::stop_token stop);
  Task<Result<>> put_whole_object(std::string key, Bytes contents, std::stop_token stop);
  // read_object() within the budget of the node's inbound link.
  Task<Result<Bytes>> download_range(std::string key, std::uint64_t offset, std::size_t size,
                                     std::stop_token stop);
  Task<Result<Bytes>> read_whole_object(std::string key, std::stop_token stop);

  [[nodiscard]] RetriedRequests& get_retried_requests() { return *retried_requests_; }
  // REQUIRES: no operation has begun.
  void share_retried_requests(std::shared_ptr<RetriedRequests> requests) {
    retried_requests_ = std::move(requests);
  }
  void set_download_scheduler(replica::DownloadScheduler* scheduler) { download_scheduler_ = scheduler; }

 private:
  replica::DownloadScheduler* download_scheduler_ = nullptr;
  std::shared_ptr<RetriedRequests> retried_requests_ = std::make_shared<RetriedRequests>();
};

}  // namespace tabletdb::backup
