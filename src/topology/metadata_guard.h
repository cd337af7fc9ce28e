// Keeps a node from acting on an etcd that has lost changes. While the metadata is frozen, calls fail with
// `unavailable`, as in an outage. One guard is shared by all shards of a node; it is thread-safe.
#pragma once

#include <atomic>
#include <memory>

#include "topology/metadata_store.h"

namespace tabletdb::topology {

class MetadataGuard {
 public:
  // Every commit through the result is also conditional on the absence of freeze_key.
  // REQUIRES: the guard and `store` outlive the result.
  [[nodiscard]] std::unique_ptr<MetadataStore> wrap_store(MetadataStore& store);

  void set_frozen() { is_frozen_ = true; }
  // For a node that starts without etcd. Calls fail until set_verified().
  void set_unverified() { is_verified_ = false; }
  // The records at `revision` are at least as new as all that this node knows.
  void set_verified(Revision revision);
  [[nodiscard]] Result<> check_usable() const;
  // While most nodes have not answered since this one started, they may know changes that etcd has lost.
  // A commit of a tablet record then waits briefly, and fails with `unavailable`.
  void set_in_minority(bool is_in_minority) { is_in_minority_ = is_in_minority; }
  [[nodiscard]] bool is_in_minority() const { return is_in_minority_; }

  // `minimum` is the value of get_revision() before the request whose response has `revision`.
  void observe_revision(Revision revision, Revision minimum);
  [[nodiscard]] Revision get_revision() const { return revision_; }
  // True from a response with a revision below its minimum until set_verified().
  [[nodiscard]] bool has_revision_decreased() const { return has_revision_decreased_; }

 private:
  std::atomic<bool> is_frozen_ = false;
  std::atomic<bool> is_in_minority_ = false;
  std::atomic<bool> is_verified_ = true;
  std::atomic<bool> has_revision_decreased_ = false;
  std::atomic<Revision> revision_ = 0;
};

}  // namespace tabletdb::topology
