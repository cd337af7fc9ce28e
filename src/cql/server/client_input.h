// The bytes that one client has sent. The age of a backlog that stays in the socket or in the client is
// unknown, so a client that is a moment behind looks like one that is hopelessly behind. ClientInput reads
// such a backlog ahead, where a small request takes a twentieth of the memory of its permit, and records when
// each part arrived. journal/fair-admission.md has the measurements. Single shard.
#pragma once

#include <list>

#include "runtime/semaphore.h"
#include "runtime/task_group.h"
#include "runtime/transport.h"

namespace tabletdb::cql {

class ClientInput {
 public:
  // The connections of a shard share `backlog_bytes`. REQUIRES: `socket` is shut down before `tasks` closes.
  ClientInput(const Clock& clock, Connection& socket, Semaphore& backlog_bytes, TaskGroup& tasks)
      : clock_(clock), socket_(socket), backlog_bytes_(backlog_bytes), tasks_(tasks) {}

  // As Connection::read_some().
  Task<Result<std::size_t>> read_some(std::span<char> buffer);

  // Call repeatedly while a request waits for memory. If that keeps happening, the socket is read ahead until
  // read_some() has caught up. REQUIRES: no read_some() is in flight.
  void record_wait();
  // Ends the reading ahead, until no request has been shed for a moment.
  void record_shed_request();
  // True if the bytes of the last read_some() are older than `max_age`, or may be, because the backlog is not
  // read ahead to its end.
  [[nodiscard]] bool may_exceed_age(Duration max_age) const;

 private:
  struct Chunk {
    Bytes bytes;
    Semaphore::Permit permit;
    TimePoint arrival_time;
    std::size_t consumed_bytes = 0;
  };

  Task<Result<std::size_t>> read_backlog(std::span<char> buffer);
  Task<> read_ahead();
  // Returns the number of bytes that it has added to chunks_.
  Task<Result<std::size_t>> read_chunk(std::size_t max_bytes, Semaphore::Permit permit);

  const Clock& clock_;
  Connection& socket_;
  Semaphore& backlog_bytes_;
  TaskGroup& tasks_;
  std::list<Chunk> chunks_;
  Condition changed_;  // Notified when one of the next two members changes.
  bool is_reading_ahead_ = false;
  bool has_caught_up_ = false;
  std::optional<Error> error_;                      // Follows the last chunk.
  TimePoint arrival_time_ = TimePoint::max();       // Of the last chunk that read_some() has used.
  TimePoint wait_start_time_;                       // Valid until wait_end_time_.
  TimePoint wait_end_time_ = TimePoint::min();      // Shortly after the last record_wait().
  TimePoint shedding_end_time_ = TimePoint::min();  // Shortly after the last shed request.
  TimePoint overflow_end_time_ = TimePoint::min();  // Shortly after backlog_bytes_ was last exhausted.
};

}  // namespace tabletdb::cql
