// Keeps the history of the schema linear when etcd loses changes. Runs on shard 0.
//
// A change is acknowledged only once a quorum of the nodes has saved it, and is committed only if etcd has
// all that a quorum knows. Any two quorums share a node, so no acknowledged change is forked away. A quorum
// is more than half of the nodes that are not removed, or exactly half with the one whose name sorts first. A
// change of a tablet needs no quorum, only the disks of its replicas. journal/metadata-history.md has the
// argument.
#pragma once

#include <functional>

#include "server/record_exchange.h"
#include "server/shard.h"

namespace tabletdb::server {

// Every method fails with `unavailable` if no quorum answers, or if it finds that etcd has lost a change.
class RecordQuorum {
 public:
  // Receives a node that has a record which etcd seems to have lost.
  using LossListener = std::function<void(NodeId)>;

  // `known` has the records of the view of `shard`, and those that other nodes have sent. `files` saves it.
  RecordQuorum(Shard& shard, topology::TopologyView& known, RecordFiles& files, LossListener on_loss);

  Task<> close();

  // Succeeds once a quorum has saved the schema that etcd has, and has no other.
  Task<Result<>> check_schema(QuorumOptions options = {});
  // The same for `changes`, which have been committed.
  Task<Result<>> confirm_schema(topology::TopologyUpdate changes, QuorumOptions options = {});

  // Returns when this node has saved the records that `topology` has of `range`. If its disk is full, other
  // nodes save them, unless `table` is dropped. Fails with `disk_full` if none has space.
  Task<Result<>> save_tablets(std::shared_ptr<const topology::Topology> topology, TableId table,
                              TabletRange range);

  // Returns the schema of each node of a quorum, which is empty unless it has records that this node lacks.
  Task<Result<std::map<NodeId, topology::TopologyUpdate>>> fetch_schemas();

 private:
  using RangeSet = std::set<std::pair<TableId, TabletRange>>;

  [[nodiscard]] NodeId get_local_node() const { return shard_.rpc->get_local_address().node; }
  // Has a quorum save the known schema, with `changes`, and verifies the records of that quorum. Verifies
  // those of this node too, unless they are `is_verified` and no other node has more.
  Task<Result<>> replicate_schema(topology::TopologyUpdate changes, QuorumOptions options, bool is_verified);
  // Returns the schema in etcd. Fails if that lacks any of `records`, which were known before the call.
  Task<Result<topology::TopologyUpdate>> verify_schema(std::map<NodeId, topology::TopologyUpdate> records);
  Task<Result<>> save_on_other_nodes(const RangeSet& ranges);
  std::unexpected<Error> report_loss(NodeId node);

  Shard& shard_;
  topology::TopologyView& known_;
  RecordFiles& files_;
  LossListener on_loss_;
  std::stop_source stop_;
  storage::GroupCommitter<RangeSet> range_saver_;
};

}  // namespace tabletdb::server
