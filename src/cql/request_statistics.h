// The latencies and failures of the reads and writes that one shard has coordinated since the node started.
#pragma once

#include "base/latency_histogram.h"

namespace tabletdb::cql {

struct RequestStatistics {
  LatencyHistogram reads;
  LatencyHistogram writes;
};

}  // namespace tabletdb::cql
