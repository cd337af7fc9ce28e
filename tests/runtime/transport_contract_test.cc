#include "runtime/run_on.h"
#include "runtime/task_group.h"
#include "tests/runtime/environment.h"
#include "tests/runtime/result_matchers.h"

namespace tabletdb {
namespace {

using test::FailsWith;

Task<Bytes> read_until_closed(Connection& connection) {
  Bytes received;
  Bytes buffer(100'000, '\0');
  while (const auto size = co_await connection.read_some(buffer)) {
    received.append(buffer, 0, *size);
  }
  co_return received;
}

class TransportContractTest : public test::EnvironmentTest {
 protected:
  struct ConnectedPair {
    std::unique_ptr<Connection> client;
    std::unique_ptr<Connection> server;
  };

  Task<Result<std::unique_ptr<Connection>>> connect(std::stop_token stop = {}) {
    return runtime.transport.connect(endpoint, no_deadline, std::move(stop));
  }
  Task<ConnectedPair> connect_pair() {
    auto client = (co_await connect()).value();
    auto server = (co_await listener->accept()).value();
    co_return ConnectedPair{std::move(client), std::move(server)};
  }

  std::unique_ptr<Listener> listener = runtime.transport.listen({std::string(host), 0}).value();
  Endpoint endpoint = listener->get_local_endpoint();
};

TEST_P(TransportContractTest, WriteWaitsForReaderAndShutDownDeliversCompletedWrites) {
  run([&]() -> Task<> {
    const ConnectedPair pair = co_await connect_pair();
    EXPECT_EQ(pair.client->get_peer(), endpoint);
    EXPECT_EQ(pair.server->get_peer().host, host);
    Bytes data;
    while (data.size() < 48 * mebibyte) {
      ByteWriter(data).write_little_endian(runtime.random());
    }
    TaskGroup tasks(runtime.executor);
    tasks.spawn([&]() -> Task<> {
      EXPECT_TRUE(co_await pair.client->write(data));
      pair.client->shut_down();
    });
    co_await sleep_for(50ms);
    EXPECT_EQ(tasks.get_task_count(), 1);
    const Bytes received = co_await read_until_closed(*pair.server);
    EXPECT_TRUE(received == data);
    co_await tasks.join();
  });
}

TEST_P(TransportContractTest, ShutDownFailsPendingAndLaterOperations) {
  run([&]() -> Task<> {
    const ConnectedPair pair = co_await connect_pair();
    const Bytes data(48 * mebibyte, 'x');
    std::array<char, 1> buffer{};
    const auto is_lost = FailsWith(ErrorCode::connection_lost);
    for (int round = 0; round < 2; ++round) {
      TaskGroup tasks(runtime.executor);
      tasks.spawn([&]() -> Task<> { EXPECT_THAT(co_await pair.client->write(data), is_lost); });
      tasks.spawn([&]() -> Task<> { EXPECT_THAT(co_await pair.client->read_some(buffer), is_lost); });
      co_await sleep_for(20ms);
      pair.client->shut_down();
      co_await tasks.join();
    }
  });
}

TEST_P(TransportContractTest, WriteToDestroyedPeerFails) {
  run([&]() -> Task<> {
    ConnectedPair pair = co_await connect_pair();
    pair.server.reset();
    EXPECT_EQ(co_await read_until_closed(*pair.client), "");
    const Bytes data(48 * mebibyte, 'x');
    EXPECT_THAT(co_await pair.client->write(data), FailsWith(ErrorCode::connection_lost));
  });
}

TEST_P(TransportContractTest, ListenerShutDownFailsAcceptAndRefusesConnections) {
  run([&]() -> Task<> {
    TaskGroup tasks(runtime.executor);
    tasks.spawn([&]() -> Task<> { EXPECT_THAT(co_await listener->accept(), FailsWith(ErrorCode::closed)); });
    co_await sleep_for(10ms);
    listener->shut_down();
    co_await tasks.join();
    EXPECT_THAT(co_await listener->accept(), FailsWith(ErrorCode::closed));
    EXPECT_THAT(co_await connect(),
                FailsWith(ErrorCode::unavailable, fmt::format("{}: Connection refused", endpoint)));
  });
}

TEST_P(TransportContractTest, ConnectIsCancellable) {
  run([&]() -> Task<> {
    TaskGroup tasks(runtime.executor);
    tasks.spawn([&]() -> Task<> {
      EXPECT_THAT(co_await connect(tasks.get_stop_token()), FailsWith(ErrorCode::cancelled));
    });
    co_await yield();
    co_await tasks.close();
  });
}

TEST_P(TransportContractTest, EndpointIsExclusiveToOneMachineUntilItsListenerEnds) {
  Transport& other_transport = add_machine()[0]->transport;
  EXPECT_THAT(other_transport.listen(endpoint),
              FailsWith(ErrorCode::already_exists, fmt::to_string(endpoint)));
  run([&]() -> Task<> {
    const ConnectedPair pair = co_await connect_pair();
    pair.server->shut_down();  // The side that closes first keeps the port in TIME_WAIT.
  });
  listener.reset();
  EXPECT_TRUE(other_transport.listen(endpoint));
}

TEST_P(TransportContractTest, ShardsShareAnEndpoint) {
  const auto other_listener = runtimes[1]->transport.listen(endpoint).value();
  run([&]() -> Task<> {
    std::vector<std::unique_ptr<Connection>> clients;
    for (int index = 0; index < 50; ++index) {
      clients.push_back((co_await connect()).value());
    }
    EXPECT_TRUE(co_await listener->accept());
    co_await run_on(runtimes[1]->executor,
                    [&]() -> Task<> { EXPECT_TRUE(co_await other_listener->accept()); });
  });
}

INSTANTIATE_FOR_ALL_ENVIRONMENTS(TransportContractTest);

}  // namespace
}  // namespace tabletdb
