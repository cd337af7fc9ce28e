#include "cql/admission/request_queue.h"

#include <algorithm>
#include <deque>

namespace tabletdb::cql {

namespace {

// Clients with a usual concurrency limit stay below this, so large requests slow them down but are not shed.
constexpr std::size_t min_shedding_request_count = 1024;
// A flow's share of the memory also grows when other flows release theirs, of which it is not notified.
constexpr Duration memory_retry_interval = 100ms;
// A flow that was not out of memory for this long has no backlog. That includes a pause of the node.
constexpr Duration max_backlog_gap = 1s;
// The inverse of the weight of a sample in RequestFlow::mean_excess_cost.
constexpr std::size_t cost_smoothing_divisor = 4;
// Added to the cost of a request that starts before its flow has a sample, and halved with each sample.
// Otherwise a burst of scans would all start at the cost of their frames.
constexpr std::size_t initial_cost_margin = 256 * kibibyte;
// Of a request with a partial result, in the queue of its flow.
constexpr std::size_t max_partial_result_index = 8;
// Above this mean, the requests of a shard are mostly scans or batches.
constexpr std::size_t large_mean_cost = 32 * kibibyte;
// A flow is stalled if none of its requests has started, finished a round or ended for this long.
constexpr Duration stall_duration = 250ms;

}  // namespace

// The node of a role or a client, with what it holds of the reserve of each SharedBudget.
struct OwnerNode : ShareNode {
  using ShareNode::ShareNode;

  std::size_t large_frame_bytes = 0;
  std::size_t write_bytes = 0;
  Semaphore evaluation_permits{WriteAdmission::max_evaluation_count};  // Only those of a client are used.
};

struct RequestQueue::Waiter {
  RequestPermit permit;
  RequestPermit::StartCallback callback;
  TimePoint deadline;
  std::size_t cost;
};

struct RequestFlow : ShareNode, boost::intrusive::list_base_hook<> {
  RequestFlow(RequestQueue& request_queue, OwnerNode& role_node, OwnerNode& client_node, Pointer kind_node)
      : ShareNode(std::move(kind_node)), queue(request_queue), role(role_node), client(client_node) {}

