#include "backup/capture/exchange_planner.h"

namespace tabletdb::backup {

namespace {

// A mirror copies a whole capture, which is not worth it for a smaller part of that size.
constexpr std::uint64_t min_stranded_divisor = 2;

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

Task<Result<ExchangePlanner::Exchanges>> ExchangePlanner::free_stranded_files() {
  std::map<FileId, NodeId> stranded_pins = co_await uploads_.list_stranded_pins();
  const auto free_group = [&](const SpareGroup& group) -> Task<Result<>> {
    std::vector<const Capture*> members = group.captures;
    members.push_back(&group.spare);
    const bool can_mirror =
        !is_spare_lost(group) && std::ranges::none_of(group.captures, [this](const Capture* capture) {
          return uploads_.has_failed(capture->node);
        });
    for (const Capture* capture : members) {
      CO_ASSIGN_OR_RETURN(const Holding holding, co_await find_holding(*capture, stranded_pins));
      if (can_mirror &&
          holding.byte_count > capture->files.get_summary().total_bytes / min_stranded_divisor) {
        mirror_.start_mirror(collector_.get_manifest().tables[group.table_index].schema.id, group, *capture);
      }
      if (holding.byte_count > 0 && capture == &group.spare && !is_redundant(group)) {
        CO_RETURN_IF_ERROR(co_await add_urgent_files(group));
      }
    }
    co_return {};
  };
  const auto should_exchange = [this](const SpareGroup& group, const Capture& capture) -> Task<Result<bool>> {
    co_return mirror_.is_redundant(group.table_index, capture);
  };
  CO_RETURN_IF_ERROR(co_await collector_.visit_spare_groups(free_group));
  auto exchanges = co_await plan_exchanges(should_exchange);
  co_await clear_in_steps(stranded_pins);
  co_return exchanges;
}

Task<Result<ExchangePlanner::Exchanges>> ExchangePlanner::replace_lost_captures() {
  // One more fault would fail the backup of these ranges.
  const auto protect_range = [this](const SpareGroup& group) -> Task<Result<>> {
    if (uploads_.has_failed(group.spare.node) && !is_redundant(group)) {
      CO_RETURN_IF_ERROR(co_await add_urgent_files(group));
    }
    co_return {};
  };
  const auto should_exchange = [this](const SpareGroup& group, const Capture& capture) -> Task<Result<bool>> {
    CO_ASSIGN_OR_RETURN(const auto files, co_await capture.files.read_files());
    const auto is_lost = [this](const storage::FileInfo& file) {
      return !files_.is_stored(file.id) && !files_.is_pinned(file.id);
    };
    co_return !is_redundant(group) &&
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
  return uploads_.has_failed(group.spare.node) || is_redundant(group) ||
         lost_slots_.contains({group.table_index, group.spare.range, group.spare.slot});
}

}  // namespace tabletdb::backup
