#include <gmock/gmock.h>

#include "runtime/task_group.h"
#include "simulation/simulation.h"
#include "tests/runtime/result_matchers.h"

namespace tabletdb::simulation {
namespace {

using test::FailsWith;

class NetworkTest : public testing::Test {
 protected:
  template <typename T>
  T run(Task<T> task) {
    return simulation.run(executor, [&] { return std::move(task); });
  }
  // The result has a value once the task has ended.
  template <typename T>
  void start(Task<T> task, std::optional<T>& result) {
    spawn_detached({&executor}, [](Task<T> owned_task, std::optional<T>& output) -> Task<> {
      output = co_await owned_task;
    }(std::move(task), result));
  }
  Result<std::unique_ptr<Connection>> connect() {
    return run(client_process.get_runtime().transport.connect(endpoint, executor.get_time() + 1s, {}));
  }

  Simulation simulation{1};
  Executor& executor = simulation.get_executor();
  SimulatedProcess& client_process = simulation.start_process("10.0.0.1");
  SimulatedProcess& server_process = simulation.start_process("10.0.0.2");
  Endpoint endpoint{"10.0.0.2", 7000};
  std::unique_ptr<Listener> listener = server_process.get_runtime().transport.listen(endpoint).value();
  std::unique_ptr<Connection> client = connect().value();
  std::unique_ptr<Connection> server = run(listener->accept()).value();
  std::array<char, 1> buffer{};
};

TEST_F(NetworkTest, BlockedLinkDelaysOneDirection) {
  simulation.set_link_blocked("10.0.0.1", "10.0.0.2", true);
  EXPECT_TRUE(run(server->write("s")));
  EXPECT_EQ(run(client->read_some(buffer)), 1);
  EXPECT_TRUE(run(client->write("c")));
  std::optional<Result<std::size_t>> read_result;
  start(server->read_some(buffer), read_result);
  EXPECT_THAT(connect(), FailsWith(ErrorCode::unavailable, "timed out"));
  EXPECT_FALSE(read_result);

  simulation.unblock_all_links();
  ASSERT_TRUE(simulation.run_until([&] { return read_result.has_value(); }));
  EXPECT_EQ(buffer[0], 'c');
}

TEST_F(NetworkTest, PausedProcessStillCompletesConnections) {
  server_process.set_paused(true);
  EXPECT_TRUE(connect());
}

TEST_F(NetworkTest, CrashBreaksConnectionsAndFreesEndpoint) {
  EXPECT_THAT(simulation.start_process("10.0.0.2").get_runtime().transport.listen(endpoint),
              FailsWith(ErrorCode::already_exists));
  server_process.crash();
  EXPECT_THAT(run(client->read_some(buffer)), FailsWith(ErrorCode::connection_lost));
  EXPECT_THAT(run(server->write("s")), FailsWith(ErrorCode::connection_lost));
  EXPECT_THAT(run(listener->accept()), FailsWith(ErrorCode::closed));
  EXPECT_THAT(connect(), FailsWith(ErrorCode::unavailable, "refused"));
  EXPECT_FALSE(server_process.get_runtime().transport.listen(endpoint));

  const auto new_listener = simulation.start_process("10.0.0.2").get_runtime().transport.listen(endpoint);
  EXPECT_TRUE(connect());
  client_process.crash();
  EXPECT_THAT(connect(), FailsWith(ErrorCode::unavailable));
}

TEST_F(NetworkTest, ResetFailsBothEnds) {
  const Bytes data(mebibyte, 'x');
  std::optional<Result<>> write_result;
  start(client->write(data), write_result);
  simulation.run_for(1s);
  EXPECT_FALSE(write_result);

  simulation.reset_connections("10.0.0.2");
  EXPECT_THAT(run(server->read_some(buffer)), FailsWith(ErrorCode::connection_lost));
  ASSERT_TRUE(simulation.run_until([&] { return write_result.has_value(); }));
  EXPECT_THAT(*write_result, FailsWith(ErrorCode::connection_lost));
}

}  // namespace
}  // namespace tabletdb::simulation
