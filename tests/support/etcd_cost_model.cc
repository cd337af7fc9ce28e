#include "tests/support/etcd_cost_model.h"

#include "topology/metadata_keys.h"

namespace tabletdb::test {

class EtcdCostModel::Store final : public topology::MetadataStore {
 public:
  Store(EtcdCostModel& model, Executor& executor, std::unique_ptr<MetadataStore> store)
      : model_(model), executor_(executor), store_(std::move(store)) {}

  Task<Result<std::optional<Bytes>>> get_value(std::string key, std::stop_token stop) override {
    CO_RETURN_IF_ERROR(co_await wait_for_work(model_.costs_.read, request_timeout, stop));
    co_return co_await store_->get_value(std::move(key), stop);
  }

  Task<Result<topology::Listing>> list_prefix(std::string prefix, std::stop_token stop) override {
    CO_RETURN_IF_ERROR(co_await wait_for_work(model_.costs_.read, request_timeout, stop));
    CO_ASSIGN_OR_RETURN(topology::Listing listing, co_await store_->list_prefix(std::move(prefix), stop));
    for (std::int64_t count = model_.count_records(listing.entries); count > 0; count -= page_record_count) {
      const Duration cost = model_.costs_.listed_record * std::min(count, page_record_count);
      CO_RETURN_IF_ERROR(co_await wait_for_work(cost, page_timeout, stop));
    }
    co_return listing;
  }

  Task<Result<topology::Revision>> commit(topology::Transaction transaction, std::stop_token stop) override {
    const Duration cost = model_.costs_.commit * model_.count_records(transaction.changes);
    CO_RETURN_IF_ERROR(co_await wait_for_work(cost, request_timeout, stop));
    co_return co_await store_->commit(std::move(transaction), stop);
  }

  // Events occupy the cores, but are not delayed.
  Task<Error> watch_prefix(std::string prefix, topology::Revision revision,
                           std::function<void(topology::Listing)> on_changes, std::stop_token stop) override {
    if (const Result<> created = co_await wait_for_work(model_.costs_.watch_creation, request_timeout, stop);
        !created) {
      co_return created.error();
    }
    const auto charge_events = [&](topology::Listing changes) {
      model_.schedule_work(executor_.get_time(),
                           model_.costs_.watch_event * model_.count_records(changes.entries));
      on_changes(std::move(changes));
    };
    co_return co_await store_->watch_prefix(std::move(prefix), revision, charge_events, stop);
  }

  Task<Result<>> compact_history(topology::Revision revision, std::stop_token stop) override {
    return store_->compact_history(revision, std::move(stop));
  }

 private:
  // As in topology/etcd_store.cc and topology/etcd_pager.cc.
  static constexpr Duration request_timeout = 2s;
  static constexpr Duration page_timeout = 30s;
  static constexpr std::int64_t page_record_count = 4096;

  Task<Result<>> wait_for_work(Duration cost, Duration timeout, std::stop_token stop) {
    const TimePoint deadline = executor_.get_deadline(timeout);
    const TimePoint end_time = model_.schedule_work(executor_.get_time(), cost);
    co_await sleep_until(std::min(end_time, deadline), stop);
    if (end_time > deadline) {
      co_return make_error(ErrorCode::timeout, "the simulated etcd is overloaded");
    }
    co_return check_stop(stop);
  }

  EtcdCostModel& model_;
  Executor& executor_;
  std::unique_ptr<MetadataStore> store_;
};

std::unique_ptr<topology::MetadataStore> EtcdCostModel::wrap_store(
    Runtime& runtime, std::unique_ptr<topology::MetadataStore> store) {
  return std::make_unique<Store>(*this, runtime.executor, std::move(store));
}

TimePoint EtcdCostModel::schedule_work(TimePoint now, Duration cost) {
  TimePoint start_time = now;
  if (core_idle_times_.size() >= costs_.core_count) {
    start_time = std::max(now, core_idle_times_.extract(core_idle_times_.begin()).value());
  }
  cpu_time_ += cost;
  max_queue_delay_ = std::max(max_queue_delay_, start_time - now);
  return *core_idle_times_.insert(start_time + cost);
}

std::int64_t EtcdCostModel::count_records(const std::vector<topology::KeyValue>& entries) const {
  std::int64_t count = 0;
  for (const topology::KeyValue& entry : entries) {
    count += entry.key.starts_with(topology::tablet_prefix) ? costs_.tablet_weight : 1;
  }
  return count;
}

}  // namespace tabletdb::test
