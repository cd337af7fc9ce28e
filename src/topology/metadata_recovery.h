// Compares what nodes know with what etcd holds, and writes their knowledge back to an etcd that lost it.
#pragma once

#include <generator>

#include "topology/metadata_client.h"

namespace tabletdb::topology {

// A manifest proves that a record with at least this version covered the range.
struct VersionBound {
  TableId table;
  TabletRange range;
  RecordVersion version = 0;
};

// Every record, also of dropped keyspaces and tables and of removed nodes.
[[nodiscard]] TopologyUpdate list_records(const Topology& topology);
// The same without the tablets.
[[nodiscard]] TopologyUpdate list_schema_records(const Topology& topology);
// The entries that append_records() reads. The tablets precede their table.
std::generator<KeyValue> generate_entries(TopologyUpdate records);
Task<std::vector<KeyValue>> encode_records(TopologyUpdate records);

// Describes a record of `known` or a bound that `stored` lacks or has diverged from; empty if there is none.
[[nodiscard]] std::string find_lost_change(const Topology& known, const std::vector<VersionBound>& bounds,
                                           Topology stored);

// Replaces all records and catalog keys by those of `known`, and removes the freeze
// marker. A tablet whose version is below a bound gets one above it. Fails with `conflict` if the metadata is
// not frozen or another rebuild has begun; after any failure it stays frozen. Returns the number of records.
Task<Result<std::size_t>> rebuild_metadata(Runtime& runtime, MetadataStore& store, Topology known,
                                           std::vector<VersionBound> bounds, std::stop_token stop);

}  // namespace tabletdb::topology
