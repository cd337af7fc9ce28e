// Behavior of etcd that a real one shows only after a minute or under overload, from a scripted gateway.
#include "tests/topology/store_fixture.h"
#include "topology/etcd/etcd_protocol.h"

namespace tabletdb::topology {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

Bytes format_header(Revision revision) { return fmt::format(R"("header":{{"revision":"{}"}})", revision); }

Bytes format_creation(Revision revision) {
  return fmt::format(R"({{"result":{{{},"created":true}}}})", format_header(revision));
}

Bytes format_event(Revision revision) {
  return fmt::format(R"({{"result":{{{},"events":[{{"kv":{{"key":"a2V5","mod_revision":"{}"}}}}]}}}})",
                     format_header(revision), revision);
}

struct ScriptedGateway final : HttpClient {
  struct Message {
    Duration delay;
    Bytes body;
  };

  // The last response is repeated, and a watch stays open.
  Task<Result<HttpResponse>> send(HttpRequest request, std::stop_token stop) override {
    request_bodies.push_back(request.body);
    request_urls.push_back(request.url);
    for (const Message& message : responses[std::min(request_bodies.size(), responses.size()) - 1]) {
      co_await sleep_for(message.delay, stop);
      CO_RETURN_IF_ERROR(check_stop(stop));
      if (!request.on_body) {
        co_return HttpResponse{.body = message.body};
      }
      request.on_body(message.body + '\n');
    }
    co_await sleep_for(1h, stop);
    co_return make_error(ErrorCode::cancelled, "the request was cancelled");
  }

  std::vector<std::vector<Message>> responses;
  std::vector<Bytes> request_bodies;
  std::vector<std::string> request_urls;
};

class ScriptedEtcdTest : public StoreFixture {
 protected:
  void SetUp() override {
    use_simulation();
    store = create_etcd_store(*runtime, gateway, {"http://member1.test", "http://member2.test"}).value();
  }

