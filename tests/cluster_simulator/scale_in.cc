#include "tests/cluster_simulator/scale_in.h"

#include "tests/cluster_simulator/cluster_checks.h"
#include "tests/support/node_commands.h"

namespace tabletdb::simulator {

void start_scale_in(RunState& state) {
  server::Shard* shard = state.draw_shard();
  const std::size_t node_index = state.draw(state.configuration.cluster.node_count);
  if (shard == nullptr || state.scale_in_node) {
    return;
  }
  state.scale_in_node = node_index;
  state.spawn(*shard, [&state, shard, node = state.cluster.get_node_id(node_index)]() -> Task<> {
    const Result<> result = co_await test::run_decommission_command(*shard, node);
    state.log_event(result ? "the scale-in is accepted" : "the scale-in fails: " + result.error().message);
    if (result) {
      state.count("scale_ins.accepted");
    } else if (result.error().code == ErrorCode::invalid_argument) {
      state.count("scale_ins.refused");
      state.scale_in_node.reset();
    }
  });
}

void replace_scaled_in_node(RunState& state) {
  if (!state.scale_in_node || !state.nodes[*state.scale_in_node].is_retired) {
    return;
  }
  const bool has_added_nodes = state.nodes.size() > state.configuration.cluster.node_count;
  state.count(has_added_nodes ? "scale_ins.completed_with_added_nodes" : "scale_ins.completed");
  state.add_rack_peer(*state.scale_in_node);
  state.scale_in_node.reset();
  check_settled(state);
}

}  // namespace tabletdb::simulator
