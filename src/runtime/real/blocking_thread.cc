#include "runtime/real/blocking_thread.h"

#include <pthread.h>

namespace tabletdb::real {

BlockingThread::BlockingThread() : thread_(std::bind_front(&BlockingThread::run_jobs, this)) {}

void BlockingThread::submit(Executor::Callback job) {
  {
    const std::scoped_lock lock(mutex_);
    jobs_.push_back(std::move(job));
  }
  job_added_.notify_one();
}

void BlockingThread::run_jobs(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "blocking-io");
  while (true) {
    std::unique_lock lock(mutex_);
    if (!job_added_.wait(lock, stop, [this] { return !jobs_.empty(); })) {
      return;
    }
    Executor::Callback job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job();
  }
}

}  // namespace tabletdb::real
