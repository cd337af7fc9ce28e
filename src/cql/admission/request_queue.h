// The one queue in which the requests of a shard's clients wait. A request takes one permit, which holds the
// memory of its frame, and its cost while it runs. docs/reference/overload.md has the rules for users.
//
// - A request starts at once while the running cost is below the concurrency limit, or if its flow stays
//   within its share of that limit. Otherwise it waits, and the flow that runs least goes first.
// - A client that stays above its share runs with Priority::low while another one is within its own.
// - A flow above its share of the memory is not read further.
// - A request is shed when it has waited for max_wait. A flow that has been out of memory for max_wait also
//   sheds the requests that do not fit, unless its connection knows that they are younger.
// - The estimated costs of a flow stop counting when all its requests stall on a shard with time to spare.
//
// A cost is in bytes, with request_overhead_bytes for the fixed work of a request. Single shard.
#pragma once

#include "base/request_memory_limits.h"
#include "cql/admission/concurrency_limit.h"
#include "cql/admission/share_tree.h"
#include "cql/admission/stalled_tablets.h"
#include "cql/admission/write_admission.h"
#include "cql/client_description.h"
#include "runtime/scoped_timer.h"

namespace tabletdb::cql {

// The requests of one kind start in the order of their connection. `other` has batches and statement texts,
// which depend on the connection's USE.
enum class RequestKind : std::uint8_t { prepared_read, prepared_write, other };
inline constexpr std::size_t request_kind_count = 3;

// The requests of one kind on one connection.
struct RequestFlow;
using FlowPointer = std::shared_ptr<RequestFlow>;

class RequestPermit {
 public:
  using StartCallback = std::move_only_function<void(RequestPermit)>;

  RequestPermit(RequestPermit&&) noexcept = default;
  RequestPermit& operator=(RequestPermit&& other) noexcept;
  ~RequestPermit() { release_resources(); }

  [[nodiscard]] bool is_running() const { return running_cost_ > 0; }
  [[nodiscard]] Priority get_priority() const;
  [[nodiscard]] WriteAdmission& get_write_admission() const;
  [[nodiscard]] StalledTablets& get_stalled_tablets() const;
  // Valid while this permit exists.
  [[nodiscard]] WriteAdmission::Client get_write_client() const;
  // True if it holds a large frame, for whose memory another flow waits.
  [[nodiscard]] bool delays_large_frames() const;
  [[nodiscard]] std::uint64_t hash_role() const;
  [[nodiscard]] std::uint64_t hash_client() const;
  // Fails if the request has to wait. REQUIRES: !is_running().
  [[nodiscard]] bool try_start();
  // Calls `callback` in a later step. The request was shed unless the permit then is running.
  // REQUIRES: try_start() has failed in this step.
  void start_later(StartCallback callback) &&;

  // Replaces the estimate of the cost, and corrects that of the flow's later requests.
  void set_cost(std::size_t cost);
  // Lets other requests start, and runs again at the last cost. Returns false at `deadline`. If the request
  // holds a part of its result, it precedes most requests of its flow, so that few hold one at a time.
  Task<bool> wait_for_turn(bool has_partial_result, TimePoint deadline);

 private:
  friend class RequestQueue;

  RequestPermit(FlowPointer flow, std::size_t memory_bytes, SharedBudget::Permit large_frame);
  [[nodiscard]] std::size_t estimate_cost() const;
  void start_running();
  void set_running_cost(std::size_t cost);
  void release_resources();

  FlowPointer flow_;  // Null after a move.
  std::size_t memory_bytes_;
  SharedBudget::Permit large_frame_;  // If set, memory_bytes_ are not counted as those of small frames.
  std::size_t running_cost_ = 0;
  std::size_t measured_cost_ = 0;  // 0 before set_cost().
  std::uint32_t stall_count_ = 0;  // That of the flow when running_cost_ was set.
};

// REQUIRES: it outlives its flows and permits.
class RequestQueue {
 public:
  static constexpr Duration max_wait = 5s;
  // A larger frame holds its memory while it arrives, so it has a budget of its own.
  static constexpr std::size_t max_small_request_bytes = 68 * kibibyte;

  RequestQueue(Executor& executor, const RequestMemoryLimits& memory_limits,
               std::function<bool()> has_flush_backlog);
  ~RequestQueue();

  [[nodiscard]] FlowPointer create_flow(const ClientIdentity& client, RequestKind kind);

  [[nodiscard]] Priority get_priority(const RequestFlow& flow) const;

  // REQUIRES: memory_bytes <= max_small_request_bytes.
  [[nodiscard]] std::optional<RequestPermit> try_acquire(const FlowPointer& flow, std::size_t memory_bytes);
  // Returns nothing if the request is shed. Fails only with `cancelled`. `can_shed` is called whenever a
  // small request does not fit, which is ten times a second or more while it waits.
  Task<Result<std::optional<RequestPermit>>> acquire(FlowPointer flow, std::size_t memory_bytes,
                                                     std::function<bool()> can_shed, std::stop_token stop);
  // True if an acquire() waits for the budget from which a request of `memory_bytes` takes its memory.
  [[nodiscard]] bool has_memory_waiters(std::size_t memory_bytes) const;

 private:
  friend RequestPermit;
  friend RequestFlow;
  struct Waiter;

  [[nodiscard]] bool has_low_priority(const ShareNode& client) const;
  void update_concurrency_limit();
  void record_share_use(ShareNode& client);
  // Lets the protection expire, if `client` has it.
  void end_protection(const ShareNode& client);
  [[nodiscard]] bool can_start(const RequestPermit& permit) const;
  void enqueue_request(RequestPermit permit, RequestPermit::StartCallback callback, TimePoint deadline,
                       std::size_t max_index = SIZE_MAX);
  void dequeue_request(RequestFlow& flow, std::size_t index, bool should_start);
  void start_waiting_requests();
  // Runs periodically while requests wait.
  void schedule_check();
  void release_stalled_cost(RequestFlow& flow);
  void shed_expired_requests();

  Executor& executor_;
  std::size_t memory_limit_bytes_;  // Of small frames.
  SharedBudget large_frame_bytes_;
  WriteAdmission write_admission_;
  StalledTablets stalled_tablets_{executor_};
  ConcurrencyLimit concurrency_limit_;
  ShareNode::Pointer root_ = std::make_shared<ShareNode>();
  std::size_t used_memory_bytes_ = 0;
  std::size_t permit_count_ = 0;
  std::size_t memory_waiter_count_ = 0;
  Condition memory_released_;               // For the flows that hold none.
  const ShareNode* last_client_ = nullptr;  // Of the last request. Only compared.
  boost::intrusive::list<RequestFlow, boost::intrusive::base_hook<boost::intrusive::list_base_hook<>>>
      waiting_flows_;
  std::optional<ScopedTimer> check_timer_;
  TimePoint shedding_time_ = no_deadline;               // No waiter has an earlier deadline.
  const ShareNode* protected_client_ = nullptr;         // Of the last request within a share. Only compared.
  TimePoint protection_end_time_ = TimePoint::min();    // Shortly after the end of that client's requests.
  TimePoint low_priority_end_time_ = TimePoint::min();  // Shortly after the last one with Priority::low.
  bool is_dequeuing_ = false;
};

}  // namespace tabletdb::cql
