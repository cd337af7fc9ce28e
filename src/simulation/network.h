// The state that all simulated transports share: links between hosts, listeners and open connections.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/endpoint.h"
#include "runtime/condition.h"
#include "simulation/bandwidth_queue.h"
#include "simulation/scheduler.h"

namespace tabletdb::simulation {

class SimulatedListener;

// The network interface of a host, which all its connections share.
struct Interface {
  BandwidthQueue inbound;
  BandwidthQueue outbound;
};

// One direction between two hosts.
struct Link {
  Interface& source;
  Interface& target;
  bool is_blocked = false;
  Duration max_extra_latency{};
  Duration propagation_delay{};
  std::uint64_t sent_bytes = 0;
  Condition unblocked;
  std::vector<Executor::Callback> delayed_deliveries;  // At most one for each connection.
};

class Network {
 public:
  explicit Network(Scheduler& scheduler) : random_(scheduler.get_random()), executor_(scheduler) {}

  [[nodiscard]] Random& get_random() { return random_; }
  [[nodiscard]] Duration choose_link_latency();
  [[nodiscard]] Link& get_link(const std::string& source_host, const std::string& target_host);
  [[nodiscard]] std::vector<SimulatedListener*>& get_listeners(const Endpoint& endpoint);
  [[nodiscard]] std::uint16_t allocate_port();
  [[nodiscard]] Interface& get_interface(const std::string& host) { return interfaces_[host]; }
  [[nodiscard]] TimePoint get_time() const { return executor_.get_time(); }
  // Returns the time at which the bytes have passed both interfaces of `link`.
  TimePoint queue_bytes(Link& link, std::uint64_t byte_count) const;

  // Calls `deliver` the latency of `link` after `start_time`, and not while it is blocked. A paused process
  // does not delay this, as its kernel keeps running.
  void transmit(Link& link, Executor::Callback deliver, TimePoint start_time = {});
  void set_link_blocked(Link& link, bool is_blocked);
  void unblock_all_links();

 private:
  Random& random_;
  SimulatedExecutor executor_;
  std::map<std::string, Interface> interfaces_;
  std::map<std::pair<std::string, std::string>, Link> links_;
  std::map<Endpoint, std::vector<SimulatedListener*>> listeners_;
  std::uint64_t allocated_port_count_ = 0;
};

}  // namespace tabletdb::simulation
