// Failures of real etcd members.
#include <set>

#include <boost/json/parse.hpp>

#include "runtime/scoped_timer.h"
#include "tests/topology/store_fixture.h"
#include "topology/etcd/etcd_protocol.h"

namespace tabletdb::topology {
namespace {

using test::FailsWith;

// Records which members have failed to create a watch since one last did.
struct WatchRefusalRecorder final : HttpClient {
  Task<Result<HttpResponse>> send(HttpRequest request, std::stop_token stop) override {
    if (request.on_body) {
      refusing_urls.insert(request.url);
      const Revision start_revision =
          boost::json::parse(request.body).at_pointer("/create_request/start_revision").as_int64();
      request.on_body = [this, start_revision, on_body = std::move(request.on_body),
                         body = Bytes()](BytesView bytes) mutable {
        body += bytes;
        const auto first_message = etcd::parse_response(BytesView(body).substr(0, body.find('\n')));
        // A member that lags behind the watch cannot serve it.
        if (first_message && first_message->is_watch_created &&
            first_message->revision + 1 >= start_revision) {
          refusing_urls.clear();
        }
        on_body(bytes);
      };
    }
    co_return co_await client->send(std::move(request), stop);
  }

  HttpClient* client = nullptr;
  std::set<std::string> refusing_urls;
};

class EtcdFailoverTest : public StoreFixture {
 protected:
  void SetUp() override { use_etcd(3); }

  // Writes the next key once, through any failover.
  void append_key() {
    const KeyValue& entry =
        expected_entries.emplace_back(fmt::format("key/{}", expected_entries.size()), "value");
    ASSERT_TRUE(wait_until([&]() -> Task<bool> {
      Transaction transaction{{{entry.key, std::nullopt}}, {entry}};
      const Result<Revision> result = co_await store->commit(std::move(transaction), {});
      co_return result || result.error().code == ErrorCode::conflict;
    }));
  }

  // During a long election no member serves a watch, which then ends. Like TopologyWatcher, this resumes it
  // after its last batch. A watch that ends for any other reason fails the test.
  void expect_all_entries_watched() {
    const TimePoint deadline = std::chrono::steady_clock::now() + 60s;
    Watch watch = wait_for_watch(expected_entries.size());
    while (watch.error) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline) << watch.error->message;
      ASSERT_THAT(recorder.refusing_urls, testing::SizeIs(3)) << watch.error->message;
      ASSERT_TRUE(is_transient(watch.error->code)) << watch.error->message;
      recorder.refusing_urls.clear();
      ASSERT_TRUE(wait_until_serving(*store));
      start_watch(*store, "key/", watch.batches.empty() ? 1 : watch.batches.back().revision);
      watch = wait_for_watch(expected_entries.size());
    }
    EXPECT_EQ(watch.entries, expected_entries);
  }

  // Each member is the one that the store uses in at least one round.
  void expect_progress_without_each_member(const std::function<void(std::size_t, bool)>& set_failed) {
    recorder.client = &machine->get_http_client();
    store = create_etcd_store(*runtime, recorder, etcd->get_client_urls()).value();
    start_watch(*store, "key/", 1);
    for (std::size_t index = 0; index < 3; ++index) {
      append_key();
      set_failed(index, true);
      append_key();
      ASSERT_NO_FATAL_FAILURE(expect_all_entries_watched());
      set_failed(index, false);
      ASSERT_TRUE(wait_until_serving(*connect({etcd->get_client_urls()[index]})));
    }
  }

  WatchRefusalRecorder recorder;
  std::vector<KeyValue> expected_entries;
};

TEST_F(EtcdFailoverTest, SurvivesTheCrashOfEachMember) {
  expect_progress_without_each_member([&](std::size_t index, bool is_failed) {
    is_failed ? etcd->kill_member(index) : etcd->start_member(index);
  });
}

TEST_F(EtcdFailoverTest, SurvivesThePauseOfEachMember) {
  expect_progress_without_each_member(
      [&](std::size_t index, bool is_failed) { etcd->set_member_paused(index, is_failed); });
}

TEST_F(EtcdFailoverTest, AMemberWithoutALeaderEndsWatchesAndRefusesWrites) {
  store = connect({etcd->get_client_urls()[0]});
  append_key();
  start_watch(*store, "key/", 1);
  wait_for_watch(1);
  etcd->kill_member(1);
  etcd->kill_member(2);
  EXPECT_THAT(wait_for_watch().error->message, testing::HasSubstr("no leader"));
  EXPECT_THAT(commit({{"key", "value"}}), FailsWith(ErrorCode::unavailable, "no leader"));
}

class EtcdStoreTest : public StoreFixture {
 protected:
  void SetUp() override { use_etcd(1); }
};

