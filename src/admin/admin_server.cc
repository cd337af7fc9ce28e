#include "admin/admin_server.h"

#include <array>
#include <sstream>

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>

#include "admin/http_routes.h"

namespace tabletdb::admin {

namespace {

namespace http = boost::beast::http;

constexpr std::size_t max_connection_count = 256;
constexpr std::size_t max_body_bytes = 64 * kibibyte;
constexpr Duration socket_timeout = 30s;

// Shuts the connection down if the operation in its scope outlasts socket_timeout, or on a stop.
class SocketWatchdog {
 public:
  SocketWatchdog(Executor& executor, Connection& connection, const std::stop_token& stop)
      : executor_(executor),
        timer_(executor.add_timer(executor.get_time() + socket_timeout,
                                  [&connection] { connection.shut_down(); })),
        stop_callback_(stop, [&connection] { connection.shut_down(); }) {}
  ~SocketWatchdog() { executor_.cancel_timer(timer_); }

 private:
  Executor& executor_;
  TimerId timer_;
  std::stop_callback<std::function<void()>> stop_callback_;
};

Task<Result<HttpRequest>> read_request(Executor& executor, Connection& connection, std::stop_token stop) {
  const SocketWatchdog watchdog(executor, connection, stop);
  http::request_parser<http::string_body> parser;
  parser.body_limit(max_body_bytes);
  parser.eager(true);
  Bytes input;
  std::array<char, 4096> buffer{};
  while (!parser.is_done()) {
    CO_ASSIGN_OR_RETURN(const std::size_t size, co_await connection.read_some(buffer));
    input.append(buffer.data(), size);
    boost::beast::error_code error;
    input.erase(0, parser.put(boost::asio::buffer(input), error));
    if ((error && error != http::error::need_more) || input.size() > max_body_bytes) {
      co_return make_error(ErrorCode::invalid_argument, "malformed or oversized HTTP request: {}",
                           error.message());
    }
  }
  co_return parser.release();
}

Bytes format_response(HttpResponse response) {
  response.keep_alive(false);
  response.prepare_payload();
  std::ostringstream output;
  output << response;
  return std::move(output).str();
}

}  // namespace

AdminServer::AdminServer(AdminContext context)
    : context_(std::move(context)), monitor_(context_), tasks_(context_.runtime.executor) {}

Result<> AdminServer::start(const Endpoint& endpoint) {
  ASSIGN_OR_RETURN(listener_, context_.runtime.transport.listen(endpoint));
  tasks_.spawn(accept_connections());
  tasks_.spawn(monitor_.record_history(tasks_.get_stop_token()));
  return {};
}

Task<> AdminServer::close() {
  if (listener_) {
    listener_->shut_down();
  }
  co_await tasks_.close();
  listener_.reset();
}

Task<> AdminServer::accept_connections() {
  while (auto connection = co_await listener_->accept()) {
    if (tasks_.get_task_count() > max_connection_count) {
      if (reading_connections_.empty()) {
        continue;
      }
      Connection* oldest = reading_connections_.front();
      reading_connections_.pop_front();
      oldest->shut_down();
    }
    tasks_.spawn(serve_connection(*std::move(connection)));
  }
}

Task<> AdminServer::serve_connection(std::unique_ptr<Connection> connection) {
  Executor& executor = context_.runtime.executor;
  const std::stop_token stop = tasks_.get_stop_token();
  reading_connections_.push_back(connection.get());
  const Result<HttpRequest> request = co_await read_request(executor, *connection, stop);
  reading_connections_.remove(connection.get());
  HttpResponse response;
  if (request) {
    response = co_await route_request(context_, *request, stop);
  } else {
    response = create_error_response(request.error());
  }
  const Bytes output = format_response(std::move(response));
  const SocketWatchdog watchdog(executor, *connection, stop);
  std::ignore = co_await connection->write(output);
}

}  // namespace tabletdb::admin