  RequestQueue& queue;
  OwnerNode& role;
  OwnerNode& client;
  std::size_t memory_bytes = 0;  // Of small frames.
  // What recent requests have cost beyond their frames: the rows of a read, or the keys of an IN list.
  std::size_t mean_excess_cost = 0;
  std::size_t cost_margin = initial_cost_margin;
  // What the running requests cost beyond their frames. A stall sets it to 0.
  std::size_t running_excess_cost = 0;
  std::uint32_t stall_count = 0;
  TimePoint progress_time;
  bool is_out_of_memory = false;  // At the last try_acquire().
  TimePoint backlog_start_time;   // Valid until backlog_end_time.
  TimePoint backlog_end_time = TimePoint::min();
  Condition memory_released;
  std::deque<RequestQueue::Waiter> waiters;
};

RequestPermit::RequestPermit(FlowPointer flow, std::size_t memory_bytes, SharedBudget::Permit large_frame)
    : flow_(std::move(flow)), memory_bytes_(memory_bytes), large_frame_(std::move(large_frame)) {
  const std::size_t small_frame_bytes = large_frame_ ? 0 : memory_bytes_;
  flow_->add_request();
  flow_->memory_bytes += small_frame_bytes;
  flow_->queue.used_memory_bytes_ += small_frame_bytes;
  ++flow_->queue.permit_count_;
}

RequestPermit& RequestPermit::operator=(RequestPermit&& other) noexcept {
  release_resources();
  flow_ = std::move(other.flow_);
  memory_bytes_ = other.memory_bytes_;
  large_frame_ = std::move(other.large_frame_);
  running_cost_ = other.running_cost_;
  measured_cost_ = other.measured_cost_;
  stall_count_ = other.stall_count_;
  return *this;
}

void RequestPermit::release_resources() {
  if (!flow_) {
    return;
  }
  RequestFlow& flow = *flow_;
  RequestQueue& queue = flow.queue;
  if (!large_frame_) {
    flow.memory_bytes -= memory_bytes_;
    queue.used_memory_bytes_ -= memory_bytes_;
  }
  if (queue.memory_waiter_count_ > 0) {
    flow.memory_released.notify_all();
    queue.memory_released_.notify_one();
  }
  // The flow has caught up with its client.
  if (flow.waiters.empty() && !flow.is_out_of_memory) {
    flow.backlog_end_time = TimePoint::min();
  }
  large_frame_.reset();  // Its account can end with the flow.
  --queue.permit_count_;
  flow.remove_request();
  if (!flow.client.has_requests()) {
    queue.end_protection(flow.client);
  }
  set_running_cost(0);
  queue.start_waiting_requests();
}

std::size_t RequestPermit::estimate_cost() const {
  return measured_cost_ > 0 ? measured_cost_ : memory_bytes_ + flow_->mean_excess_cost;
}

void RequestPermit::start_running() { set_running_cost(estimate_cost() + flow_->cost_margin); }

void RequestPermit::set_running_cost(std::size_t cost) {
  RequestFlow& flow = *flow_;
  const auto get_excess = [this](std::size_t total) { return total - std::min(total, memory_bytes_); };
  if (std::exchange(stall_count_, flow.stall_count) != flow.stall_count) {
    running_cost_ -= get_excess(running_cost_);
  }
  flow.running_excess_cost = flow.running_excess_cost - get_excess(running_cost_) + get_excess(cost);
  flow.progress_time = flow.queue.executor_.get_time();
  flow.change_running_cost(std::exchange(running_cost_, cost), cost);
}

Priority RequestPermit::get_priority() const { return flow_->queue.get_priority(*flow_); }

WriteAdmission& RequestPermit::get_write_admission() const { return flow_->queue.write_admission_; }

StalledTablets& RequestPermit::get_stalled_tablets() const { return flow_->queue.stalled_tablets_; }

WriteAdmission::Client RequestPermit::get_write_client() const {
  return {flow_->client.evaluation_permits, {&flow_->client.write_bytes, &flow_->role.write_bytes}};
}

bool RequestPermit::delays_large_frames() const {
  return large_frame_ && large_frame_->has_waiter_of_other_flow(flow_.get());
}

std::uint64_t RequestPermit::hash_role() const { return flow_->role.hash_name(); }

std::uint64_t RequestPermit::hash_client() const { return flow_->client.hash_name(); }

bool RequestPermit::try_start() {
  RequestQueue& queue = flow_->queue;
  if (std::exchange(queue.last_client_, &flow_->client) != &flow_->client) {
    queue.concurrency_limit_.record_contention(flow_->client.is_waiting(),
                                               flow_->client.compute_share_divisor());
  }
  queue.update_concurrency_limit();
  queue.record_share_use(flow_->client);
  if (!flow_->waiters.empty() || !queue.can_start(*this)) {
    return false;
  }
  start_running();
  return true;
}

void RequestPermit::start_later(StartCallback callback) && {
  RequestQueue& queue = flow_->queue;
  queue.enqueue_request(std::move(*this), std::move(callback),
                        queue.executor_.get_deadline(RequestQueue::max_wait));
}

void RequestPermit::set_cost(std::size_t cost) {
  measured_cost_ = std::max(cost, memory_bytes_);
  std::size_t& mean = flow_->mean_excess_cost;
  mean = (((cost_smoothing_divisor - 1) * mean) + measured_cost_ - memory_bytes_) / cost_smoothing_divisor;
  flow_->cost_margin /= 2;
  set_running_cost(measured_cost_);
  flow_->queue.start_waiting_requests();
}

Task<bool> RequestPermit::wait_for_turn(bool has_partial_result, TimePoint deadline) {
  RequestQueue& queue = flow_->queue;
  set_running_cost(0);
  queue.start_waiting_requests();
  if (try_start()) {
    co_return true;
  }
  Condition started;
  const auto resume_request = [&](RequestPermit permit) {
    *this = std::move(permit);
    started.notify_one();
  };
  queue.enqueue_request(std::move(*this), resume_request, deadline,
                        has_partial_result ? max_partial_result_index : SIZE_MAX);
  co_await started.wait();
  co_return is_running();
}

RequestQueue::RequestQueue(Executor& executor, const RequestMemoryLimits& memory_limits,
                           std::function<bool()> has_flush_backlog)
    : executor_(executor),
      memory_limit_bytes_(memory_limits.small_frame_bytes),
      large_frame_bytes_(memory_limits.large_frame_bytes),
      write_admission_(memory_limits.running_write_bytes),
      concurrency_limit_(executor, memory_limits.running_write_bytes, std::move(has_flush_backlog)) {}

RequestQueue::~RequestQueue() = default;

FlowPointer RequestQueue::create_flow(const ClientIdentity& client, RequestKind kind) {
  const auto role_node = ShareNode::find_or_create_child<OwnerNode>(root_, client.role);
  const auto client_node = ShareNode::find_or_create_child<OwnerNode>(role_node, format_client_key(client));
  return std::make_shared<RequestFlow>(
      *this, *role_node, *client_node,
      ShareNode::find_or_create_child(client_node, std::to_string(std::to_underlying(kind))));
}

// The first half of the memory is for any flow. Beyond it a flow has about half its share of the free memory,
// so that flows whose requests do not end, however many, leave some for the others.
std::optional<RequestPermit> RequestQueue::try_acquire(const FlowPointer& flow, std::size_t memory_bytes) {
  const std::size_t free_bytes = memory_limit_bytes_ - used_memory_bytes_;
  const auto is_within_share = [&] {
    return flow->memory_bytes == 0
               ? memory_bytes <= free_bytes
               : flow->memory_bytes + memory_bytes <= free_bytes / ((2 * flow->compute_share_divisor()) - 1);
  };
  flow->is_out_of_memory = free_bytes < (memory_limit_bytes_ / 2) + memory_bytes && !is_within_share();
  if (flow->is_out_of_memory) {
    return std::nullopt;
  }
  return RequestPermit(flow, memory_bytes, {});
}

Task<Result<std::optional<RequestPermit>>> RequestQueue::acquire(FlowPointer flow, std::size_t memory_bytes,
                                                                 std::function<bool()> can_shed,
                                                                 std::stop_token stop) {
  if (memory_bytes > max_small_request_bytes) {
    const SharedBudget::Account account{&flow->client.large_frame_bytes, &flow->role.large_frame_bytes,
                                        flow.get()};
    SharedBudget::Permit large_frame =
        co_await large_frame_bytes_.acquire(account, memory_bytes, stop, no_deadline);
    CO_RETURN_IF_ERROR(check_stop(stop));
    co_return std::optional(RequestPermit(std::move(flow), memory_bytes, std::move(large_frame)));
  }
  while (true) {
    if (std::optional<RequestPermit> permit = try_acquire(flow, memory_bytes)) {
      co_return permit;
    }
    const TimePoint now = executor_.get_time();
    if (now > std::exchange(flow->backlog_end_time, now + max_backlog_gap)) {
      flow->backlog_start_time = now;
    }
    if (can_shed() && now - flow->backlog_start_time >= max_wait && !flow->waiters.empty() &&
        permit_count_ >= min_shedding_request_count) {
      co_return std::optional<RequestPermit>();
    }
    ++memory_waiter_count_;
    Condition& released = flow->memory_bytes > 0 ? flow->memory_released : memory_released_;
    co_await released.wait(stop, now + memory_retry_interval);
    --memory_waiter_count_;
    CO_RETURN_IF_ERROR(check_stop(stop));
  }
}

bool RequestQueue::has_memory_waiters(std::size_t memory_bytes) const {
  return memory_bytes > max_small_request_bytes ? large_frame_bytes_.has_waiters() : memory_waiter_count_ > 0;
}

Priority RequestQueue::get_priority(const RequestFlow& flow) const {
  return has_low_priority(flow.client) ? Priority::low : Priority::normal;
}

bool RequestQueue::has_low_priority(const ShareNode& client) const {
  return client.get_excess_timer().has_lasting_excess() && executor_.get_time() < protection_end_time_ &&
         &client != protected_client_;
}

void RequestQueue::update_concurrency_limit() {
  concurrency_limit_.update_limit(executor_.get_time(),
                                  root_->get_total_cost() > permit_count_ * large_mean_cost);
}

// Above its share, a client has a quarter more than its part of all running and waiting requests. So a client
// that another one has pushed into a backlog is not. One that is alone is treated as one of two.
void RequestQueue::record_share_use(ShareNode& client) {
  const TimePoint now = executor_.get_time();
  const bool is_above_share = (client.is_waiting() || concurrency_limit_.is_reduced()) &&
                              4 * client.get_total_cost() * std::max(client.compute_share_divisor(), 2UZ) >
                                  5 * root_->get_total_cost();
  ExcessTimer& timer = client.get_excess_timer();
  timer.record_request(now, is_above_share, client.is_waiting());
  if (!is_above_share && timer.deserves_protection()) {
    protection_end_time_ = no_deadline;
    protected_client_ = &client;
    return;
  }
  end_protection(client);
  if (has_low_priority(client)) {
    low_priority_end_time_ = now + ConcurrencyLimit::contention_validity;
  }
}

void RequestQueue::end_protection(const ShareNode& client) {
  if (&client == protected_client_) {
    protection_end_time_ =
        std::min(protection_end_time_, executor_.get_deadline(ConcurrencyLimit::contention_validity));
  }
}

bool RequestQueue::can_start(const RequestPermit& permit) const {
  const std::size_t limit = concurrency_limit_.get_cost();
  const RequestFlow& flow = *permit.flow_;
  if (root_->get_running_cost() < limit || flow.client.get_running_cost() == 0) {
    return true;
  }
  // The requests of the protected clients can fill a low limit by themselves.
  if (has_low_priority(flow.client) &&
      flow.client.get_running_cost() <
          concurrency_limit_.get_low_priority_cost() / std::max(flow.client.compute_share_divisor(), 2UZ)) {
    return true;
  }
  // A limit that is low because of one client does not make the bursts of the others wait.
  const bool is_protected =
      executor_.get_time() < low_priority_end_time_ && flow.client.get_excess_timer().deserves_protection();
  const std::size_t shared_cost =
      is_protected ? std::max(limit, ConcurrencyLimit::min_uncontended_cost) : limit;
  return flow.get_running_cost() + permit.estimate_cost() <= shared_cost / flow.compute_share_divisor();
}

void RequestQueue::enqueue_request(RequestPermit permit, RequestPermit::StartCallback callback,
                                   TimePoint deadline, std::size_t max_index) {
  RequestFlow& flow = *permit.flow_;
  if (flow.waiters.empty()) {
    flow.set_waiting(true);
    waiting_flows_.push_back(flow);
  }
  const std::size_t cost = permit.estimate_cost();
  flow.change_waiting_cost(0, cost);
  shedding_time_ = std::min(shedding_time_, deadline);
  flow.waiters.insert(
      flow.waiters.begin() + static_cast<std::ptrdiff_t>(std::min(max_index, flow.waiters.size())),
      {std::move(permit), std::move(callback), deadline, cost});
  if (!check_timer_) {
    schedule_check();
  }
}

void RequestQueue::dequeue_request(RequestFlow& flow, std::size_t index, bool should_start) {
  Waiter waiter = std::move(flow.waiters[index]);
  flow.waiters.erase(flow.waiters.begin() + static_cast<std::ptrdiff_t>(index));
  flow.change_waiting_cost(waiter.cost, 0);
  if (flow.waiters.empty()) {
    flow.set_waiting(false);
    waiting_flows_.erase(waiting_flows_.iterator_to(flow));
  }
  if (waiting_flows_.empty()) {
    check_timer_.reset();
  }
  if (should_start) {
    waiter.permit.start_running();
  }
  // The callback can release the permit, which must not dequeue the next request before this one is handled.
  is_dequeuing_ = true;
  waiter.callback(std::move(waiter.permit));
  is_dequeuing_ = false;
}

void RequestQueue::start_waiting_requests() {
  while (!waiting_flows_.empty() && !is_dequeuing_) {
    auto& flow = static_cast<RequestFlow&>(*root_->find_next_leaf());
    if (!can_start(flow.waiters.front().permit)) {
      return;
    }
    dequeue_request(flow, 0, true);
  }
}

void RequestQueue::schedule_check() {
  check_timer_.emplace(executor_, executor_.get_deadline(ConcurrencyLimit::control_period), [this] {
    schedule_check();
    update_concurrency_limit();
    for (RequestFlow& flow : waiting_flows_) {
      record_share_use(flow.client);
      release_stalled_cost(flow);
    }
    start_waiting_requests();
    shed_expired_requests();
  });
}

// Requests that wait for a tablet without a quorum must not delay those of their flow for other tablets.
void RequestQueue::release_stalled_cost(RequestFlow& flow) {
  if (!concurrency_limit_.is_reduced() && executor_.get_time() >= flow.progress_time + stall_duration) {
    flow.change_running_cost(std::exchange(flow.running_excess_cost, 0), 0);
    ++flow.stall_count;
  }
}

void RequestQueue::shed_expired_requests() {
  const TimePoint now = executor_.get_time();
  if (now < shedding_time_) {
    return;
  }
  shedding_time_ = no_deadline;
  for (auto next = waiting_flows_.begin(); next != waiting_flows_.end();) {
    // The last permit can be the only owner of its flow.
    const FlowPointer flow = (next++)->waiters.front().permit.flow_;
    // The deadlines of requests that wait for a further turn are in no order.
    for (std::size_t index = 0; index < flow->waiters.size();) {
      if (flow->waiters[index].deadline <= now) {
        dequeue_request(*flow, index, false);
      } else {
        shedding_time_ = std::min(shedding_time_, flow->waiters[index++].deadline);
      }
    }
  }
}

}  // namespace tabletdb::cql
