// Concurrent writers of one versioned object, with suspended, failed and late requests.
#include "backup/objects/versioned_object.h"

#include "runtime/task_group.h"
#include "tests/backup/backup_cluster.h"

namespace tabletdb::backup {
namespace {

// In memory. A listing is not atomic, and a write that reports an error is applied later.
class UnreliableStore : public ObjectStore {
 public:
  UnreliableStore(Random& random, TaskGroup& late_requests, bool has_failures = true)
      : random_(random), late_requests_(late_requests), has_failures_(has_failures) {}

  Task<Result<>> put_object(std::string key, std::uint64_t size_bytes, ChunkSource read_chunk,
                            std::stop_token /*stop*/) override {
    Bytes contents;
    if (size_bytes > 0) {
      CO_ASSIGN_OR_RETURN(contents, co_await read_chunk());
    }
    co_return co_await send_change(key, contents);
  }
  Task<Result<>> delete_object(std::string key, std::stop_token /*stop*/) override {
    return send_change(std::move(key), std::nullopt);
  }
  Task<Result<Bytes>> read_object(std::string key, std::uint64_t offset, std::size_t size,
                                  std::stop_token /*stop*/) override {
    co_await wait_randomly();
    if (!objects.contains(key)) {
      co_return make_error(ErrorCode::not_found, "{} is missing", key);
    }
    co_return objects.at(key).substr(offset, size);
  }
  Task<Result<std::uint64_t>> get_object_size(std::string key, std::stop_token stop) override {
    CO_ASSIGN_OR_RETURN(const Bytes contents, co_await read_whole_object(key, stop));
    co_return contents.size();
  }
  Task<Result<>> visit_listing(std::string directory, ListingPageVisitor visit,
                               std::stop_token /*stop*/) override {
    ObjectListing page;
    for (const std::string& key : objects | std::views::keys) {
      if (key.starts_with(directory + "/")) {
        page[key] = 0;
      }
    }
    co_await wait_randomly();
    std::erase_if(page, [this](const auto& entry) { return !objects.contains(entry.first); });
    co_return co_await visit(std::move(page));
  }
  Task<Result<>> sync_objects(std::string /*directory*/, std::stop_token /*stop*/) override { co_return {}; }
  [[nodiscard]] std::string describe_object(std::string_view key) const override { return std::string(key); }

  std::map<std::string, Bytes> objects;

 private:
  Task<> wait_randomly() {
    const Duration delay = std::chrono::milliseconds(random_() % (random_() % 16 == 0 ? 1000 : 3));
    co_await sleep_for(delay);
  }

  Task<> apply_change(std::string key, std::optional<Bytes> contents) {
    co_await wait_randomly();
    if (contents) {
      objects[key] = *contents;
    } else {
      objects.erase(key);
    }
  }

  Task<Result<>> send_change(std::string key, std::optional<Bytes> contents) {
    if (has_failures_ && random_() % 10 == 0) {
      late_requests_.spawn([this, key, contents]() -> Task<> {
        const Duration delay = std::chrono::milliseconds(random_() % 500);
        co_await sleep_for(delay);
        co_await apply_change(key, contents);
      });
      co_return make_error(ErrorCode::io, "injected");
    }
    co_await apply_change(key, contents);
    co_return {};
  }

  Random& random_;
  TaskGroup& late_requests_;
  bool has_failures_;
};

// Each change appends one byte of its own. Returns the final contents, and those of each successful change.
Task<std::pair<Bytes, std::vector<Bytes>>> run_concurrent_writers(std::uint64_t seed) {
  Random random(seed);
  TaskGroup late_requests(co_await get_task_context());
  TaskGroup writers(co_await get_task_context());
  UnreliableStore store(random, late_requests);
  std::vector<Bytes> committed_contents;
  char next_byte = 0;
  const auto run_writer = [&]() -> Task<> {
    for (int count = 0; count < 10; ++count) {
      Bytes new_contents;
      const auto append_byte = [&, byte = next_byte++](std::optional<Bytes> contents) -> Task<Result<Bytes>> {
        new_contents = contents.value_or(Bytes()) + byte;
        co_return new_contents;
      };
      if (const Result<> result = co_await write_next_version(store, "catalog", random, append_byte, {});
          result) {
        committed_contents.push_back(new_contents);
      }
    }
  };
  for (int index = 0; index < 4; ++index) {
    writers.spawn(run_writer());
  }
  co_await writers.join();
  co_await late_requests.join();
  const std::optional<Bytes> contents = require(co_await read_newest_version(store, "catalog", {}));
  co_return std::pair(contents.value_or(Bytes()), committed_contents);
}

// Runs `action` between the two steps of one listing.
class InterruptedStore final : public UnreliableStore {
 public:
  using UnreliableStore::UnreliableStore;

  Task<Result<>> visit_listing(std::string directory, ListingPageVisitor visit,
                               std::stop_token stop) override {
    const auto interrupt = [&](ObjectListing page) -> Task<Result<>> {
      if (action) {
        const auto run_action = std::exchange(action, nullptr);
        co_await run_action();
        std::erase_if(page, [this](const auto& entry) { return !objects.contains(entry.first); });
      }
      co_return co_await visit(std::move(page));
    };
    co_return co_await UnreliableStore::visit_listing(std::move(directory), interrupt, std::move(stop));
  }

  std::function<Task<>()> action;
};

// A higher promise is missing from the writer's last listing, because later writers delete it meanwhile. They
// also delete the writer's own promise, but the store applies its PUT again.
Task<std::size_t> count_attempts_with_hidden_promise() {
  Random random(1);
  TaskGroup late_requests(co_await get_task_context());
  InterruptedStore store(random, late_requests, /*has_failures=*/false);
  const auto keep_contents = [](std::optional<Bytes> contents) -> Task<Result<Bytes>> {
    co_return contents.value_or(Bytes());
  };
  std::size_t attempt_count = 0;
  std::string own_promise_key;
  const auto hide_promise = [&]() -> Task<> {
    for (int count = 0; count < 20; ++count) {
      require(co_await write_next_version(store, "catalog", random, keep_contents, {}));
    }
    store.objects[own_promise_key];
  };
  const auto change = [&](std::optional<Bytes> /*contents*/) -> Task<Result<Bytes>> {
    if (++attempt_count == 1) {
      own_promise_key = store.objects.rbegin()->first;
      require(co_await write_next_version(store, "catalog", random, keep_contents, {}));
      store.action = hide_promise;
    }
    co_return Bytes("changed");
  };
  require(co_await write_next_version(store, "catalog", random, change, {}));
  co_return attempt_count;
}

TEST(VersionedObject, RepeatsAChangeIfItsListingCanHaveMissedAHigherPromise) {
  simulation::Simulation simulation(1);
  EXPECT_EQ(simulation.run(simulation.get_executor(), count_attempts_with_hidden_promise), 2);
}

TEST(VersionedObject, KeepsEverySuccessfulChangeInOneOrder) {
  for (std::uint64_t seed = 1; seed <= 1000; ++seed) {
    simulation::Simulation simulation(seed);
    const auto [final_contents, committed_contents] =
        simulation.run(simulation.get_executor(), [&] { return run_concurrent_writers(seed); });
    ASSERT_GT(committed_contents.size(), 20) << "seed " << seed;
    for (const Bytes& contents : committed_contents) {
      ASSERT_TRUE(final_contents.starts_with(contents)) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace tabletdb::backup
