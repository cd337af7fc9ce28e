#pragma once

#include "admin/command.h"
#include "admin/metric_writer.h"

namespace tabletdb::admin {

// The load of this node's replicas, its clients and its clock, and the ages of repairs and backups.
Task<Result<>> add_diagnostics_metrics(MetricWriter& writer, const Command& command);

}  // namespace tabletdb::admin
