#include <filesystem>

#include "runtime/real/certificates.h"
#include "runtime/real/scrypt_hasher.h"
#include "runtime/real/secrets_directory.h"
#include "runtime/real/tls_transport.h"
#include "runtime/run_on.h"
#include "runtime/task_group.h"
#include "tests/runtime/environment.h"
#include "tests/runtime/result_matchers.h"

namespace tabletdb {
namespace {

using test::FailsWith;

real::TlsContext create_tls_context(const std::string& host) {
  const real::SecretsDirectory secrets{testing::TempDir() + "tls-" + real::generate_secret(8)};
  const real::CertifiedKey authority = real::create_authority().value();
  EXPECT_TRUE(real::write_certificate(secrets, authority, host));
  real::TlsContext context = real::TlsContext::load(secrets.get_server_files()).value();
  std::filesystem::remove_all(secrets.path);
  return context;
}

// Writes `data` while it reads as many bytes, in pieces that are smaller than a record.
Task<> exchange_data(Connection& connection, const Bytes& data) {
  TaskGroup writer(co_await get_task_context());
  writer.spawn([&]() -> Task<> { EXPECT_TRUE(co_await connection.write(data)); });
  Bytes received;
  Bytes buffer(5000, '\0');
  while (received.size() < data.size()) {
    const std::size_t byte_count = (co_await connection.read_some(buffer)).value();
    received.append(buffer, 0, byte_count);
  }
  EXPECT_TRUE(received == data);
  co_await writer.join();
}

class TlsTest : public test::EnvironmentTest {
 protected:
  Task<std::unique_ptr<Connection>> connect(Transport& caller) {
    co_return (co_await caller.connect(listener->get_local_endpoint(), no_deadline, {})).value();
  }

  real::TlsContext context = create_tls_context(std::string(host));
  real::TlsTransport transport{runtime.transport, context, {}, runtime.logger};
  std::unique_ptr<Listener> listener = transport.listen({std::string(host), 0}).value();
  Bytes buffer = Bytes(100, '\0');
};

TEST_P(TlsTest, AdoptedConnectionTransfersInBothDirectionsAtOnce) {
  const Bytes data = real::generate_secret(mebibyte);
  real::TlsTransport other_transport(runtimes[1]->transport, context, {}, runtime.logger);
  run([&]() -> Task<> {
    const auto client = co_await connect(transport);
    auto accepted = (co_await listener->accept()).value();
    TaskGroup tasks(runtime.executor);
    tasks.spawn(exchange_data(*client, data));
    co_await run_on(runtimes[1]->executor, [&]() -> Task<> {
      const auto server = other_transport.adopt_connection(std::move(accepted));
      co_await exchange_data(*server, data);
    });
    co_await tasks.join();
    EXPECT_THAT(co_await client->read_some(buffer), FailsWith(ErrorCode::connection_lost));
  });
}

TEST_P(TlsTest, ShutDownFailsTheReadAndTheWriteThatWaitForTheHandshake) {
  run([&]() -> Task<> {
    const auto silent_client = co_await connect(runtime.transport);
    const auto server = (co_await listener->accept()).value();
    TaskGroup tasks(runtime.executor);
    tasks.spawn([&]() -> Task<> {
      EXPECT_THAT(co_await server->write("data"), FailsWith(ErrorCode::connection_lost));
    });
    tasks.spawn([&]() -> Task<> {
      server->shut_down();
      co_return;
    });
    const Result<std::size_t> result = co_await server->read_some(buffer);
    EXPECT_THAT(result.error().message, testing::HasSubstr("was closed"));
    co_await tasks.join();
  });
}

INSTANTIATE_FOR_ALL_ENVIRONMENTS(TlsTest);

class TlsTimeoutTest : public TlsTest {};

TEST_P(TlsTimeoutTest, HandshakeWithSilentPeerTimesOut) {
  run([&]() -> Task<> {
    const auto silent_client = co_await connect(runtime.transport);
    const auto server = (co_await listener->accept()).value();
    const Result<std::size_t> result = co_await server->read_some(buffer);
    EXPECT_THAT(result.error().message, testing::HasSubstr("timed out"));
  });
}

INSTANTIATE_TEST_SUITE_P(, TlsTimeoutTest, testing::Values(test::EnvironmentKind::simulated),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace tabletdb
