// A write before it is logged, and between its log record and its memtable. Single shard.
#pragma once

#include <memory>

#include "base/bytes.h"
#include "storage/space/disk_budget.h"

namespace tabletdb::storage {

struct PendingWrite;

struct WriteInput {
  IncarnationId incarnation;
  BytesView partition;  // encode(Partition).
  SpacePriority priority = SpacePriority::write;
};

// A durable log record that has not been applied. Move-only; holds its log segment.
class LoggedWrite {
 public:
  explicit LoggedWrite(std::unique_ptr<PendingWrite> write);
  LoggedWrite(LoggedWrite&&) noexcept;
  LoggedWrite& operator=(LoggedWrite&&) noexcept;
  ~LoggedWrite();

  // Internal to storage.
  [[nodiscard]] PendingWrite& get_pending_write() const { return *write_; }

 private:
  std::unique_ptr<PendingWrite> write_;
};

}  // namespace tabletdb::storage
