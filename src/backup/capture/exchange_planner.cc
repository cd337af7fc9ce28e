#include "backup/capture/exchange_planner.h"

namespace tabletdb::backup {

namespace {

constexpr Duration mirror_failure_duration = 5s;
constexpr Duration release_settling_duration = 10s;
constexpr Duration max_replacement_interval = 10min;

// The destructor would stall the shard.
Task<> clear_in_steps(std::map<FileId, NodeId>& nodes_by_file) {
  for (; !nodes_by_file.empty(); nodes_by_file.erase(nodes_by_file.begin())) {
    co_await maybe_yield();
  }
}

}  // namespace

Task<Result<ExchangePlanner::Exchanges>> ExchangePlanner::relieve_slow_nodes() {
  std::map<FileId, NodeId> slow_pins = co_await uploads_.list_slow_pins();
  const auto should_exchange = [&](const SpareGroup& group, const Capture& capture) -> Task<Result<bool>> {
    CO_ASSIGN_OR_RETURN(const Holding holding, co_await find_holding(capture, slow_pins));
    co_return holding.byte_count > 0 && !is_spare_lost(group) &&
        uploads_.get_forecast().try_move_work(holding.node, holding.byte_count, group.spare.node,
                                              group.spare.files.get_summary().total_bytes);
  };
  auto exchanges = co_await plan_exchanges(should_exchange);
  co_await clear_in_steps(slow_pins);
  co_return exchanges;
}

bool ExchangePlanner::has_unmirrored_files() const {
  return uploads_.has_stranded_files() &&
         context_.get_time() < mirror_.get_failure_time() + mirror_failure_duration;
}

bool ExchangePlanner::should_replace_released_captures() const {
  return mirror_.get_release_time() >= replacement_time_ &&
         context_.get_time() >= std::min(mirror_.get_release_time() + release_settling_duration,
                                         replacement_time_ + max_replacement_interval);
}

Task<Result<ExchangePlanner::Exchanges>> ExchangePlanner::replace_released_captures() {
  if (mirror_.get_release_time() < std::exchange(replacement_time_, context_.get_time())) {
    co_return Exchanges();
  }
  const auto should_exchange = [this](const SpareGroup& group, const Capture& capture) -> Task<Result<bool>> {
    co_return mirror_.is_released(group.table_index, capture) && !is_spare_lost(group);
  };
  co_return co_await plan_exchanges(should_exchange);
}

Task<Result<>> ExchangePlanner::prioritize_stranded_ranges() {
  std::map<FileId, NodeId> stranded_pins = co_await uploads_.list_stranded_pins();
  const auto prioritize_group = [&](const SpareGroup& group) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(const Holding holding, co_await find_holding(group.spare, stranded_pins));
    if (holding.byte_count > 0 && !is_spare_released(group)) {
      CO_RETURN_IF_ERROR(co_await add_urgent_files(group));
    }
    co_return {};
  };
  const Result<> result = co_await collector_.visit_spare_groups(prioritize_group);
  co_await clear_in_steps(stranded_pins);
  co_return result;
}

Task<Result<ExchangePlanner::Exchanges>> ExchangePlanner::replace_lost_captures() {
  // One more fault would fail the backup of these ranges.
  const auto protect_range = [this](const SpareGroup& group) -> Task<Result<>> {
    if (uploads_.has_failed(group.spare.node) && !is_spare_released(group)) {
      CO_RETURN_IF_ERROR(co_await add_urgent_files(group));
    }
    co_return {};
  };
  const auto should_exchange = [this](const SpareGroup& group, const Capture& capture) -> Task<Result<bool>> {
    CO_ASSIGN_OR_RETURN(const auto files, co_await capture.files.read_files());
    const auto is_lost = [this](const storage::FileInfo& file) {
      return !files_.is_stored(file.id) && !files_.is_pinned(file.id);
    };
    co_return !is_spare_released(group) && !mirror_.is_released(group.table_index, capture) &&
        !lost_slots_.contains({group.table_index, group.spare.range, group.spare.slot}) &&
        std::ranges::any_of(files, is_lost);
  };
  CO_RETURN_IF_ERROR(co_await collector_.visit_spare_groups(protect_range));
  CO_ASSIGN_OR_RETURN(Exchanges exchanges, co_await plan_exchanges(should_exchange));
  for (const CaptureExchange& exchange : exchanges) {
    lost_slots_.emplace(exchange.table_index, exchange.capture.range, exchange.capture.slot);
  }
  co_return exchanges;
}

Task<Result<ExchangePlanner::Exchanges>> ExchangePlanner::plan_exchanges(ExchangePredicate should_exchange) {
  Exchanges exchanges;
  std::set<const Capture*> exchanged_captures;
  const auto plan_group = [&](const SpareGroup& group) -> Task<Result<>> {
    if (std::ranges::contains(group.captures, group.spare.slot, &Capture::slot)) {
      co_return {};
    }
    for (const Capture* capture : group.captures) {
      if (capture->range != group.spare.range || capture->basis != group.spare.basis ||
          !capture->late_file_indexes.empty() || exchanged_captures.contains(capture)) {
        continue;
      }
      CO_ASSIGN_OR_RETURN(const bool is_accepted, co_await should_exchange(group, *capture));
      if (is_accepted) {
        exchanged_captures.insert(capture);
        exchanges.push_back({group.table_index, *capture, group.spare});
        break;
      }
    }
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await collector_.visit_spare_groups(plan_group));
  co_return exchanges;
}

Task<Result<>> ExchangePlanner::add_urgent_files(const SpareGroup& group) {
  for (const Capture* capture : group.captures) {
    CO_ASSIGN_OR_RETURN(const auto files, co_await capture->files.read_files());
    for (const storage::FileInfo& file : files) {
      if (!files_.is_stored(file.id) && urgent_files_.add_file(file)) {
        uploads_.request_pin_review();
      }
    }
  }
  co_return {};
}

Task<Result<ExchangePlanner::Holding>> ExchangePlanner::find_holding(
    const Capture& capture, const std::map<FileId, NodeId>& nodes_by_file) {
  CO_ASSIGN_OR_RETURN(const auto files, co_await capture.files.read_files());
  Holding holding;
  for (const storage::FileInfo& file : files) {
    if (const auto pin = nodes_by_file.find(file.id); pin != nodes_by_file.end()) {
      holding = {pin->second, holding.byte_count + file.size_bytes};
    }
  }
  co_return holding;
}

bool ExchangePlanner::is_spare_lost(const SpareGroup& group) const {
  return uploads_.has_failed(group.spare.node) || is_spare_released(group) ||
         lost_slots_.contains({group.table_index, group.spare.range, group.spare.slot});
}

}  // namespace tabletdb::backup
