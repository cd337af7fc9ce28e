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

Task<Result<>> run_on_shards(const ShardList& shards, std::stop_token stop,
                             std::function<Task<Result<>>(Shard&, std::stop_token)> function) {
  const std::vector<std::stop_source> sources(shards.size());
  const std::stop_callback forward_stop(stop, [&] {
    for (const auto& shard : shards) {
      shard->runtime.executor.post([source = sources[shard->index]] { source.request_stop(); });
    }
  });
  co_return co_await run_on_shards(
      shards, [&](Shard& shard) { return function(shard, sources[shard.index].get_token()); });
}

}  // namespace tabletdb::server
