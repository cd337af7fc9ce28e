#include "runtime/disk/disk_scheduler.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "runtime/run_on.h"

namespace tabletdb {

namespace {

// Indexed by SchedulingClass. Writes wait for flushes, and moves relieve a full disk.
constexpr std::array<double, scheduling_class_count> disk_weights{0, 32, 16, 2, 1, 2, 1};
// In a class's share, an operation counts as this many bytes.
constexpr std::uint64_t operation_weight_bytes = 16 * kibibyte;
// Background I/O gets this fraction of a limit, whatever the foreground takes.
constexpr PerDiskResource<double> floor_fractions{0.25, 0.5};
// Requests are large enough for the whole bandwidth to take this fraction of the operations.
constexpr double bulk_operation_fraction = 0.4;
// The first makes up for timers that fire late. The second bounds the burst after a pause.
constexpr Duration max_pacer_credit = 3ms;
constexpr Duration max_idle_credit = 500us;
constexpr Duration max_pacer_debt = 50ms;
// Commits may run this far ahead of the limit, which puts them before background I/O.
constexpr Duration max_commit_lead = 10ms;
constexpr Duration client_activity_timeout = 1s;
constexpr Duration client_activity_resolution = 100ms;
// The timer runs on any shard. If that shard is stuck, a waiter takes over after this time.
constexpr Duration timer_takeover_timeout = 100ms;
// A request waits for a core at its submission, in the kernel's workers and at its completion, and unevenly.
// That is no queue of the device, so this many times the shard's mean wait is taken off each latency.
constexpr int cpu_delay_factor = 6;
constexpr Duration cpu_delay_period = 100ms;

Duration compute_service_time(std::uint64_t amount, double rate) {
  return std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(static_cast<double>(amount) / rate));
}

}  // namespace

Task<> DiskScheduler::admit_request(Request request) { return wait_in_queue(request, true); }

Task<> DiskScheduler::wait_for_turn(SchedulingClass scheduling_class, DiskCost cost) {
  co_await run_in_class(scheduling_class, [&] { return wait_in_queue({cost}, false); });
}

Task<> DiskScheduler::wait_in_queue(Request request, bool is_charged) {
  const TaskContext context = co_await get_task_context();
  if (context.scheduling_class == SchedulingClass::foreground) {
    co_return;
  }
  Executor& executor = *context.executor;
  const auto waiter = std::make_shared<Waiter>(request, is_charged, context, executor.get_time());
  {
    const std::scoped_lock lock(mutex_);
    if (std::ranges::all_of(queues_, [](const ClassQueue& queue) { return queue.waiters.empty(); })) {
      pacers_.bytes.limit_time = std::max(pacers_.bytes.limit_time, waiter->start_time - max_idle_credit);
    }
    ClassQueue& queue = queues_[std::to_underlying(context.scheduling_class)];
    queue.virtual_time = std::max(queue.virtual_time, virtual_time_);  // An idle class earns no credit.
    queue.waiters.push_back(waiter);
    admit_waiters(executor, waiter.get());
  }
  while (!waiter->is_admitted) {
    const TimePoint deadline = executor.get_deadline(timer_takeover_timeout);
    if (co_await waiter->admitted.wait({}, deadline) == WaitStatus::timed_out) {
      const std::scoped_lock lock(mutex_);
      admit_waiters(executor, waiter.get());
    }
  }
}

void DiskScheduler::complete_request(TaskContext context, Request request, Duration latency) {
  const std::scoped_lock lock(mutex_);
  advance_time(*context.executor);
  if (context.scheduling_class == SchedulingClass::foreground) {
    charge_cost(context.scheduling_class, request.cost);
  } else if (request.window != nullptr) {
    request.window->remove_request(now_, request.cost.bytes);
  }
  const Duration device_latency = std::max(
      latency - (cpu_delay_factor * measure_cpu_delay(*context.executor)), std::min<Duration>(latency, 1us));
  estimator_.record_completion(now_, {request.cost, request.direction, device_latency}, has_clients());
  if (latency > Duration()) {
    sizer_.record_latency(now_, request.cost.bytes, latency,
                          estimator_.get_delay_threshold() - CapacityEstimator::min_delay_threshold);
  }
  update_request_bytes();
  admit_waiters(*context.executor);
}

