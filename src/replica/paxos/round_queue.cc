#include "replica/paxos/round_queue.h"

namespace tabletdb::replica {

Task<Result<std::optional<Ballot>>> RoundQueue::acquire_lease(Ballot ballot,
                                                              const rpc::CallContext& context) {
  const Clock& clock = *(co_await get_task_context()).executor;
  if (!waiting_ballots_.insert(ballot).second) {
    co_return ballot;
  }
  Result<std::optional<Ballot>> result;
  while (true) {
    const TimePoint now = clock.get_time();
    if (!waiting_ballots_.contains(ballot) || (has_lease(now) && ballot <= lease_ballot_)) {
      result = std::max(ballot, lease_ballot_);
      break;
    }
    const bool is_first = *waiting_ballots_.begin() == ballot;
    if (is_first && !has_lease(now)) {
      lease_ballot_ = ballot;
      lease_end_time_ = no_deadline;
      break;
    }
    if (context.stop.stop_requested()) {
      result = make_error(ErrorCode::cancelled, "the replica is shutting down");
      break;
    }
    if (now >= context.deadline) {
      result = make_error(ErrorCode::timeout, "earlier conditional writes to the partition have not ended");
      break;
    }
    co_await changed_.wait(context.stop,
                           std::min(context.deadline, is_first ? lease_end_time_ : no_deadline));
  }
  waiting_ballots_.erase(ballot);
  if (!result || *result) {
    changed_.notify_all();
  }
  co_return result;
}

void RoundQueue::start_lease_timer(Ballot ballot, TimePoint end_time) {
  if (lease_ballot_ == ballot) {
    lease_end_time_ = std::min(lease_end_time_, end_time);
    changed_.notify_all();
  }
}

void RoundQueue::release_lease(Ballot ballot, bool is_committed) {
  waiting_ballots_.erase(ballot);
  if (lease_ballot_ == ballot || (is_committed && lease_ballot_ < ballot)) {
    lease_end_time_ = TimePoint::min();
  }
  changed_.notify_all();
}

void RoundQueues::Release::operator()(RoundQueue* queue) const {
  if (--entry->second.second == 0 && !queue->has_lease(queues->clock_.get_time())) {
    queues->entries_.erase(entry);
  }
}

RoundQueues::Reference RoundQueues::find_or_add_queue(TableId table, const PartitionKey& key) {
  // Removes the expired leases of proposers that have failed.
  if (entries_.size() >= sweep_size_) {
    std::erase_if(entries_, [now = clock_.get_time()](const Map::value_type& entry) {
      const auto& [queue, reference_count] = entry.second;
      return reference_count == 0 && !queue.has_lease(now);
    });
    sweep_size_ = std::max(min_sweep_size, 2 * entries_.size());
  }
  const Map::iterator entry = entries_.try_emplace({key, table}).first;
  ++entry->second.second;
  return {&entry->second.first, {this, entry}};
}

}  // namespace tabletdb::replica
