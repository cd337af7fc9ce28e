// One round in which a node has a quorum save records, and compares their schema; see record_quorum.h.
// "Schema" stands for the cluster, node, keyspace and table records. Runs on shard 0.
#pragma once

#include <array>
#include <set>

#include "rpc/rpc_service.h"
#include "server/record_files.h"

namespace tabletdb::server {

// The watch usually delivers a record sooner, and at a lower cost than a message or a listing.
inline constexpr Duration record_arrival_timeout = 200ms;
inline constexpr Duration record_exchange_timeout = 2s;

struct SchemaSummary {
  std::uint64_t version_sum = 0;  // Grows with each change.
  std::uint64_t digest = 0;
};

struct ExchangeRecordsResponse {
  bool is_disk_full = false;  // The receiver has the records only in memory.
  // The receiver's schema, if that differs from the request's or lacks the table of a tablet.
  std::optional<std::vector<topology::KeyValue>> schema;
  std::vector<topology::NodeRecord> nodes;  // If the sender lacks any.
};

struct ExchangeRecordsRequest {
  static constexpr std::string_view verb = "server.exchange_records";
  using Response = ExchangeRecordsResponse;

  std::optional<SchemaSummary> schema;
  std::vector<topology::TabletRecord> tablets;
  std::uint64_t node_count = 0;
  std::vector<topology::KeyValue> missing_entries;  // Those that an earlier response lacked.
};

struct QuorumOptions {
  std::optional<std::set<NodeId>> voters;  // If set, the quorum is one of these nodes.
  bool is_optional = false;                // Without a quorum, the nodes that answer are enough.
  // The round also waits for a quorum of the members before a removal, as far as they answer. Otherwise the
  // removed node could form such a quorum with nodes that do not know of its removal.
  bool has_removal = false;
  // A former member has lost what it had saved, so the round needs a voter from each quorum that it was in.
  bool has_lost_member = false;
};

[[nodiscard]] SchemaSummary summarize_schema(const topology::Topology& topology);
[[nodiscard]] bool has_diverged_record(const topology::Topology& known,
                                       const topology::TopologyUpdate& records);
// True if `known` has each of `records`, or a descendant of it.
[[nodiscard]] bool includes_records(topology::Topology known, const topology::TopologyUpdate& records);

// `files` saves `known`. REQUIRES: both outlive the close() of `rpc`.
void register_exchange_handler(Runtime& runtime, rpc::RpcService& rpc, topology::TopologyView& known,
                               RecordFiles& files);

class RecordExchange {
 public:
  // Sets the node_count of `request`. A receiver that lacks schema records is sent those of `known`.
  RecordExchange(Runtime& runtime, rpc::RpcService& rpc, topology::TopologyView& known,
                 ExchangeRecordsRequest request);

  // Fails with `unavailable` unless a quorum answers within record_exchange_timeout. A node with a diverged
  // record never counts, and one with a full disk only if the others do not suffice. REQUIRES: called once.
  Task<Result<>> run(QuorumOptions options, std::stop_token stop);

  [[nodiscard]] bool is_saved_anywhere() const { return get_weight(State::confirmed) > 0; }
  // Of each node that has answered. It is empty unless it has records that `known` lacked at the start.
  [[nodiscard]] const std::map<NodeId, topology::TopologyUpdate>& get_other_schemas() const {
    return other_schemas_;
  }

 private:
  enum class State : std::uint8_t { pending, failed, disk_full, confirmed };
  struct Voter {
    std::size_t weight = 0;
    State state = State::pending;
  };

  [[nodiscard]] static bool has_answered(const Voter& voter) {
    return voter.state == State::disk_full || voter.state == State::confirmed;
  }
  [[nodiscard]] std::size_t get_weight(State state) const { return weights_[std::to_underlying(state)]; }
  [[nodiscard]] bool is_quorum(std::size_t weight) const;
  [[nodiscard]] bool intersects_earlier_quorums() const;
  void update_voters(const QuorumOptions& options);
  void set_state(NodeId node, State state);
  Task<> consult_node(ShardAddress node);
  // Returns the records that the node must still be sent.
  Task<Result<topology::TopologyUpdate>> read_response(NodeId node, ExchangeRecordsResponse response);

  Runtime& runtime_;
  rpc::RpcService& rpc_;
  topology::TopologyView& known_;
  std::shared_ptr<const topology::Topology> source_;
  ExchangeRecordsRequest request_;
  std::shared_ptr<const topology::Topology> members_;  // From which voters_ was derived.
  std::map<NodeId, Voter> voters_;
  std::array<std::size_t, 4> weights_{};  // By state.
  std::map<NodeId, topology::TopologyUpdate> other_schemas_;
  Condition changed_;
  TaskGroup calls_;
};

}  // namespace tabletdb::server
