// Receives the writes that a shard has made durable and visible, before they are acknowledged. Single shard.
#pragma once

#include "messages/replica_messages.h"

namespace tabletdb::replica {

class WriteObserver {
 public:
  virtual ~WriteObserver() = default;

  // Precedes the calls of add_write() in each step.
  virtual void begin_writes() = 0;
  virtual void add_write(TableId table, messages::WriteOrigin origin, BytesView partition) = 0;
};

}  // namespace tabletdb::replica
