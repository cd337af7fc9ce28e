#include "runtime/real/host_resolver.h"

#include <cstring>
#include <memory>
#include <thread>

#include <netdb.h>

#include "runtime/condition.h"
#include "runtime/real/socket_address.h"

namespace tabletdb::real {

namespace {

constexpr Duration min_lookup_interval = 1s;
constexpr Duration max_refresh_wait = 200ms;
constexpr Duration lookup_poll_interval = 1ms;

}  // namespace

Result<std::string> look_up_host(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  std::unique_ptr<addrinfo, void (*)(addrinfo*)> results(nullptr, freeaddrinfo);
  if (const int status = getaddrinfo(host.c_str(), nullptr, &hints, std::out_ptr(results)); status != 0) {
    return make_error(ErrorCode::unavailable, "cannot resolve host '{}': {}", host, gai_strerror(status));
  }
  const addrinfo* choice = results.get();
  while (choice != nullptr && choice->ai_family != AF_INET) {
    choice = choice->ai_next;
  }
  choice = choice != nullptr ? choice : results.get();
  SocketAddress address{.size = choice->ai_addrlen};
  std::memcpy(&address.storage, choice->ai_addr, address.size);
  return address.to_endpoint().host;
}

std::optional<Result<std::string>> HostResolver::poll_lookup(const std::string& host, TimePoint now,
                                                             bool can_wait) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = entries_[host];
  if (entry.lookup.valid() && entry.lookup.wait_for(0s) == std::future_status::ready) {
    if (Result<std::string> address = entry.lookup.get(); address || !entry.address) {
      entry.address = std::move(address);
    }
  } else if (!entry.lookup.valid() && now >= entry.start_time + min_lookup_interval) {
    // getaddrinfo() cannot be cancelled, so nothing waits for its thread.
    std::packaged_task task([host] { return look_up_host(host); });
    entry.lookup = task.get_future();
    entry.start_time = now;
    std::thread(std::move(task)).detach();
  }
  if (entry.lookup.valid() && can_wait && (!entry.address || now < entry.start_time + max_refresh_wait)) {
    return std::nullopt;
  }
  return entry.address;
}

Task<Result<std::string>> HostResolver::resolve_host(std::string host, TimePoint deadline,
                                                     std::stop_token stop) {
  if (SocketAddress::parse({host, 0})) {
    co_return host;
  }
  const TaskContext context = co_await get_task_context();
  while (true) {
    const TimePoint now = context.executor->get_time();
    if (auto address = poll_lookup(host, now, now < deadline && !stop.stop_requested())) {
      co_return *std::move(address);
    }
    co_await sleep_for(lookup_poll_interval, stop);
  }
}

}  // namespace tabletdb::real
