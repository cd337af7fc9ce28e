// The sockets of one simulated process, shared by its shards.
#pragma once

#include <deque>

#include "simulation/simulated_connection.h"

namespace tabletdb::simulation {

class SimulatedTransport;

class SimulatedListener final : public Listener, public AutoUnlinkHook {
 public:
  SimulatedListener(SimulatedTransport& transport, Endpoint endpoint);
  ~SimulatedListener() override { shut_down(); }

  Task<Result<std::unique_ptr<Connection>>> accept() override;
  void shut_down() override;
  [[nodiscard]] Endpoint get_local_endpoint() const override { return endpoint_; }

 private:
  friend SimulatedTransport;

  SimulatedTransport& transport_;
  Endpoint endpoint_;
  std::deque<std::unique_ptr<Connection>> backlog_;
  Condition changed_;
};

class SimulatedTransport final : public Transport {
 public:
  SimulatedTransport(Network& network, std::string host) : network_(network), host_(std::move(host)) {}
  ~SimulatedTransport() override { disconnect(); }

  Result<std::unique_ptr<Listener>> listen(const Endpoint& endpoint) override;
  Task<Result<std::unique_ptr<Connection>>> connect(Endpoint endpoint, TimePoint deadline,
                                                    std::stop_token stop) override;

  void reset_connections();
  // Closes every socket, and fails pending and later operations.
  void disconnect();

 private:
  friend SimulatedListener;
  template <typename T>
  using List = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

  // Waits for one packet to cross `link`.
  Task<Result<>> cross_link(Link& link, const Endpoint& endpoint, TimePoint deadline, std::stop_token stop);
  [[nodiscard]] Result<std::unique_ptr<Connection>> establish_connection(const Endpoint& endpoint);

  Network& network_;
  std::string host_;
  bool is_disconnected_ = false;
  List<SimulatedListener> listeners_;      // Those that are not shut down.
  List<SimulatedConnection> connections_;  // Likewise.
};

}  // namespace tabletdb::simulation
