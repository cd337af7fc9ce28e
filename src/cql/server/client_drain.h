// Closes the client connections of a node that stops or leaves, so that drivers lose no request. The other
// nodes help, because a driver takes its events from one of them. Single shard.
#pragma once

#include <list>

#include "cql/server/client_connection.h"
#include "cql/server/event_publisher.h"

namespace tabletdb::cql {

class ClientDrain {
 public:
  // Registers an RPC handler.
  ClientDrain(const Clock& clock, topology::TopologyView& view, rpc::RpcService& rpc,
              std::list<ClientConnection>& connections, EventPublisher& events);

  // Requests the stop, and waits until the connections have closed. The stop ends when this node's record
  // changes to active.
  Task<> drain_connections();
  // The same for good.
  Task<> close();

  // For ClientConnection::run(). While it is requested, new connections are refused.
  [[nodiscard]] std::stop_token get_stop_token() const { return stop_.get_token(); }
  void notify_connection_closed() { connection_closed_.notify_all(); }

 private:
  [[nodiscard]] bool has_driver(DriverKind kind) const;
  Task<> notify_peers(DriverKind kind);
  void assist_peer(NodeId peer, DriverKind kind);

  const Clock& clock_;
  topology::TopologyView& view_;
  rpc::RpcService& rpc_;
  std::list<ClientConnection>& connections_;
  EventPublisher& events_;
  std::stop_source stop_;
  Condition connection_closed_;
  topology::TopologyView::Subscription subscription_;
};

}  // namespace tabletdb::cql
