#include "cql/system/token_ring.h"

#include "base/codec.h"

namespace tabletdb::cql {

namespace {

// A table with fewer replicas for each node would spread the requests for all tables unevenly.
constexpr std::size_t min_mean_token_count = 8;
constexpr std::size_t default_token_count = 256;

Token hash_ring_position(NodeId node, Token position) {
  return compute_token(encode(std::pair(node, position)));
}

std::vector<topology::TabletPointer> list_ring_tablets(const topology::Topology& topology) {
  std::vector<topology::TabletPointer> largest;
  for (const auto& [id, table] : topology.get_tables()) {
    if (table->state == topology::TableState::serving && table != topology.find_batch_log()) {
      if (auto tablets = topology.list_tablets(id); tablets.size() > largest.size()) {
        largest = std::move(tablets);
      }
    }
  }
  return largest;
}

}  // namespace

std::map<NodeId, std::vector<Token>> compute_token_ring(const topology::Topology& topology) {
  std::map<NodeId, std::vector<Token>> ring;
  std::size_t token_count = 0;
  for (const topology::TabletPointer& tablet : list_ring_tablets(topology)) {
    const Token last_token = tablet->range.get_last_token();
    for (const topology::ReplicaLocation& replica : tablet->replicas) {
      if (replica.is_voter()) {
        const auto distance = static_cast<std::uint32_t>(hash_ring_position(replica.node, last_token));
        ring[replica.node].push_back(static_cast<Token>(static_cast<std::uint64_t>(last_token) - distance));
        ++token_count;
      }
    }
  }
  const std::size_t node_count = std::ranges::count_if(
      topology.get_nodes(), [](const auto& entry) { return !entry.second.is_removed(); });
  const std::size_t mean_count = token_count / std::max(node_count, 1UZ);
  for (const auto& [id, node] : topology.get_nodes()) {
    std::vector<Token>& tokens = ring[id];
    std::size_t random_count = 0;
    if (mean_count < min_mean_token_count) {
      tokens.clear();
      random_count = default_token_count;
    } else if (tokens.size() < mean_count / 4) {
      // Drivers read a new node's tokens once, before it has tablets. It gets its share of their requests by
      // random tokens, each of which takes half a tablet on average.
      random_count = 2 * (mean_count - tokens.size());
    }
    for (; random_count > 0; --random_count) {
      tokens.push_back(hash_ring_position(id, static_cast<Token>(random_count)));
    }
  }
  return ring;
}

}  // namespace tabletdb::cql
