// A MetadataStore, real or simulated, behind blocking calls.
#pragma once

#include <optional>

#include "runtime/real_machine.h"
#include "runtime/task_group.h"
#include "simulation/simulation.h"
#include "tests/runtime/result_matchers.h"
#include "tests/topology/etcd_cluster.h"
#include "topology/etcd/etcd_store.h"
#include "topology/simulated_metadata_store.h"

namespace tabletdb::topology {

inline bool operator==(const KeyValue& left, const KeyValue& right) {
  return left.key == right.key && left.value == right.value;
}

class StoreFixture : public testing::Test {
 protected:
  struct Watch {
    std::vector<Listing> batches;
    std::vector<KeyValue> entries;
    std::optional<Error> error;
  };

  void TearDown() override { run(watch_tasks_->close()); }

  void use_simulation() {
    runtime = &simulation_.emplace(1).start_process("10.0.0.1").get_runtime();
    store = SimulatedMetadataServer().connect(*runtime, [] { return true; });
    watch_tasks_.emplace(runtime->executor);
  }

  void use_etcd(std::size_t member_count, std::uint64_t quota_bytes = 0) {
    etcd.emplace(member_count, quota_bytes);
    machine = RealMachine::create({}, Logger::create_synchronous(LogLevel::warning)).value();
    runtime = machine->get_runtimes().front();
    watch_tasks_.emplace(runtime->executor);
    for (const std::string& url : etcd->get_client_urls()) {
      ASSERT_TRUE(wait_until_serving(*connect({url})));
    }
    store = connect(etcd->get_client_urls());
  }

  std::unique_ptr<MetadataStore> connect(std::vector<std::string> urls) {
    return create_etcd_store(*runtime, machine->get_http_client(), std::move(urls)).value();
  }

  template <typename T>
  T run(Task<T> task) {
    detail::TaskResult<T> result;
    const auto store_result = [&]() -> Task<> {
      if constexpr (std::is_void_v<T>) {
        co_await task;
      } else {
        result.return_value(co_await task);
      }
    };
    if (machine) {
      machine->run_blocking(0, store_result);
    } else {
      simulation_->run(runtime->executor, store_result);
    }
    return result.take_value();
  }

  // `is_satisfied` runs on the shard and returns Task<bool>.
  template <typename Predicate>
  bool wait_until(Predicate is_satisfied) {
    for (const TimePoint deadline = std::chrono::steady_clock::now() + 60s;
         std::chrono::steady_clock::now() < deadline;) {
      if (run(is_satisfied())) {
        return true;
      }
      run(sleep_for(10ms));
    }
    return false;
  }

  bool wait_until_serving(MetadataStore& target) {
    return wait_until([&]() -> Task<bool> { co_return (co_await target.get_value("key", {})).has_value(); });
  }

  Result<Revision> commit(std::vector<KeyValue> changes, std::vector<KeyValue> conditions = {}) {
    return run(store->commit({std::move(conditions), std::move(changes)}, {}));
  }

  // REQUIRES: any earlier watch has ended, and `target` outlives the test body.
  void start_watch(MetadataStore& target, const std::string& prefix, Revision revision) {
    run([&]() -> Task<> {
      watch_.error.reset();
      watch_tasks_->spawn([this, &target, prefix, revision]() -> Task<> {
        const auto record_batch = [this](const Listing& batch) {
          watch_.batches.push_back(batch);
          watch_.entries.insert(watch_.entries.end(), batch.entries.begin(), batch.entries.end());
        };
        watch_.error =
            co_await target.watch_prefix(prefix, revision, record_batch, watch_tasks_->get_stop_token());
      });
      co_return;
    }());
  }

  // Returns a copy once the watch has `entry_count` entries or has ended.
  Watch wait_for_watch(std::size_t entry_count = SIZE_MAX) {
    Watch copy;
    EXPECT_TRUE(wait_until([&]() -> Task<bool> {
      copy = watch_;
      co_return copy.entries.size() >= entry_count || copy.error;
    }));
    return copy;
  }

  void stop_watch() { run(watch_tasks_->close()); }

  std::optional<EtcdCluster> etcd;
  std::unique_ptr<RealMachine> machine;
  Runtime* runtime = nullptr;
  std::unique_ptr<MetadataStore> store;

 private:
  std::optional<simulation::Simulation> simulation_;
  std::optional<TaskGroup> watch_tasks_;
  Watch watch_;
};

}  // namespace tabletdb::topology
