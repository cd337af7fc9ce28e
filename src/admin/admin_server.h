// The HTTP server of the admin port, with one request for each connection. Runs on shard 0 of every node.
#pragma once

#include <list>

#include "admin/node_monitor.h"
#include "runtime/task_group.h"

namespace tabletdb::admin {

class AdminServer {
 public:
  explicit AdminServer(AdminContext context);

  Result<> start(const Endpoint& endpoint);
  Task<> close();

 private:
  Task<> accept_connections();
  Task<> serve_connection(std::unique_ptr<Connection> connection);

  AdminContext context_;
  NodeMonitor monitor_;
  std::unique_ptr<Listener> listener_;
  std::list<Connection*> reading_connections_;  // Those without a complete request, oldest first.
  TaskGroup tasks_;
};

}  // namespace tabletdb::admin
