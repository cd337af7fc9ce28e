#include "cql/admission/request_queue.h"

#include <deque>
#include <ranges>

#include <gtest/gtest.h>

#include "cql/limits.h"
#include "runtime/task_group.h"
#include "simulation/simulation.h"

namespace tabletdb::cql {
namespace {

class RequestQueueTest : public testing::Test {
 protected:
  // The concurrency limit of an idle shard, in requests.
  static constexpr std::size_t max_running_count =
      RequestMemoryLimits().running_write_bytes / request_overhead_bytes;

  struct Sender {
    FlowPointer flow;
    std::size_t backlog_count = 0;  // Not yet read.
    std::size_t cost = request_overhead_bytes;
    std::size_t completed_count = 0;
    std::size_t shed_count = 0;
  };

  void TearDown() override {
    while (!running.empty()) {
      complete_request();
    }
  }

  Sender& add_sender(const ClientIdentity& client, RequestKind kind = RequestKind::prepared_write) {
    return senders.emplace_back(queue.create_flow(client, kind));
  }

  void send_requests(Sender& sender, std::size_t count) {
    for (sender.backlog_count += count; sender.backlog_count > 0; --sender.backlog_count) {
      std::optional<RequestPermit> permit = queue.try_acquire(sender.flow, request_overhead_bytes);
      if (!permit) {
        return;
      }
      const auto start_request = [this, &sender](RequestPermit started) {
        if (started.is_running()) {
          started.set_cost(sender.cost);
          running.emplace_back(&sender, std::move(started));
        } else {
          ++sender.shed_count;
        }
      };
      if (permit->try_start()) {
        start_request(*std::move(permit));
      } else {
        std::move(*permit).start_later(start_request);
      }
    }
  }

  // Requests complete in the order of their start.
  void complete_request() {
    const auto request = std::move(running.front());
    running.pop_front();
    ++request.first->completed_count;
  }

  // Gives every sender an endless backlog, and counts the completions of the steady state.
  void run_saturated() {
    for (int phase = 0; phase < 2; ++phase) {
      for (Sender& sender : senders) {
        sender.completed_count = 0;
        sender.backlog_count = SIZE_MAX;
      }
      for (int count = 0; count < 30'000; ++count) {
        for (Sender& sender : senders) {
          send_requests(sender, 0);
        }
        complete_request();
      }
    }
  }

  // Each sender adds its count of requests in each cycle, and `completion_count` requests end.
  void run_cycles_for(Duration duration, const std::vector<std::size_t>& counts,
                      std::size_t completion_count) {
    for (auto cycle = duration / 10ms; cycle > 0; --cycle) {
      for (const auto& [sender, count] : std::views::zip(senders, counts)) {
        send_requests(sender, count);
      }
      simulation.run_for(10ms);
      for (std::size_t count = completion_count; count > 0 && !running.empty(); --count) {
        complete_request();
      }
    }
  }

