// Everything outside the process that the code of one shard may reach. Production code takes time, disk,
// network and randomness only from here, so that it also runs in the seeded simulator.
#pragma once

#include "base/format_version.h"
#include "runtime/background_throttle.h"
#include "runtime/cluster_clock.h"
#include "runtime/executor.h"
#include "runtime/file_system.h"
#include "runtime/logger.h"
#include "runtime/random.h"
#include "runtime/send_pacer.h"
#include "runtime/sync_points.h"
#include "runtime/transport.h"

namespace tabletdb {

class DiskScheduler;

struct Runtime {
  Executor& executor;  // Also the shard's Clock.
  // The node's control thread, which serves no client. A long computation goes there with run_on(), and may
  // use neither this Runtime nor anything that the shard changes meanwhile.
  Executor& control_executor;
  FileSystem& file_system;
  DiskScheduler& disk_scheduler;  // Of the node. The I/O of file_system goes through it.
  Transport& transport;
  Random random;
  Logger logger;
  SyncPoints sync_points;
  ClusterClock cluster_clock{executor};
  SendPacer send_pacer{executor};
  BackgroundThrottle background_throttle{executor};
  VersionGate version_gate{newest_supported_version};
};

}  // namespace tabletdb
