// HttpClient against a scripted HTTP server on the same shard.
#include <array>
#include <thread>

#include <unistd.h>

#include "runtime/scoped_timer.h"
#include "runtime/task_group.h"
#include "tests/runtime/environment.h"
#include "tests/runtime/result_matchers.h"

namespace tabletdb {
namespace {

using test::FailsWith;
using testing::HasSubstr;

constexpr BytesView empty_response = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n";
constexpr BytesView chunked_response_head = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n";

// Returns the head and the body, or what has arrived when the connection ends.
Task<Bytes> read_request(Connection& connection) {
  constexpr BytesView length_header = "Content-Length: ";
  Bytes request;
  Bytes buffer(64 * kibibyte, '\0');
  std::size_t request_bytes = SIZE_MAX;
  while (request.size() < request_bytes) {
    const auto size = co_await connection.read_some(buffer);
    if (!size) {
      break;
    }
    request.append(buffer, 0, *size);
    if (const std::size_t head_end = request.find("\r\n\r\n"); head_end != Bytes::npos) {
      const std::size_t index = request.find(length_header);
      request_bytes = head_end + 4 +
                      (index < head_end ? std::stoul(request.substr(index + length_header.size(), 20)) : 0);
    }
  }
  co_return request;
}

class HttpClientTest : public testing::Test {
 protected:
  void run(const std::function<Task<>()>& client, const std::function<Task<>(Connection&)>& server) {
    machine->run_blocking(0, [&]() -> Task<> {
      TaskGroup tasks(runtime.executor);
      tasks.spawn([&]() -> Task<> {
        while (const auto connection = co_await listener->accept()) {
          ++connection_count;
          co_await server(**connection);
        }
      });
      co_await client();
      listener->shut_down();
      co_await tasks.join();
    });
  }
  Task<Result<HttpResponse>> send(HttpRequest request) {
    request.url = fmt::format("http://{}{}", listener->get_local_endpoint(), request.url);
    return machine->get_http_client().send(std::move(request), stop_source.get_token());
  }

