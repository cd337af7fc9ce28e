// The methods of Catalog for the lifetime bound of a table.
#include "topology/catalog.h"

namespace tabletdb::topology {

Task<Result<TablePointer>> Catalog::refresh_table(TableId id, std::stop_token stop) {
  KeyValue entry{.key = format_key(table_prefix, id)};
  CO_ASSIGN_OR_RETURN(entry.value, co_await client_.get_value(entry.key, stop));
  if (entry.value && view_.get_snapshot()->find_table(id)) {
    CO_ASSIGN_OR_RETURN(auto record, decode_entry<TableRecord>(entry));
    // A drop reaches the view together with its successor.
    if (record.state != TableState::dropped) {
      if (record.version > view_.get_snapshot()->find_table(id)->version) {
        view_.apply(TopologyUpdate{.tables = {std::make_shared<TableRecord>(std::move(record))}});
      }
      co_return view_.get_snapshot()->find_table(id);
    }
  }
  co_return make_error(ErrorCode::not_found, "table {} does not exist", id);
}

Task<Result<>> Catalog::raise_lifetime_bound(TableId id, Lifetime lifetime, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto lock, co_await lifetime_bound_lock_.acquire(1, stop));
  if (const TablePointer table = view_.get_snapshot()->find_table(id);
      table && table->lifetime_bound >= lifetime) {
    co_return {};
  }
  const auto raise_bound = [lifetime](TableRecord& table) -> Result<> {
    if (table.lifetime_bound >= lifetime) {
      return make_error(ErrorCode::already_exists, "another coordinator has raised the lifetime bound");
    }
    table.min_lifetime_bound = std::min(table.min_lifetime_bound, table.lifetime_bound);
    table.lifetime_bound = choose_lifetime_bound(lifetime, table.schema.options.default_ttl);
    return {};
  };
  runtime_.sync_points.mark("topology.lifetime_bound_raised");
  const Result<> result = co_await update_table(id, raise_bound, stop);
  if (result || result.error().code != ErrorCode::already_exists) {
    co_return result;
  }
  CO_RETURN_IF_ERROR(co_await refresh_table(id, stop));
  co_return {};
}

}  // namespace tabletdb::topology
