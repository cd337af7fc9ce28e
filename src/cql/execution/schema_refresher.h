// A shard learns of schema changes from a watch, some time after they commit. So a statement that names
// something unknown first reads the stored schema. Single shard.
#pragma once

#include "runtime/task_group.h"
#include "topology/catalog.h"

namespace tabletdb::cql {

class SchemaRefresher {
 public:
  SchemaRefresher(Runtime& runtime, topology::Catalog& catalog)
      : runtime_(runtime), catalog_(catalog), tasks_(runtime.executor) {}
  Task<> close() { return tasks_.close(); }

  // On success the view has every change that committed before the call. Concurrent callers share one read
  // of the metadata store. Takes at most one second.
  Task<Result<>> refresh_schema();

 private:
  Task<> run_refreshes();

  Runtime& runtime_;
  topology::Catalog& catalog_;
  TaskGroup tasks_;
  Condition refresh_finished_;
  std::uint64_t requested_count_ = 0;
  std::uint64_t served_count_ = 0;  // The requests that precede the start of the last finished refresh.
  Result<> last_result_;
};

}  // namespace tabletdb::cql
