// The cost of RPC over loopback, for the client and the server together.
#ifdef TABLETDB_USE_MIMALLOC
#include <mimalloc-new-delete.h>
#endif

#include "benchmarks/runtime/harness.h"
#include "rpc/rpc_service.h"

namespace tabletdb::test {
namespace {

struct StoreRequest {
  static constexpr std::string_view verb = "benchmark.store";
  using Response = Acknowledgement;

  Bytes payload;
};

class Node {
 public:
  Node(std::uint64_t number, std::size_t shard_count)
      : machine(create_benchmark_machine(shard_count)),
        rpc(machine->get_runtimes(), {{1, 1}, {0, number}, find_free_endpoint()}) {
    for (std::size_t shard = 0; shard < shard_count; ++shard) {
      rpc.get_service(shard).register_handler<StoreRequest>(
          [](StoreRequest, rpc::CallContext) -> Task<Result<Acknowledgement>> {
            co_return Acknowledgement{};
          });
    }
    machine->run_blocking(0, [this]() -> Task<> { (co_await rpc.start()).value(); });
  }
  ~Node() {
    machine->run_blocking(0, [this] { return rpc.close(); });
  }

  std::unique_ptr<RealMachine> machine;
  rpc::RpcNode rpc;

 private:
  Endpoint find_free_endpoint() {
    return machine->get_runtimes()[0]->transport.listen({"127.0.0.1", 0}).value()->get_local_endpoint();
  }
};

Task<> spin_until_stopped(std::stop_token stop) {
  while (!stop.stop_requested()) {
    co_await maybe_yield();
  }
}

// Calls the server's shards in turn, so with 2 shards half of the calls hop between cores. With `busy`, every
// shard of the server also has a compaction task that never waits.
void measure_rpc(benchmark::State& state) {
  const auto [concurrency, request_bytes, shard_count, is_busy] =
      std::tuple(state.range(0), state.range(1), state.range(2), state.range(3) != 0);
  Node client(1, 1);
  Node server(2, shard_count);
  const std::stop_source stop_source;
  for (Runtime* runtime : is_busy ? server.machine->get_runtimes() : std::vector<Runtime*>()) {
    runtime->executor.post([runtime, stop = stop_source.get_token()] {
      spawn_detached({&runtime->executor, SchedulingClass::compaction}, spin_until_stopped(stop));
    });
  }
  const StoreRequest request{Bytes(request_bytes, 'x')};
  ShardAddress target = server.rpc.get_service(0).get_local_address();
  run_operations(state, *client.machine, concurrency, [&]() -> Task<> {
    target.shard = (target.shard + 1) % shard_count;
    (co_await client.rpc.get_service(0).call(target, request)).value();
  });
  stop_source.request_stop();
  state.SetItemsProcessed(state.iterations());
}
BENCHMARK(measure_rpc)
    ->ArgNames({"concurrency", "bytes", "shards", "busy"})
    ->ArgsProduct({{1, 16, 256}, {200}, {1, 2}, {0}})
    ->Args({1, 200, 1, 1})
    ->Args({4, mebibyte, 1, 0})
    ->MeasureProcessCPUTime();

}  // namespace
}  // namespace tabletdb::test
