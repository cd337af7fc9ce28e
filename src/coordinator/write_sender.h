// Carries writes to their replicas in batches, one stream for each destination shard, with flow control.
//
// A destination's backlog is the writes that it has yet to answer, although nobody waits for them any more.
// It has credit while that backlog is smaller than the unused part of the memory for all backlogs, so slow
// destinations, however many, leave memory for the others. One without credit is skipped unless the quorum
// needs it, and catches up later. If it is needed but has stopped acknowledging, only a bounded number of
// writes wait for it, and the others are refused at once. A destination whose calls stand in a long queue is
// skipped too, but only if the others can form the quorum. Single shard.
#pragma once

#include <boost/unordered/unordered_node_map.hpp>

#include "coordinator/batch_window.h"
#include "coordinator/core_load_meter.h"
#include "coordinator/missed_writes.h"
#include "coordinator/unanswered_calls.h"
#include "coordinator/write_round.h"
#include "runtime/task_group.h"

namespace tabletdb::coordinator {

struct OutgoingWriteBatch;

struct BatchStream {
  OutgoingWriteBatch* open_batch = nullptr;  // The newest one, until it is sent.
  BatchWindow window;
  UnansweredCalls unanswered_calls;
  Condition batch_released;  // Notified when the batch that waits for `window` may be sent.
};

struct WriteDestination {
  std::size_t backlog_bytes = 0;
  TimePoint acknowledgement_time;                   // Of the last batch of which it applied every write.
  TimePoint lag_end_time;                           // Shortly after it was last skipped.
  TimePoint delay_end_time;                         // Some seconds after it last had a long queue.
  std::array<BatchStream, priority_count> streams;  // Indexed by Priority.
};

class WriteSender {
 public:
  WriteSender(const RequestContext& context, MissedWrites& missed_writes);
  // Waits for the batches in flight. Later writes fail.
  Task<> close() { return tasks_.close(); }
  [[nodiscard]] std::stop_token get_stop_token() const { return tasks_.get_stop_token(); }

  // Sends the write to the replicas that have credit, and to as many others as its quorum needs. A refused
  // round is sent to none, and has the error `overloaded`.
  void start_round(const WriteRoundPointer& round);
  // Sends it to the voters among `slots` that have not acknowledged it and are not pending.
  void send_to_voters(const WriteRoundPointer& round, WriteRound::SlotSet slots);
  // Ends the wait for the round. Its pending replicas count as backlog, and those that never acknowledge it
  // are recorded as having missed it. REQUIRES: called once for each started round.
  void release_round(const WriteRoundPointer& round);

 private:
  using BatchPointer = std::shared_ptr<OutgoingWriteBatch>;

  [[nodiscard]] bool has_credit(const WriteDestination& destination) const;
  // The replicas with a long queue, if the others can form the quorum.
  [[nodiscard]] WriteRound::SlotSet find_delayed_slots(const WriteRound& round);
  [[nodiscard]] bool should_refuse(const WriteRound& round) const;
  [[nodiscard]] std::optional<std::size_t> select_skipped_voter(const WriteRound& round) const;
  void add_to_batch(const WriteRoundPointer& round, std::size_t slot);
  void start_batch(const BatchPointer& batch);
  [[nodiscard]] bool should_delay(const OutgoingWriteBatch& batch) const;
  Task<> send_batch(BatchPointer batch);
  Task<Result<messages::WriteBatchResponse>> call_destination(const OutgoingWriteBatch& batch);
  void complete_batch(const OutgoingWriteBatch& batch, const messages::WriteBatchResponse& response,
                      TimePoint send_time);
  void fail_batch(const OutgoingWriteBatch& batch, const Error& error);
  void record_acknowledgement(const WriteRoundPointer& round, std::size_t slot, TimePoint send_time);
  // Forgets the voters' acknowledgements unless they may all still count. Returns true if it has.
  bool expire_quorum(WriteRound& round) const;
  void record_error(const WriteRoundPointer& round, std::size_t slot, const Error& error, bool is_retryable);
  void complete_slot(const WriteRoundPointer& round, std::size_t slot);
  void add_to_backlog(const WriteRound& round);
  // For a released round that no replica has yet to answer.
  void finish_round(const WriteRoundPointer& round);
  // Sends an acknowledged write once more to the slots that redirected it, which spares them a catch-up.
  void follow_redirects(const WriteRoundPointer& round);
  void record_missed_slots(const WriteRound& round);

  const RequestContext& context_;
  MissedWrites& missed_writes_;
  TaskGroup tasks_;
  CoreLoadMeter core_load_{context_.runtime.executor};
  boost::unordered_node_map<std::pair<NodeId, ShardIndex>, WriteDestination>
      destinations_;                     // Never iterated.
  std::size_t backlog_bytes_ = 0;        // Of all destinations.
  std::size_t awaited_round_count_ = 0;  // Started and not released.
};

}  // namespace tabletdb::coordinator
