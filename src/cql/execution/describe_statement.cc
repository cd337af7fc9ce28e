#include "cql/execution/error_mapping.h"
#include "cql/execution/result_memory.h"
#include "cql/execution/system_table_read.h"
#include "cql/limits.h"
#include "cql/system/schema_description.h"

namespace tabletdb::cql {

namespace {

// As in Cassandra, a prepared DESCRIBE uses the keyspace of the session that executes it.
class DescribeStatement final : public Statement {
 public:
  explicit DescribeStatement(ast::Describe syntax) : syntax_(std::move(syntax)) {
    metadata.result_columns = list_description_columns(syntax_);
  }

  Task<CqlResult<Response>> execute(const ExecutionContext& context) const override {
    // The response is counted as soon as it is built, so this only waits for the earlier ones to be read.
    ResultBudget::Reservation memory(context.output);
    CO_RETURN_IF_ERROR(
        co_await reserve_result_memory(context, memory, max_round_bytes, default_request_timeout));
    if (const auto completed = co_await complete_schema_listing(context.services); !completed) {
      co_return std::unexpected(map_read_error(completed.error()));
    }
    co_return catch_cql_error([&] {
      const Page page =
          describe_schema(syntax_, *context.services.catalog.get_view().get_snapshot(),
                          context.services.system_tables, context.session_keyspace, context.options);
      return encode_rows_result(metadata.result_columns, page, context.options.skips_metadata);
    });
  }

 private:
  ast::Describe syntax_;
};

}  // namespace

std::unique_ptr<Statement> create_statement(Analyzer& /*analyzer*/, const ast::Describe& syntax) {
  return std::make_unique<DescribeStatement>(syntax);
}

}  // namespace tabletdb::cql