  simulation::Simulation simulation{1};
  bool has_flush_backlog = false;
  RequestQueue queue{simulation.get_executor(), {}, [this] { return has_flush_backlog; }};
  std::deque<Sender> senders;
  std::deque<std::pair<Sender*, RequestPermit>> running;
};

TEST_F(RequestQueueTest, MoreConnectionsGiveAClientNoLargerShare) {
  for (int count = 0; count < 50; ++count) {
    add_sender({.host = "backfill"});
  }
  const Sender& live = add_sender({.host = "live"});
  run_saturated();
  EXPECT_NEAR(live.completed_count, 15'000, 1000);
  for (const Sender& sender : senders) {
    EXPECT_GT(sender.completed_count, 200);
  }
}

TEST_F(RequestQueueTest, MoreClientsGiveARoleNoLargerShare) {
  for (int index = 0; index < 20; ++index) {
    add_sender({.host = std::to_string(index), .role = "backfill"});
  }
  const Sender& live = add_sender({.host = "0", .role = "live"});
  run_saturated();
  EXPECT_NEAR(live.completed_count, 15'000, 1000);
}

TEST_F(RequestQueueTest, ReadsHaveAShareBesideTheWritesOfTheirClient) {
  for (int count = 0; count < 20; ++count) {
    add_sender({});
  }
  const Sender& reader = add_sender({}, RequestKind::prepared_read);
  run_saturated();
  EXPECT_NEAR(reader.completed_count, 15'000, 1000);
}

TEST_F(RequestQueueTest, ClientsAreChargedByCost) {
  Sender& expensive = add_sender({.application = "scan"});
  expensive.cost *= 9;
  const Sender& cheap = add_sender({.application = "live"});
  run_saturated();
  EXPECT_NEAR(expensive.completed_count, 3000, 300);
  EXPECT_NEAR(cheap.completed_count, 27'000, 300);
}

TEST_F(RequestQueueTest, ShedsOnlyTheRequestsThatHaveWaitedTooLong) {
  Sender& backfill = add_sender({.host = "backfill"});
  Sender& live = add_sender({.host = "live"});
  send_requests(backfill, max_running_count + 100);
  send_requests(live, 500);
  EXPECT_EQ(running.size(), max_running_count + 500);
  simulation.run_for(RequestQueue::max_wait - 100ms);
  send_requests(backfill, 7);
  EXPECT_EQ(backfill.shed_count, 0);
  simulation.run_for(200ms);
  EXPECT_EQ(backfill.shed_count, 100);
  EXPECT_EQ(live.shed_count, 0);
}

TEST_F(RequestQueueTest, ARequestThatWaitsForAFurtherTurnHasADeadlineAndProtectsNoneFromShedding) {
  Sender& sender = add_sender({});
  send_requests(sender, max_running_count + 100);
  RequestPermit scan = std::move(running.front().second);
  running.pop_front();
  std::optional<bool> has_turn;
  TaskGroup tasks(simulation.get_executor());
  tasks.spawn([&]() -> Task<> {
    has_turn = co_await scan.wait_for_turn(true, simulation.get_executor().get_deadline(10s));
  });
  simulation.run_for(RequestQueue::max_wait + 100ms);
  EXPECT_EQ(sender.shed_count, 99);
  EXPECT_EQ(has_turn, std::nullopt);
  simulation.run_for(5s);
  EXPECT_EQ(has_turn, false);
}

TEST_F(RequestQueueTest, StalledRequestsDelayTheirFlowOnlyBriefly) {
  Sender& reader = add_sender({}, RequestKind::prepared_read);
  reader.cost = 64 * request_overhead_bytes;
  send_requests(reader, 100);
  const std::size_t initial_count = running.size();
  ASSERT_LT(initial_count, 50);
  simulation.run_for(300ms);
  EXPECT_GT(running.size(), initial_count * 3 / 2);
  simulation.run_for(1s);
  EXPECT_EQ(running.size(), 100);
  // The released costs are not subtracted again.
  TearDown();
  Sender& writer = add_sender({});
  send_requests(writer, max_running_count + 1);
  EXPECT_EQ(running.size(), max_running_count);
}

TEST_F(RequestQueueTest, FlowsWhoseRequestsDoNotEndLeaveMemoryForOthers) {
  for (int index = 0; index < 100; ++index) {
    send_requests(add_sender({.host = "stalled"}), 10'000);
  }
  Sender& live = add_sender({.host = "live"});
  send_requests(live, 80);
  EXPECT_EQ(live.backlog_count, 0);
}

TEST_F(RequestQueueTest, ALastingExcessHasLowPriorityOnlyBesideAClientWithinItsShare) {
  const Sender& backfill = add_sender({.host = "backfill"});
  const Sender& live = add_sender({.host = "live"});
  run_cycles_for(500ms, {10}, 500);
  run_cycles_for(500ms, {3000}, 500);
  EXPECT_EQ(queue.get_priority(*backfill.flow), Priority::normal);
  run_cycles_for(10ms, {3000, 10}, 500);
  EXPECT_EQ(queue.get_priority(*backfill.flow), Priority::low);
  EXPECT_EQ(queue.get_priority(*live.flow), Priority::normal);
  run_cycles_for(1100ms, {3000}, 500);
  EXPECT_EQ(queue.get_priority(*backfill.flow), Priority::normal);
}

TEST_F(RequestQueueTest, AClientIsProtectedUntilItsRequestsHaveEnded) {
  const Sender& backfill = add_sender({.host = "backfill"});
  const Sender& live = add_sender({.host = "live"});
  run_cycles_for(500ms, {3000}, 500);
  std::optional<RequestPermit> slow_request = queue.try_acquire(live.flow, request_overhead_bytes);
  ASSERT_TRUE(slow_request->try_start());
  run_cycles_for(3s, {3000}, 500);
  EXPECT_EQ(queue.get_priority(*backfill.flow), Priority::low);
  slow_request.reset();
  run_cycles_for(1100ms, {3000}, 500);
  EXPECT_EQ(queue.get_priority(*backfill.flow), Priority::normal);
}

TEST_F(RequestQueueTest, AProtectedClientThatFillsTheLimitLeavesRunningRequestsToOneWithLowPriority) {
  const Sender& backfill = add_sender({.host = "backfill"});
  Sender& live = add_sender({.host = "live"});
  // Saturates the shard.
  simulation.set_step_duration(100us);
  TaskGroup tasks(simulation.get_executor());
  tasks.spawn([&]() -> Task<> {
    while (!tasks.get_stop_token().stop_requested()) {
      co_await yield();
    }
  });
  for (int index = 0; index < 63; ++index) {
    add_sender({.host = "backfill"});
  }
  std::vector<std::size_t> counts(senders.size(), 50);
  counts[1] = 200;
  run_cycles_for(1s, counts, max_running_count);
  ASSERT_EQ(queue.get_priority(*backfill.flow), Priority::low);
  send_requests(live, 200);
  for (std::size_t count = running.size(); count > 0 && running.front().first != &live; --count) {
    complete_request();
  }
  const auto live_count = std::ranges::count(running | std::views::keys, &live);
  EXPECT_GE(live_count, 200);
  EXPECT_EQ(std::ssize(running) - live_count, 384 * kibibyte / request_overhead_bytes);
  simulation.run(simulation.get_executor(), [&] { return tasks.close(); });
}

TEST_F(RequestQueueTest, ABurstKeepsItsPriority) {
  const Sender& bursty = add_sender({.host = "bursty"});
  add_sender({.host = "live"});
  for (int cycle = 0; cycle < 10; ++cycle) {
    run_cycles_for(50ms, {800, 10}, 100);
    EXPECT_EQ(queue.get_priority(*bursty.flow), Priority::normal);
    run_cycles_for(200ms, {10, 10}, 1000);
  }
}

TEST_F(RequestQueueTest, TwoClientsWithLastingBacklogsHaveEqualPriority) {
  Sender& backfill = add_sender({.host = "backfill"});
  backfill.cost *= 10;
  add_sender({.host = "other"});
  run_cycles_for(1s, {1000, 1000}, 200);
  EXPECT_EQ(queue.get_priority(*backfill.flow), Priority::low);
  run_cycles_for(3s, {1000, 1000}, 200);
  for (const Sender& sender : senders) {
    EXPECT_EQ(queue.get_priority(*sender.flow), Priority::normal);
  }
}

TEST_F(RequestQueueTest, FlushBacklogLowersTheLimitUntilItEnds) {
  Sender& backfill = add_sender({.host = "backfill"});
  Sender& live = add_sender({.host = "live"});
  const auto run_cycles = [&] {
    for (int cycle = 0; cycle < 40; ++cycle) {
      send_requests(backfill, 4000);
      send_requests(live, 1);
      simulation.run_for(ConcurrencyLimit::control_period);
      for (std::size_t count = running.size(); count > 0; --count) {
        complete_request();
      }
    }
  };
  has_flush_backlog = true;
  run_cycles();
  EXPECT_NEAR(running.size(), max_running_count / 16.0, 2);
  has_flush_backlog = false;
  run_cycles();
  EXPECT_GT(running.size(), max_running_count * 9 / 10);
}

}  // namespace
}  // namespace tabletdb::cql
