// Receives the writes that a shard has made durable and visible, before they are acknowledged. Single shard.
#pragma once

#include "messages/replica_messages.h"

namespace tabletdb::replica {

class WriteObserver {
 public:
  virtual ~WriteObserver() = default;

  // Precedes the application of each logged write. A failure revokes it.
  [[nodiscard]] virtual Result<> check_write(messages::WriteOrigin origin) const = 0;
  // Precedes the calls of add_write() in each step. The shard has received their request by `receive_time`.
  virtual void begin_writes(TimePoint receive_time) = 0;
  // Returns the time before which the write must not be acknowledged.
  virtual TimePoint add_write(TableId table, messages::WriteOrigin origin, BytesView partition) = 0;
};

}  // namespace tabletdb::replica
