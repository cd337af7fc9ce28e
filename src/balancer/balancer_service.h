// Polls the load of every shard, runs the planner on the control thread and commits its changes. Runs on
// shard 0 of every node, and acts only while that node leads; every change is a compare-and-swap, so a second
// leader is safe.
#pragma once

#include "rpc/rpc_service.h"
#include "topology/catalog.h"
#include "topology/leader_election.h"

namespace tabletdb::balancer {

// The node set is stable when no node has registered for this long.
inline constexpr Duration node_set_stability_timeout = 1s;

struct BalancerStatus {
  bool is_leader = false;  // The other fields are set only on the leader.
  // With loads polled after the request arrived, no change is in flight or worth planning.
  bool is_settled = false;
  bool is_regrouping = false;  // Its moves do not count as changes.
  std::string waiting_for;     // Why it is not settled, for an operator.
};

// Served on shard 0.
struct BalancerStatusRequest {
  static constexpr std::string_view verb = "balancer.get_status";
  using Response = BalancerStatus;
};

class BalancerService {
 public:
  // Registers the RPC handler.
  BalancerService(Runtime& runtime, topology::Catalog& catalog, rpc::RpcService& rpc,
                  topology::LeaderElection& election);
  ~BalancerService();

  void start();
  Task<> close();

 private:
  class Term;

  Task<> run_terms();
  Task<Result<BalancerStatus>> get_status(rpc::CallContext context);

  Runtime& runtime_;
  topology::Catalog& catalog_;
  rpc::RpcService& rpc_;
  topology::LeaderElection& election_;
  std::shared_ptr<Term> term_;  // Set while this node leads.
  TimePoint next_resignation_time_ = TimePoint::min();
  TaskGroup tasks_;
};

}  // namespace tabletdb::balancer
