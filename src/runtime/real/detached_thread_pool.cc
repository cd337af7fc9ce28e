#include "runtime/real/detached_thread_pool.h"

#include <thread>

#include <pthread.h>
#include <sched.h>
#include <unistd.h>

namespace tabletdb::real {

namespace {

constexpr std::size_t max_pool_thread_count = 8;
constexpr Duration pool_thread_idle_timeout = 10s;
// Lets a cancelled task finish its call and clean up, unless the file system hangs.
constexpr Duration min_abandoned_call_age = 200ms;

}  // namespace

void DetachedThreadPool::submit_call(Executor::Callback function) {
  enqueue_call(std::make_shared<Call>(std::move(function)));
}

Task<Result<>> DetachedThreadPool::run_call(Executor::Callback function, std::stop_token stop) {
  const TaskContext context = co_await get_task_context();
  const TimePoint deadline = context.executor->get_deadline(min_abandoned_call_age);
  const auto call = std::make_shared<Call>(std::move(function), context.executor);
  if (!enqueue_call(call)) {
    abandon_call(call);
    co_return make_error(ErrorCode::io, "cannot start a thread for a file operation");
  }
  const auto has_ended = [&] { return call->has_ended; };
  co_await call->ended.wait_until(has_ended, stop);
  co_await call->ended.wait_until(has_ended, std::stop_token(), deadline);
  if (call->has_ended) {
    co_return {};
  }
  abandon_call(call);
  co_return check_stop(stop);
}

bool DetachedThreadPool::enqueue_call(std::shared_ptr<Call> call) {
  const std::scoped_lock lock(mutex_);
  calls_.push_back(std::move(call));
  call_added_.notify_one();
  if (thread_count_ < std::min(max_pool_thread_count, running_call_count_ + calls_.size())) {
    try {
      std::thread(&DetachedThreadPool::run_queued_calls, shared_from_this()).detach();
    } catch (const std::system_error&) {
      return thread_count_ > 0;
    }
    ++thread_count_;
  }
  return true;
}

void DetachedThreadPool::abandon_call(const std::shared_ptr<Call>& call) {
  const std::scoped_lock lock(mutex_);
  call->caller = nullptr;
  std::erase(calls_, call);
}

void DetachedThreadPool::run_queued_calls() {
  pthread_setname_np(pthread_self(), "remote-io");
  // The thread has inherited the one CPU of a pinned shard.
  if (cpu_set_t cpus; sched_getaffinity(getpid(), sizeof cpus, &cpus) == 0) {
    sched_setaffinity(0, sizeof cpus, &cpus);
  }
  std::unique_lock lock(mutex_);
  while (call_added_.wait_for(lock, pool_thread_idle_timeout, [this] { return !calls_.empty(); })) {
    const std::shared_ptr<Call> call = std::move(calls_.front());
    calls_.pop_front();
    ++running_call_count_;
    lock.unlock();
    std::exchange(call->function, nullptr)();
    lock.lock();
    --running_call_count_;
    if (call->caller != nullptr) {
      call->caller->post([call] {
        call->has_ended = true;
        call->ended.notify_all();
      });
    }
  }
  --thread_count_;
}

}  // namespace tabletdb::real
