// Operator commands for simulated clusters.
#pragma once

#include "admin/command.h"
#include "server/node.h"

namespace tabletdb::test {

inline Task<Result<>> run_decommission_command(server::Shard& shard, NodeId node) {
  admin::AdminContext context{shard.runtime, *shard.catalog, *shard.rpc, *shard.coordinator};
  admin::Command command{context};
  command.arguments["name"] = topology::get_node_name(*shard.view.get_snapshot(), node);
  CO_RETURN_IF_ERROR(co_await admin::decommission_node(command));
  co_return {};
}

inline Task<Result<>> run_finalize_command(server::Shard& shard) {
  admin::AdminContext context{shard.runtime, *shard.catalog, *shard.rpc, *shard.coordinator};
  const admin::Command command{context};
  CO_RETURN_IF_ERROR(co_await admin::finalize_upgrade(command));
  co_return {};
}

}  // namespace tabletdb::test
