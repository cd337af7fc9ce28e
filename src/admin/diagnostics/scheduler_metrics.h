// The metrics that show what background work waits for: the disk scheduler and the CPU throttle.
#pragma once

#include "admin/command.h"
#include "admin/metric_writer.h"

namespace tabletdb::admin {

Task<Result<>> add_scheduler_metrics(MetricWriter& writer, const Command& command);

}  // namespace tabletdb::admin
