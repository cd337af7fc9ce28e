// The texts of a node's prepared statements, shared by its shards so that a PREPARE is visible on every
// connection. Thread-safe. Only a PREPARE and a miss in a shard's own cache take the lock.
#pragma once

#include <memory>
#include <mutex>

#include "base/id.h"
#include "cql/limits.h"
#include "cql/server/lru_cache.h"

namespace tabletdb::cql {

using PreparedId = Id<struct PreparedTag>;

struct PreparedSource {
  std::string keyspace;  // Empty if the text qualifies all its table names.
  std::string text;
  Bytes response_body;  // Has the metadata from which clients serialize values and read rows.

  // An estimate of the memory that the source and its analyzed statement take.
  [[nodiscard]] std::size_t get_weight() const {
    return kibibyte + (16 * (text.size() + response_body.size()));
  }
};
using PreparedSourcePointer = std::shared_ptr<const PreparedSource>;

class PreparedStatementRegistry {
 public:
  void insert_source(PreparedId id, const PreparedSourcePointer& source) {
    const std::scoped_lock lock(mutex_);
    sources_.insert_value(id, source, source->get_weight());
  }

  // Null if the statement was never prepared, or was evicted.
  [[nodiscard]] PreparedSourcePointer find_source(PreparedId id) {
    const std::scoped_lock lock(mutex_);
    const PreparedSourcePointer* source = sources_.find_value(id);
    return source != nullptr ? *source : nullptr;
  }

 private:
  std::mutex mutex_;
  LruCache<PreparedId, PreparedSourcePointer> sources_{prepared_cache_bytes};
};

}  // namespace tabletdb::cql
