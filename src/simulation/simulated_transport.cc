#include "simulation/simulated_transport.h"

#include <cerrno>

#include "runtime/system_error.h"
#include "simulation/random_choice.h"

namespace tabletdb::simulation {

namespace {

constexpr std::size_t max_backlog_size = 4096;

}  // namespace

SimulatedListener::SimulatedListener(SimulatedTransport& transport, Endpoint endpoint)
    : transport_(transport), endpoint_(std::move(endpoint)) {
  transport_.listeners_.push_back(*this);
  transport_.network_.get_listeners(endpoint_).push_back(this);
}

Task<Result<std::unique_ptr<Connection>>> SimulatedListener::accept() {
  co_await changed_.wait_until([this] { return !backlog_.empty() || !is_linked(); });
  if (backlog_.empty()) {
    co_return make_error(ErrorCode::closed, "the listener on {} is shut down", endpoint_);
  }
  auto connection = std::move(backlog_.front());
  backlog_.pop_front();
  co_return connection;
}

void SimulatedListener::shut_down() {
  if (is_linked()) {
    unlink();
    std::erase(transport_.network_.get_listeners(endpoint_), this);
    backlog_.clear();
    changed_.notify_all();
  }
}

Result<std::unique_ptr<Listener>> SimulatedTransport::listen(const Endpoint& endpoint) {
  if (is_disconnected_) {
    return make_error(ErrorCode::io, "cannot listen on {}: the process has crashed", endpoint);
  }
  const bool is_wildcard = endpoint.host == "0.0.0.0" || endpoint.host == "::";
  Endpoint bound_endpoint{is_wildcard ? host_ : endpoint.host,
                          endpoint.port == 0 ? network_.allocate_port() : endpoint.port};
  const auto& listeners = network_.get_listeners(bound_endpoint);
  if (!listeners.empty() && &listeners.front()->transport_ != this) {
    return make_listen_error(EADDRINUSE, endpoint);
  }
  return std::make_unique<SimulatedListener>(*this, std::move(bound_endpoint));
}

Task<Result<std::unique_ptr<Connection>>> SimulatedTransport::connect(Endpoint endpoint, TimePoint deadline,
                                                                      std::stop_token stop) {
  CO_RETURN_IF_ERROR(co_await cross_link(network_.get_link(host_, endpoint.host), endpoint, deadline, stop));
  CO_RETURN_IF_ERROR(co_await cross_link(network_.get_link(endpoint.host, host_), endpoint, deadline, stop));
  co_return establish_connection(endpoint);
}

Task<Result<>> SimulatedTransport::cross_link(Link& link, const Endpoint& endpoint, TimePoint deadline,
                                              std::stop_token stop) {
  const TaskContext context = co_await get_task_context();
  const TimePoint arrival_time = context.executor->get_time() + network_.choose_link_latency();
  co_await sleep_until(std::min(arrival_time, deadline), stop);
  const WaitStatus status =
      co_await link.unblocked.wait_until([&] { return !link.is_blocked; }, stop, deadline);
  CO_RETURN_IF_ERROR(check_stop(stop));
  if (arrival_time > deadline || status != WaitStatus::ready) {
    co_return make_error(ErrorCode::unavailable, "cannot connect to {}: Connection timed out", endpoint);
  }
  co_return {};
}

Result<std::unique_ptr<Connection>> SimulatedTransport::establish_connection(const Endpoint& endpoint) {
  const auto& listeners = network_.get_listeners(endpoint);
  SimulatedListener* listener =
      listeners.empty() ? nullptr : listeners[choose_below(network_.get_random(), listeners.size())];
  if (is_disconnected_ || listener == nullptr || listener->backlog_.size() >= max_backlog_size) {
    return make_error(ErrorCode::unavailable, "cannot connect to {}: Connection refused", endpoint);
  }
  const auto upstream = std::make_shared<Pipe>(network_, network_.get_link(host_, endpoint.host));
  const auto downstream = std::make_shared<Pipe>(network_, network_.get_link(endpoint.host, host_));
  auto client = std::make_unique<SimulatedConnection>(downstream, upstream, endpoint);
  auto server =
      std::make_unique<SimulatedConnection>(upstream, downstream, Endpoint{host_, network_.allocate_port()});
  connections_.push_back(*client);
  listener->transport_.connections_.push_back(*server);
  listener->backlog_.push_back(std::move(server));
  listener->changed_.notify_all();
  return client;
}

void SimulatedTransport::reset_connections() {
  while (!connections_.empty()) {
    connections_.front().reset();
  }
}

void SimulatedTransport::disconnect() {
  is_disconnected_ = true;
  while (!connections_.empty()) {
    connections_.front().abort();
  }
  while (!listeners_.empty()) {
    listeners_.front().shut_down();
  }
}

}  // namespace tabletdb::simulation
