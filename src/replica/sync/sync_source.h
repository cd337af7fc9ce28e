// The source's side of replica/sync/sync.h. Single shard.
#pragma once

#include <map>

#include "replica/replica_service.h"
#include "replica/sync/hashed_page.h"

namespace tabletdb::replica {

class SyncSource {
 public:
  // Registers the RPC handlers.
  SyncSource(Runtime& runtime, rpc::RpcService& rpc, ReplicaService& replicas,
             std::uint64_t shard_memory_bytes);

 private:
  struct KeptPage {
    std::unique_ptr<HashedPage> page;
    Semaphore::Permit permit;
    TimePoint expiry_time;
    std::vector<Bytes> unsent_mutations;  // Replace `page` at the first fetch.
  };

  Task<Result<PageSummary>> summarize_page(SummarizePageRequest request, rpc::CallContext context);
  Task<Result<FetchedItems>> fetch_items(FetchItemsRequest request, rpc::CallContext context);
  Task<Result<Semaphore::Permit>> acquire_permit(const rpc::CallContext& context);

  const Clock& clock_;
  BackgroundThrottle& throttle_;
  ReplicaService& replicas_;
  // While it reads, a page holds a block of every file, which can be many times its own size.
  Semaphore read_mutex_{1};
  Semaphore page_permits_;  // Bounds the pages in memory.
  std::map<std::uint64_t, KeptPage> pages_;
  std::uint64_t last_page_id_;  // Starts at random, so that a request from before a restart finds no page.
};

}  // namespace tabletdb::replica