// The source of a move resumes serving after `conflict` or `unavailable`.
TEST_F(EtcdStoreTest, AWriteThatMayHaveArrivedIsNeverReportedAsNotApplied) {
  const std::string url = etcd->get_client_urls()[0];
  store = connect({url, url});
  ASSERT_TRUE(commit({{"key", "first"}}));
  etcd->set_member_paused(0, true);
  EXPECT_THAT(commit({{"key", "second"}}), FailsWith(ErrorCode::timeout, url));
  etcd->set_member_paused(0, false);
  ASSERT_TRUE(wait_until_serving(*store));

  // The member dies while the request waits on a reused connection.
  etcd->set_member_paused(0, true);
  const auto commit_and_kill = [&]() -> Task<Result<Revision>> {
    const ScopedTimer timer(runtime->executor, runtime->executor.get_deadline(500ms),
                            [&] { etcd->kill_member(0); });
    Transaction transaction{.changes = {{"key", "third"}}};
    co_return co_await store->commit(std::move(transaction), {});
  };
  EXPECT_THAT(run(commit_and_kill()), FailsWith(ErrorCode::connection_lost));
  EXPECT_THAT(commit({{"key", "fourth"}}), FailsWith(ErrorCode::unavailable, url));
}

TEST_F(EtcdStoreTest, AWatchAheadOfEtcdAsksForANewListing) {
  start_watch(*store, "key", 1000);
  EXPECT_EQ(wait_for_watch().error->code, ErrorCode::not_found);
}

TEST_F(EtcdStoreTest, AListingThatHasBegunWaitsForAnOverloadedMember) {
  // Every request after the first would take 5 s.
  struct OverloadedClient final : HttpClient {
    Task<Result<HttpResponse>> send(HttpRequest request, std::stop_token stop) override {
      if (++request_count > 1 && request.timeout < 5s) {
        co_return make_error(ErrorCode::timeout, "the request has timed out");
      }
      co_return co_await client->send(std::move(request), stop);
    }

    HttpClient* client = nullptr;
    std::size_t request_count = 0;
  } overloaded;
  overloaded.client = &machine->get_http_client();
  constexpr std::size_t key_count = 3 * Transaction::max_operation_count;
  std::vector<KeyValue> entries;
  for (std::size_t index = 0; index < key_count; ++index) {
    entries.push_back({fmt::format("key/{}", index), "value"});
    if (entries.size() == Transaction::max_operation_count) {
      ASSERT_TRUE(commit(std::exchange(entries, {})));
    }
  }
  const auto reader = create_etcd_store(*runtime, overloaded, etcd->get_client_urls()).value();
  const Result<Listing> listing = run(reader->list_prefix("key/", {}));
  ASSERT_TRUE(listing);
  EXPECT_EQ(listing->entries.size(), key_count);
  EXPECT_GT(overloaded.request_count, 1);
}

TEST_F(EtcdStoreTest, RejectsMalformedUrls) {
  const auto create_store = [&](std::vector<std::string> urls) {
    return create_etcd_store(*runtime, machine->get_http_client(), std::move(urls));
  };
  EXPECT_THAT(create_store({}), FailsWith(ErrorCode::invalid_argument, "empty"));
  for (const std::string url : {"", "127.0.0.1:2379", "ftp://127.0.0.1", "http://"}) {
    EXPECT_THAT(create_store({url}), FailsWith(ErrorCode::invalid_argument, "'" + url + "'"));
  }
}

using EtcdQuotaTest = StoreFixture;

// After an unknown outcome, the source of a move would hold its requests until an operator frees space.
TEST_F(EtcdQuotaTest, AFullEtcdRefusesWritesWithACertainOutcome) {
  use_etcd(1, 256 * kibibyte);
  ASSERT_TRUE(commit({{"key", "old"}}));
  EXPECT_FALSE(commit({{"large", Bytes(300 * kibibyte, 'v')}}));
  const auto refused = commit({{"key", "new"}}, {{"key", "old"}});
  ASSERT_THAT(refused, FailsWith(ErrorCode::unavailable, "space exceeded"));
  EXPECT_EQ(refused.error().outcome, RequestOutcome::not_applied);
  // This is what the transaction that crosses the quota looks like: it has failed, but its change is there.
  const auto applied = commit({{"key", "old"}}, {{"key", std::nullopt}});
  ASSERT_THAT(applied, FailsWith(ErrorCode::unavailable, "space exceeded"));
  EXPECT_EQ(applied.error().outcome, RequestOutcome::unknown);
}

TEST(EtcdProtocolTest, AMalformedResponseHasAnUnknownOutcome) {
  for (const char* body :
       {"", "<html>", "[]", "{}", R"({"error":7})", R"({"header":{"revision":5}})",
        R"({"header":{"revision":"5"},"more":true})", R"({"header":{"revision":"5"},"kvs":[{"key":"!"}]})"}) {
    EXPECT_THAT(etcd::parse_response(body), FailsWith(ErrorCode::connection_lost)) << body;
  }
}

}  // namespace
}  // namespace tabletdb::topology
