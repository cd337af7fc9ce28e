#include "runtime/retry.h"

#include <set>

#include "simulation/simulation.h"
#include "tests/runtime/result_matchers.h"

namespace tabletdb {
namespace {

class RetryTest : public testing::Test {
 protected:
  // The attempts return `results` in order, and then repeat the last one.
  Result<> run_attempts(Retry retry, const std::vector<Result<>>& results) {
    attempt_count = 0;
    const auto attempt = [&]() -> Task<Result<>> {
      co_return results[std::min(attempt_count++, results.size() - 1)];
    };
    return simulation.run(executor, [&] { return retry.run(attempt); });
  }

  simulation::Simulation simulation{1};
  Executor& executor = simulation.get_executor();
  Random random{1};
  std::size_t attempt_count = 0;
  const Result<> refusal = make_refusal(ErrorCode::overloaded, "the queue is full");
  const Result<> expiry = make_error(ErrorCode::timeout, "timed out");
};

TEST_F(RetryTest, DelaysDoubleAndDifferAndReplay) {
  const RetryPolicy policy{10ms, 35ms};
  Random replay = random;
  for (const auto& [failure_count, mean] : {std::pair(0, 10ms), {1, 20ms}, {2, 35ms}, {1000, 35ms}}) {
    std::set<Duration> delays;
    for (int index = 0; index < 100; ++index) {
      const Duration delay = policy.draw_delay(failure_count, random);
      EXPECT_EQ(delay, policy.draw_delay(failure_count, replay));
      delays.insert(delay);
    }
    EXPECT_GT(delays.size(), 90);
    EXPECT_GE(*delays.begin() * 2, mean);
    EXPECT_LT(*delays.rbegin() * 2, mean * 3);
  }
}

TEST_F(RetryTest, EndsAtSuccessAtAPermanentErrorOrAtTheAttemptLimit) {
  EXPECT_TRUE(run_attempts({random, {1ms}}, {refusal, expiry, {}}));
  EXPECT_EQ(attempt_count, 3);
  EXPECT_FALSE(run_attempts({random, {1ms}}, {make_error(ErrorCode::corruption, "damaged"), {}}));
  EXPECT_EQ(attempt_count, 1);
  EXPECT_FALSE(run_attempts({random, {1ms, 1ms, 4}}, {refusal}));
  EXPECT_EQ(attempt_count, 4);
}

TEST_F(RetryTest, OneUnknownOutcomeMakesTheWholeUnknown) {
  EXPECT_FALSE(run_attempts({random, {1ms, 1ms, 4}}, {refusal}).error().may_be_applied());
  const Result<> result = run_attempts({random, {1ms, 1ms, 4}}, {refusal, expiry, refusal});
  ASSERT_THAT(result, test::FailsWith(ErrorCode::overloaded));
  EXPECT_TRUE(result.error().may_be_applied());
}

TEST_F(RetryTest, KeepsTheEarlierCauseAtTheDeadline) {
  const TimePoint deadline = executor.get_deadline(1s);
  EXPECT_THAT(run_attempts({random, {300ms}, {}, deadline}, {refusal, expiry}),
              test::FailsWith(ErrorCode::timeout, "timed out; an earlier attempt failed: the queue is full"));
  EXPECT_LT(executor.get_time(), deadline + 10ms);
}

TEST_F(RetryTest, AStopKeepsTheCauseAndTheOutcome) {
  const std::stop_source source;
  source.request_stop();
  const Result<> result = run_attempts({random, {1ms}, source.get_token()}, {expiry});
  ASSERT_THAT(result, test::FailsWith(ErrorCode::cancelled, "timed out"));
  EXPECT_TRUE(result.error().may_be_applied());
}

}  // namespace
}  // namespace tabletdb