Task<> DiskScheduler::wait_for_commit() {
  Executor& executor = *(co_await get_task_context()).executor;
  const TimePoint now = executor.get_time();
  record_client_activity(now);
  if (const TimePoint commit_time = commit_time_.load(std::memory_order_relaxed); now < commit_time) {
    co_await sleep_until(commit_time);
    const std::scoped_lock lock(mutex_);
    advance_time(executor);
    estimator_.record_wait(now_, DiskResource::operations);
    class_totals_[std::to_underlying(SchedulingClass::foreground)].wait_time += commit_time - now;
  }
}

void DiskScheduler::add_flush_waiters(Executor& executor, int count) {
  const std::scoped_lock lock(mutex_);
  flush_waiter_count_ += count;
  admit_waiters(executor);
}

void DiskScheduler::begin_drain(const Executor& executor) {
  const std::scoped_lock lock(mutex_);
  draining_shards_.push_back(&executor);
}

void DiskScheduler::end_drain(const Executor& executor) {
  const std::scoped_lock lock(mutex_);
  draining_shards_.erase(std::ranges::find(draining_shards_, &executor));
}

// Stores are rare, so that the shards keep their copies of the cache line.
void DiskScheduler::record_client_activity(TimePoint now) {
  if (now >= client_time_.load(std::memory_order_relaxed) + client_activity_resolution) {
    client_time_.store(now, std::memory_order_relaxed);
  }
}

DiskStatistics DiskScheduler::get_statistics() const {
  const std::scoped_lock lock(mutex_);
  DiskStatistics statistics{
      {estimator_.get_rate(DiskResource::bytes), estimator_.get_rate(DiskResource::operations)},
      get_request_bytes(),
      estimator_.get_delay_threshold(),
      estimator_.get_saturation_count(),
      class_totals_};
  for (std::size_t index = 0; index < scheduling_class_count; ++index) {
    statistics.classes[index].waiter_count = queues_[index].waiters.size();
  }
  return statistics;
}

// The shards cache their times, so one can be behind another.
void DiskScheduler::advance_time(const Executor& executor) { now_ = std::max(now_, executor.get_time()); }

Duration DiskScheduler::measure_cpu_delay(const Executor& executor) {
  CpuDelay& delay = cpu_delays_[&executor];
  const CpuUsage& usage = executor.get_cpu_usage();
  if (const std::int64_t sample_count =
          usage.delay_sample_count - delay.period_start_usage.delay_sample_count;
      sample_count > 0 && now_ >= delay.period_start_time + cpu_delay_period) {
    delay = {now_, usage, (usage.total_delay - delay.period_start_usage.total_delay) / sample_count};
  }
  return delay.mean;
}

bool DiskScheduler::has_clients() const {
  return now_ < client_time_.load(std::memory_order_relaxed) + client_activity_timeout;
}

std::optional<double> DiskScheduler::get_enforced_rate(DiskResource resource) const {
  return has_clients() ? estimator_.get_rate(resource) : std::nullopt;
}

void DiskScheduler::charge_cost(SchedulingClass scheduling_class, DiskCost cost) {
  for (const DiskResource resource : disk_resources) {
    class_totals_[std::to_underlying(scheduling_class)].cost[resource] += cost[resource];
    const std::optional<double> rate = get_enforced_rate(resource);
    if (!rate) {
      continue;
    }
    const auto add_cost = [&](TimePoint time, double paced_rate) {
      return std::max(time, now_ - max_pacer_credit) + compute_service_time(cost[resource], paced_rate);
    };
    Pacer& pacer = pacers_[resource];
    pacer.limit_time = std::min(add_cost(pacer.limit_time, *rate), now_ + max_pacer_debt);
    if (scheduling_class != SchedulingClass::foreground) {
      pacer.floor_time = add_cost(pacer.floor_time, floor_fractions[resource] * *rate);
      // What exceeds the floor is no debt against it.
      pacer.floor_time = std::min(
          pacer.floor_time, now_ + compute_service_time(cost[resource], floor_fractions[resource] * *rate));
    }
    if (resource == DiskResource::operations) {
      commit_time_.store(pacer.limit_time - max_commit_lead, std::memory_order_relaxed);
    }
  }
}

void DiskScheduler::update_request_bytes() {
  std::uint64_t request_bytes = has_clients() ? sizer_.get_request_bytes() : RequestSizer::max_request_bytes;
  const std::optional<double> byte_rate = estimator_.get_rate(DiskResource::bytes);
  if (const std::optional<double> operation_rate = estimator_.get_rate(DiskResource::operations);
      byte_rate && operation_rate) {
    const auto min_bytes =
        static_cast<std::uint64_t>(*byte_rate / (bulk_operation_fraction * *operation_rate));
    request_bytes = std::clamp(std::bit_ceil(min_bytes), request_bytes, RequestSizer::max_request_bytes);
  }
  if (request_bytes != get_request_bytes()) {
    request_bytes_.store(request_bytes, std::memory_order_relaxed);
  }
}

