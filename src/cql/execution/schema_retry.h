// Decides whether a request that failed because of the shard's schema runs again. One for each request.
#pragma once

#include "cql/execution/statement.h"

namespace tabletdb::cql {

class SchemaRetry {
 public:
  explicit SchemaRetry(const ShardServices& services) : services_(services) {}

  // Waits for a newer schema if `error` calls for one. If the shard cannot tell what the current schema is,
  // this turns `error` into Unavailable, so that the driver tries another node.
  Task<bool> prepare_retry(CqlError& error);

 private:
  const ShardServices& services_;
  bool is_refreshed_ = false;
  std::optional<TimePoint> fence_deadline_;
};

}  // namespace tabletdb::cql
