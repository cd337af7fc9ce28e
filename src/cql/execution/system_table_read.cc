#include "cql/execution/system_table_read.h"

#include "cql/execution/schema_refresher.h"
#include "cql/execution/size_estimates.h"
#include "cql/system/system_tables.h"

namespace tabletdb::cql {

Task<coordinator::RequestResult<>> complete_schema_listing(const ShardServices& services) {
  if (services.system_tables.get_truncated_tables().has_all_definitions()) {
    co_return {};
  }
  if (const Result<> refreshed = co_await services.schema_refresher.refresh_schema(); !refreshed) {
    const Error error{ErrorCode::unavailable,
                      "This node lacks the definition of a truncated table: " + refreshed.error().message};
    co_return std::unexpected(coordinator::RequestError{.error = error, .required_count = 1});
  }
  co_return {};
}

Task<coordinator::RequestResult<coordinator::ReconciledRead>> read_system_table(
    const ExecutionContext& context, const TableSchema& table, const ReadCommand& command,
    std::function<bool(ColumnId)> is_needed) {
  const ShardServices& services = context.services;
  ReadResult result;
  if (is_estimate_table(table)) {
    CO_ASSIGN_OR_RETURN(std::vector<SystemRow> rows,
                        co_await compute_estimate_rows(services, table, command));
    result = select_system_rows(table, std::move(rows), command);
  } else {
    if (table.keyspace == "system_schema") {
      CO_RETURN_IF_ERROR(co_await complete_schema_listing(services));
    }
    result = services.system_tables.read_table(*services.catalog.get_view().get_snapshot(), table, command,
                                               is_needed, context.client_session.hidden_peers);
  }
  co_return coordinator::ReconciledRead{pack_result(std::move(result), command.is_reversed)};
}

}  // namespace tabletdb::cql