TimePoint DiskScheduler::check_limits() {
  TimePoint admission_time = has_clients() ? estimator_.get_drain_end_time() : now_;
  for (const DiskResource resource : disk_resources) {
    const Pacer& pacer = pacers_[resource];
    if (const TimePoint time = std::min(pacer.limit_time, pacer.floor_time);
        now_ < time && get_enforced_rate(resource)) {
      estimator_.record_wait(now_, resource);
      admission_time = std::max(admission_time, time);
    }
  }
  return admission_time;
}

std::shared_ptr<DiskScheduler::Waiter> DiskScheduler::choose_waiter() const {
  const auto fits_window = [request_bytes = get_request_bytes()](const std::shared_ptr<Waiter>& waiter) {
    return waiter->request.window == nullptr || waiter->request.window->has_space(request_bytes);
  };
  const auto is_draining = [&](const std::shared_ptr<Waiter>& waiter) {
    return std::ranges::contains(draining_shards_, waiter->context.executor) && fits_window(waiter);
  };
  const auto find_waiter = [](const ClassQueue& queue, const auto& predicate) {
    const auto position = std::ranges::find_if(queue.waiters, predicate);
    return position == queue.waiters.end() ? nullptr : *position;
  };
  const ClassQueue& flushes = queues_[std::to_underlying(SchedulingClass::flush)];
  std::shared_ptr<Waiter> next = flush_waiter_count_ > 0 ? find_waiter(flushes, fits_window) : nullptr;
  for (const SchedulingClass scheduling_class : {SchedulingClass::flush, SchedulingClass::compaction}) {
    if (!next && !draining_shards_.empty()) {
      next = find_waiter(queues_[std::to_underlying(scheduling_class)], is_draining);
    }
  }
  if (next) {
    return next;
  }
  double min_virtual_time = std::numeric_limits<double>::infinity();
  for (const ClassQueue& queue : queues_) {
    if (auto waiter = queue.virtual_time < min_virtual_time ? find_waiter(queue, fits_window) : nullptr) {
      next = std::move(waiter);
      min_virtual_time = queue.virtual_time;
    }
  }
  return next;
}

void DiskScheduler::admit_waiters(Executor& executor, const Waiter* caller) {
  advance_time(executor);
  while (std::shared_ptr<Waiter> waiter = choose_waiter()) {
    const SchedulingClass scheduling_class = waiter->context.scheduling_class;
    const bool is_urgent = flush_waiter_count_ > 0 && scheduling_class == SchedulingClass::flush;
    if (const TimePoint admission_time = is_urgent ? now_ : check_limits(); now_ < admission_time) {
      return start_timer(executor, admission_time);
    }
    ClassQueue& queue = queues_[std::to_underlying(scheduling_class)];
    queue.waiters.erase(std::ranges::find(queue.waiters, waiter));
    const bool is_running = waiter.get() == caller;
    admit_waiter(queue, std::move(waiter), is_running);
  }
}

void DiskScheduler::admit_waiter(ClassQueue& queue, std::shared_ptr<Waiter> waiter, bool is_running) {
  const auto [cost, window, direction] = waiter->request;
  const std::size_t class_index = std::to_underlying(waiter->context.scheduling_class);
  virtual_time_ = std::max(virtual_time_, queue.virtual_time);
  queue.virtual_time =
      virtual_time_ + (static_cast<double>(cost.bytes + (cost.operations * operation_weight_bytes)) /
                       disk_weights[class_index]);
  class_totals_[class_index].wait_time += now_ - std::min(now_, waiter->start_time);
  if (waiter->is_charged) {
    charge_cost(waiter->context.scheduling_class, cost);
  }
  if (window != nullptr) {
    window->add_request(now_, cost.bytes);
  }
  if (is_running) {
    waiter->is_admitted = true;
    return;
  }
  Executor& executor = *waiter->context.executor;
  executor.post([waiter = std::move(waiter)] {
    waiter->is_admitted = true;
    waiter->admitted.notify_one();
  });
}

void DiskScheduler::start_timer(Executor& executor, TimePoint deadline) {
  if (now_ < timer_deadline_ && timer_deadline_ <= deadline) {
    return;
  }
  timer_deadline_ = deadline;
  executor.add_timer(deadline, [this, &executor] {
    const std::scoped_lock lock(mutex_);
    admit_waiters(executor);
  });
}

}  // namespace tabletdb