  ScriptedGateway gateway;
};

TEST_F(ScriptedEtcdTest, AWatchLeavesALaggingMemberWithoutANewListing) {
  gateway.responses = {{{1ms, format_creation(5)}},
                       {{1ms, "{" + format_header(10) + "}"}},
                       {{1ms, format_creation(10)}, {1ms, format_event(11)}}};
  start_watch(*store, "key", 10);
  EXPECT_THAT(wait_for_watch(1).batches, ElementsAre(Field(&Listing::revision, 11)));
}

TEST_F(ScriptedEtcdTest, AWatchEndsOnlyAfterConsecutiveRefusalsByAllMembers) {
  const ScriptedGateway::Message refusal{1ms, R"({"code":14,"error":"etcdserver: no leader"})"};
  gateway.responses = {{refusal},
                       {{1ms, format_creation(10)}, {1ms, format_event(11)}, refusal},
                       {refusal},
                       {{1ms, format_creation(11)}, {1ms, format_event(12)}, refusal},
                       {refusal}};
  start_watch(*store, "key", 10);
  const Watch watch = wait_for_watch();
  EXPECT_THAT(watch.batches, ElementsAre(Field(&Listing::revision, 11), Field(&Listing::revision, 12)));
  ASSERT_TRUE(watch.error);
  EXPECT_EQ(watch.error->code, ErrorCode::unavailable);
  ASSERT_EQ(gateway.request_urls.size(), 6);
  EXPECT_NE(gateway.request_urls[4], gateway.request_urls[5]);
}

TEST_F(ScriptedEtcdTest, AWatchSendsTheSameRequestToEachMemberBeforeItEnds) {
  store = create_etcd_store(*runtime, gateway, {"http://a.test", "http://b.test", "http://c.test"}).value();
  const ScriptedGateway::Message refusal{1ms, R"({"code":14,"error":"etcdserver: no leader"})"};
  gateway.responses = {{{1ms, format_creation(10)}, {1ms, format_event(11)}, refusal}, {refusal}};
  start_watch(*store, "key", 10);
  ASSERT_TRUE(wait_for_watch().error);
  const Bytes resumed = etcd::format_watch_request("key", 12);
  ASSERT_THAT(gateway.request_bodies, ElementsAre(testing::_, resumed, resumed, resumed));
  EXPECT_THAT(std::span(gateway.request_urls).subspan(1),
              testing::UnorderedElementsAre("http://a.test/v3/watch", "http://b.test/v3/watch",
                                            "http://c.test/v3/watch"));
}

TEST_F(ScriptedEtcdTest, AWatchGetsABacklogThatTakesLongerThanTheIdleTimeout) {
  gateway.responses = {{{1ms, format_creation(20)}, {5s, format_event(20)}}};
  start_watch(*store, "key", 10);
  run(sleep_for(12s));
  EXPECT_EQ(wait_for_watch(0).entries.size(), 1);
  // The idle timeout applies again.
  run(sleep_for(2s));
  EXPECT_THAT(gateway.request_bodies.back(), HasSubstr(R"("start_revision":21)"));
}

TEST_F(ScriptedEtcdTest, AWatchReconnectsBeforeACompactionCanOvertakeIt) {
  gateway.responses = {{{1ms, format_creation(10)}},
                       {{1ms, R"({"result":{"compact_revision":"500","canceled":true}})"}}};
  for (Revision revision = 11; revision < 70; ++revision) {
    gateway.responses.front().push_back({1s, format_event(revision)});
  }
  gateway.responses.front().push_back({1s, format_event(1000)});
  start_watch(*store, "key", 10);
  const Watch watch = wait_for_watch();
  EXPECT_LT(watch.batches.back().revision, 70);
  EXPECT_EQ(watch.error->code, ErrorCode::not_found);
}

TEST_F(ScriptedEtcdTest, AWatchAcceptsNoBatchAfterAFullQueue) {
  constexpr Revision last_queued_revision = 10 + 128;
  gateway.responses = {{{1ms, format_creation(10)}},
                       {{1ms, R"({"result":{"compact_revision":"500","canceled":true}})"}}};
  for (Revision revision = 11; revision <= last_queued_revision; ++revision) {
    gateway.responses.front().push_back({1ms, format_event(revision)});
  }
  gateway.responses.front().push_back({1ms, format_event(1000)});
  start_watch(*store, "key", 10);
  const Watch watch = wait_for_watch();
  EXPECT_EQ(watch.batches.back().revision, last_queued_revision);
  EXPECT_EQ(watch.error->code, ErrorCode::not_found);
}

TEST_F(ScriptedEtcdTest, AnErrorOfVersion36HasNoErrorField) {
  gateway.responses = {{{1ms, R"({"code":3,"message":"etcdserver: request is too large"})"}}};
  EXPECT_THAT(run(store->commit({.changes = {{"key", "value"}}}, {})),
              test::FailsWith(ErrorCode::invalid_argument, "request is too large"));
}

TEST_F(ScriptedEtcdTest, AListingWhoseRevisionDisappearsCanBeRetried) {
  for (const std::string reason : {"has been compacted", "is a future revision"}) {
    gateway.request_bodies.clear();
    gateway.responses = {
        {{1ms, "{" + format_header(10) + R"(,"kvs":[{"key":"a2V5"}],"more":true})"}},
        {{1ms, R"({"code":11,"error":"etcdserver: mvcc: required revision )" + reason + R"("})"}}};
    EXPECT_THAT(run(store->list_prefix("key", {})), test::FailsWith(ErrorCode::unavailable, reason));
  }
}

TEST_F(ScriptedEtcdTest, RequestsLeaveASlowMember) {
  const Bytes response = "{" + format_header(10) + "}";
  gateway.responses = {{{650ms, response}}, {{1ms, response}}};
  for (int request_count = 0; request_count < 3; ++request_count) {
    ASSERT_TRUE(run(store->get_value("key", {})));
  }
  EXPECT_NE(gateway.request_urls[0], gateway.request_urls[1]);
  EXPECT_EQ(gateway.request_urls[1], gateway.request_urls[2]);
}

TEST_F(ScriptedEtcdTest, RequestsDoNotReturnFromASlowMemberToOneThatHasFailed) {
  gateway.responses = {{{1ms, "not a response"}}, {{450ms, "{" + format_header(10) + "}"}}};
  for (int request_count = 0; request_count < 100; ++request_count) {
    ASSERT_TRUE(run(store->get_value("key", {})));
  }
  EXPECT_EQ(std::ranges::count(gateway.request_urls, gateway.request_urls[0]), 1);
}

TEST_F(ScriptedEtcdTest, RequestsLeaveASlowMemberAfterAnOutageOfAll) {
  gateway.responses = {
      {{1ms, "no response"}}, {{1ms, "no response"}}, {{650ms, "{" + format_header(10) + "}"}}};
  ASSERT_FALSE(run(store->get_value("key", {})));
  ASSERT_TRUE(run(store->get_value("key", {})));
  ASSERT_TRUE(run(store->get_value("key", {})));
  EXPECT_NE(gateway.request_urls[2], gateway.request_urls[3]);
}

}  // namespace
}  // namespace tabletdb::topology
