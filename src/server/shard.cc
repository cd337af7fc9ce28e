#include "server/shard.h"

#include "runtime/run_on.h"

namespace tabletdb::server {

Task<Result<>> run_on_shards(const ShardList& shards, ShardFunction function) {
  std::vector<Task<Result<>>> tasks;
  tasks.reserve(shards.size());
  for (const auto& shard : shards) {
    tasks.push_back(run_on(shard->runtime.executor, [&function, &shard] { return function(*shard); }));
  }
  for (const Result<>& result : co_await wait_for_all(std::move(tasks))) {
    CO_RETURN_IF_ERROR(result);
  }
  co_return {};
}

}  // namespace tabletdb::server
