// Derives the protocol's events from the changes of a shard's topology view. Single shard.
//
// A node is announced only when it serves CQL, so that drivers connect at the first attempt. Some drivers
// close working connections on DOWN, so it is sent only after 10 s of silence, and never by a node that
// reaches at most half of the cluster.
#pragma once

#include <functional>
#include <set>

#include "cql/protocol/response.h"
#include "cql/server/driver_kind.h"
#include "rpc/rpc_service.h"
#include "runtime/task_group.h"
#include "topology/topology_view.h"

namespace tabletdb::cql {

class EventPublisher {
 public:
  // An event with a DriverKind is only for drivers of that kind.
  using EventSink = std::function<void(EventType, const Response&, std::optional<DriverKind>)>;

  // Registers an RPC handler. Keeps the nodes of announce_drain() in `drained_nodes` until they serve again.
  EventPublisher(Runtime& runtime, topology::TopologyView& view, rpc::RpcService& rpc, EventSink sink,
                 std::function<bool()> has_status_subscriber, std::set<NodeId>& drained_nodes);

  void start();
  // Whether this shard tells its peers that the node serves CQL. They ask shard 0.
  void set_serving(bool is_serving) { is_serving_ = is_serving; }
  // Sends REMOVED_NODE to Java and Rust drivers for a node that is about to close its connections. UP and
  // NEW_NODE bring it back.
  void announce_drain(NodeId node);
  // When another node was last seen to restart or to serve again.
  [[nodiscard]] TimePoint get_last_return_time() const { return last_return_time_; }
  Task<> close();

 private:
  struct Outage {
    TimePoint start_time;
    bool is_announced = false;
  };

  void handle_update(const topology::TopologyUpdate& update);
  void publish_keyspace_changes(const topology::KeyspaceRecord& keyspace);
  // Sets the kind of `change`.
  void publish_schema_change(bool existed, bool exists, SchemaChange change);
  Task<> monitor_nodes();
  [[nodiscard]] std::vector<NodeId> select_probe_targets();
  Task<Result<>> probe_node(NodeId node);
  [[nodiscard]] bool may_be_isolated() const;
  void end_drain(const topology::NodeRecord& node);
  void announce_outages();
  void publish_node_event(EventType type, std::string_view change, const topology::NodeRecord& node,
                          std::optional<DriverKind> driver_kind = std::nullopt);

  const Clock& clock_;
  SyncPoints& sync_points_;
  topology::TopologyView& view_;
  rpc::RpcService& rpc_;
  EventSink sink_;
  std::function<bool()> has_status_subscriber_;
  std::set<NodeId>& drained_nodes_;
  bool is_serving_ = false;
  std::shared_ptr<const topology::Topology> previous_;
  std::set<NodeId> new_nodes_;
  std::map<NodeId, Outage> outages_;
  TimePoint last_return_time_ = TimePoint::min();
  std::size_t probe_round_ = 0;
  topology::TopologyView::Subscription subscription_;
  TaskGroup tasks_;
};

}  // namespace tabletdb::cql
