#include "benchmarks/scale/relay_load.h"

#include "runtime/run_on.h"

namespace tabletdb::scale_benchmark {

namespace {

rpc::NodeIdentity create_identity(Random& random) {
  return {{},
          NodeId::generate(random),
          {fmt::format("127.{}.{}.1", 1 + (random() % 254), random() % 256), 17000}};
}

}  // namespace

RelayLoad::RelayLoad(Runtime& relay_runtime, Runtime& follower_runtime,
                     std::unique_ptr<topology::MetadataStore> store, const topology::EtcdCluster& etcd)
    : relay_runtime_(relay_runtime),
      follower_runtime_(follower_runtime),
      store_(std::move(store)),
      etcd_(etcd),
      relay_rpc_({&relay_runtime}, create_identity(relay_runtime.random)),
      follower_rpc_({&follower_runtime}, create_identity(follower_runtime.random)) {}

Task<Result<>> RelayLoad::start(topology::Revision revision, std::size_t node_count) {
  follower_count_ = std::max(node_count / server::WatchRelay::relay_count, 1UZ);
  const Result<> result = co_await run_on(relay_runtime_.executor, [&] {
    stopwatch_.emplace(etcd_);
    relay_tasks_.spawn([this, revision]() -> Task<> {
      std::ignore = co_await relay_.watch_records(
          revision, [](const topology::Listing&) {}, relay_tasks_.get_stop_token());
    });
    return relay_rpc_.start();
  });
  co_await run_on(follower_runtime_.executor, [&]() -> Task<> {
    for (std::size_t index = 0; index < follower_count_; ++index) {
      follower_tasks_.spawn(fetch_changes(revision));
    }
    co_return;
  });
  co_return result;
}

Task<> RelayLoad::fetch_changes(topology::Revision revision) {
  const std::stop_token stop = follower_tasks_.get_stop_token();
  const ShardAddress address = relay_rpc_.get_service(0).get_local_address();
  while (co_await sleep_for(server::WatchRelay::min_fetch_interval, stop)) {
    const auto changes =
        co_await follower_rpc_.get_service(0).call(address, server::ChangesRequest{revision}, {.stop = stop});
    if (changes) {
      revision = changes->revision;
      fetched_bytes_ += encode(*changes).size();
    }
  }
}

Task<> RelayLoad::close_and_print(std::size_t move_count) {
  co_await run_on(follower_runtime_.executor, [this]() -> Task<> {
    co_await follower_tasks_.close();
    co_await follower_rpc_.close();
  });
  co_await run_on(relay_runtime_.executor, [&]() -> Task<> {
    co_await relay_tasks_.close();
    co_await relay_rpc_.close();
    fmt::println("relay with {} followers: for each move {:.3f} ms of CPU and {:.0f} bytes to each follower",
                 follower_count_, stopwatch_->get_thread_seconds() * 1e3 / move_count,
                 static_cast<double>(fetched_bytes_) / follower_count_ / move_count);
  });
}

}  // namespace tabletdb::scale_benchmark
