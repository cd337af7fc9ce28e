// Bounds the memory of a shard's client writes. The size of a request's frame does not do that: an IN list
// multiplies its values, and a running write has a copy for each replica. A write takes an evaluation permit
// before it builds its mutations, and keeps it until their bytes are admitted. So the other waiting writes
// hold only their frames, whose budget stops the reading of the sockets. Single shard.
#pragma once

#include "base/bytes.h"
#include "runtime/semaphore.h"

namespace tabletdb::coordinator {

struct WriteAdmission {
  static constexpr std::size_t partition_overhead_bytes = kibibyte;

  Semaphore evaluation_permits{2};
  Semaphore running_bytes;  // A larger write runs alone.
  // An evaluation that yields waits for all tasks of its priority, and must not make other writes wait as
  // long.
  Semaphore low_priority_evaluation_permits{1};

  [[nodiscard]] Semaphore& get_evaluation_permits(Priority priority) {
    return priority == Priority::low ? low_priority_evaluation_permits : evaluation_permits;
  }
};

}  // namespace tabletdb::coordinator