  std::unique_ptr<RealMachine> machine = test::create_real_machine(1);
  Runtime& runtime = *machine->get_runtimes()[0];
  std::unique_ptr<Listener> listener = runtime.transport.listen({"127.0.0.1", 0}).value();
  std::stop_source stop_source;
  int connection_count = 0;
};

TEST_F(HttpClientTest, BlockedThreadOfTheBulkClientDelaysNoOtherRequest) {
  // The thread blocks while it reads its certificate from this pipe.
  std::array<int, 2> pipe_ends{};
  ASSERT_EQ(pipe(pipe_ends.data()), 0);
  const std::string path = fmt::format("/proc/self/fd/{}", pipe_ends[0]);
  const auto bulk_listener = runtime.transport.listen({"127.0.0.1", 0}).value();
  const HttpRequest bulk_request{.url = fmt::format("https://{}", bulk_listener->get_local_endpoint()),
                                 .tls = TlsFiles{path, path, path}};
  run(
      [&]() -> Task<> {
        TaskGroup tasks(runtime.executor);
        tasks.spawn([&]() -> Task<> {
          std::ignore = co_await machine->get_bulk_http_client().send(bulk_request, tasks.get_stop_token());
        });
        const auto bulk_connection = co_await bulk_listener->accept();
        const ScopedTimer timer(runtime.executor, runtime.executor.get_deadline(20s),
                                [&] { stop_source.request_stop(); });
        EXPECT_TRUE(co_await send({}));
        close(pipe_ends[1]);
        co_await tasks.join();
      },
      [&](Connection& connection) -> Task<> {
        co_await read_request(connection);
        std::ignore = co_await connection.write(empty_response);
      });
  close(pipe_ends[0]);
}

TEST_F(HttpClientTest, ExchangesMethodsHeadersAndBodiesOnOneConnection) {
  const HttpRequest put{"PUT", "/key?part=1", {{"X-Name", "value"}}, Bytes(3 * mebibyte, '\0')};
  run(
      [&]() -> Task<> {
        const HttpResponse response = (co_await send(put)).value();
        EXPECT_EQ(response.status, 404);
        EXPECT_EQ(response.headers.at("etag"), "\"Tag\"");
        EXPECT_EQ(response.body, "body");
        EXPECT_EQ((co_await send({.method = "HEAD"})).value().headers.at("content-length"), "9");
      },
      [&](Connection& connection) -> Task<> {
        const Bytes request = co_await read_request(connection);
        EXPECT_TRUE(request.starts_with("PUT /key?part=1 ") && request.ends_with("\r\n\r\n" + put.body));
        EXPECT_THAT(request.substr(0, 500), HasSubstr("X-Name: value\r\n"));
        EXPECT_THAT(request.substr(0, 500), testing::Not(HasSubstr("Content-Type")));
        EXPECT_TRUE(
            co_await connection.write("HTTP/1.1 404 X\r\nETag: \"Tag\"\r\nContent-Length: 4\r\n\r\nbody"));
        EXPECT_THAT(co_await read_request(connection), testing::StartsWith("HEAD / "));
        EXPECT_TRUE(co_await connection.write("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n"));
      });
  EXPECT_EQ(connection_count, 1);
}

TEST_F(HttpClientTest, SignatureCoversBody) {
  const HttpRequest request{
      .method = "PUT", .body = "abc", .s3_credentials = {{"region-1", "key-id", "secret"}}};
  run([&]() -> Task<> { EXPECT_TRUE(co_await send(request)); },
      [&](Connection& connection) -> Task<> {
        const Bytes received = co_await read_request(connection);
        EXPECT_THAT(received,
                    testing::ContainsRegex("AWS4-HMAC-SHA256 Credential=key-id/[0-9]+/region-1/s3/"));
        EXPECT_THAT(received, HasSubstr("x-amz-content-sha256: ba7816bf8f01cfea"));  // SHA-256 of "abc".
        EXPECT_TRUE(co_await connection.write(empty_response));
      });
}

TEST_F(HttpClientTest, PostAndDeleteAreNotRepeatedAfterReusedConnectionCloses) {
  int unanswered_count = 0;
  run(
      [&]() -> Task<> {
        for (const char* method : {"POST", "DELETE"}) {
          EXPECT_TRUE(co_await send({}));
          EXPECT_THAT(co_await send({.method = method}), FailsWith(ErrorCode::connection_lost));
        }
      },
      [&](Connection& connection) -> Task<> {
        Bytes request = co_await read_request(connection);
        if (request.starts_with("GET")) {
          EXPECT_TRUE(co_await connection.write(empty_response));
          request = co_await read_request(connection);
        }
        unanswered_count += request.starts_with("POST") || request.starts_with("DELETE") ? 1 : 0;
      });
  EXPECT_EQ(unanswered_count, 2);
}

TEST_F(HttpClientTest, RefusalIsUnavailableOnlyIfNothingWasSent) {
  run(
      [&]() -> Task<> {
        EXPECT_TRUE(co_await send({}));
        EXPECT_THAT(co_await send({.method = "POST"}), FailsWith(ErrorCode::connection_lost));
        EXPECT_THAT(co_await send({.method = "POST"}),
                    FailsWith(ErrorCode::unavailable, "POST http://127.0.0.1"));
      },
      [&](Connection& connection) -> Task<> {
        co_await read_request(connection);
        EXPECT_TRUE(co_await connection.write(empty_response));
        co_await read_request(connection);
        listener->shut_down();
      });
}

TEST_F(HttpClientTest, SilentServerCausesTimeout) {
  run([&]() -> Task<> { EXPECT_THAT(co_await send({.timeout = 500ms}), FailsWith(ErrorCode::timeout)); },
      [&](Connection& connection) -> Task<> {
        co_await read_request(connection);
        EXPECT_EQ(co_await read_request(connection), "");
      });
}

TEST_F(HttpClientTest, IdleTimeoutEndsARequestWithoutAnotherTimeout) {
  run(
      [&]() -> Task<> {
        EXPECT_THAT(co_await send({.timeout = 0s, .idle_timeout = 1s}), FailsWith(ErrorCode::timeout));
      },
      [&](Connection& connection) -> Task<> {
        co_await read_request(connection);
        EXPECT_EQ(co_await read_request(connection), "");
      });
}

TEST_F(HttpClientTest, StreamsBodyToSlowCallerUntilCancelled) {
  const Bytes chunk = "100000\r\n" + Bytes(mebibyte, 'x') + "\r\n";
  constexpr std::size_t chunk_count = 8;
  std::size_t received_bytes = 0;
  const HttpRequest request{.timeout = 0s, .on_body = [&](BytesView piece) {
                              // Lets the HTTP thread reach its limit and pause.
                              std::this_thread::sleep_for(received_bytes == 0 ? 50ms : 0ms);
                              received_bytes += piece.size();
                              if (received_bytes == chunk_count * mebibyte) {
                                stop_source.request_stop();
                              }
                            }};
  run([&]() -> Task<> { EXPECT_THAT(co_await send(request), FailsWith(ErrorCode::cancelled)); },
      [&](Connection& connection) -> Task<> {
        co_await read_request(connection);
        EXPECT_TRUE(co_await connection.write(chunked_response_head));
        for (std::size_t index = 0; index < chunk_count; ++index) {
          EXPECT_TRUE(co_await connection.write(chunk));
        }
        EXPECT_EQ(co_await read_request(connection), "");
      });
}

}  // namespace
}  // namespace tabletdb
