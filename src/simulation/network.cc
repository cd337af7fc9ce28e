#include "simulation/network.h"

#include <ranges>

#include "simulation/random_choice.h"

namespace tabletdb::simulation {

namespace {

constexpr Duration minimum_link_latency = 25us;
constexpr std::uint16_t first_ephemeral_port = 32768;

}  // namespace

Duration Network::choose_link_latency() { return choose_latency(random_, minimum_link_latency); }

Link& Network::get_link(const std::string& source_host, const std::string& target_host) {
  return links_.try_emplace({source_host, target_host}, interfaces_[source_host], interfaces_[target_host])
      .first->second;
}

TimePoint Network::queue_bytes(Link& link, std::uint64_t byte_count) const {
  link.sent_bytes += byte_count;
  return std::max(link.source.outbound.add_bytes(byte_count, get_time()),
                  link.target.inbound.add_bytes(byte_count, get_time()));
}

std::vector<SimulatedListener*>& Network::get_listeners(const Endpoint& endpoint) {
  return listeners_[endpoint];
}

std::uint16_t Network::allocate_port() {
  return first_ephemeral_port + allocated_port_count_++ % (UINT16_MAX - first_ephemeral_port);
}

void Network::transmit(Link& link, Executor::Callback deliver, TimePoint start_time) {
  const Duration extra_latency(
      link.max_extra_latency > 0s ? choose_below(random_, link.max_extra_latency.count()) : 0);
  executor_.add_timer(
      std::max(start_time, get_time()) + choose_link_latency() + extra_latency + link.propagation_delay,
      [&link, deliver = std::move(deliver)]() mutable {
        if (link.is_blocked) {
          link.delayed_deliveries.push_back(std::move(deliver));
        } else {
          deliver();
        }
      });
}

void Network::set_link_blocked(Link& link, bool is_blocked) {
  link.is_blocked = is_blocked;
  if (!is_blocked) {
    link.unblocked.notify_all();
    for (Executor::Callback& deliver : std::exchange(link.delayed_deliveries, {})) {
      transmit(link, std::move(deliver));
    }
  }
}

void Network::unblock_all_links() {
  for (Link& link : std::views::values(links_)) {
    set_link_blocked(link, false);
  }
}

}  // namespace tabletdb::simulation
