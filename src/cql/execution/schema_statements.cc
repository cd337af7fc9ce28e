#include <functional>

#include "cql/analysis/schema_definition.h"
#include "cql/analysis/table_options.h"
#include "cql/execution/error_mapping.h"
#include "cql/execution/schema_synchronizer.h"
#include "cql/execution/statement.h"

namespace tabletdb::cql {

namespace {

class UseStatement final : public Statement {
 public:
  explicit UseStatement(std::string keyspace) : keyspace_(std::move(keyspace)) {}

  Task<CqlResult<Response>> execute(const ExecutionContext& context) const override {
    context.session_keyspace = keyspace_;
    co_return encode_keyspace_result(keyspace_);
  }

 private:
  std::string keyspace_;
};

// Resolves its names only when it runs, against the stored schema: a conditional statement must not
// succeed as a no-op because the shard's view is behind.
class SchemaStatement final : public Statement {
 public:
  using Action = std::function<Task<Result<>>(topology::Catalog&)>;

  SchemaStatement(SchemaChange change, bool is_conditional, Action action)
      : change_(std::move(change)), is_conditional_(is_conditional), action_(std::move(action)) {
    check_keyspace_writable(change_.keyspace);
  }

  Task<CqlResult<Response>> execute(const ExecutionContext& context) const override {
    topology::Catalog& catalog = context.services.catalog;
    if (const Result<> refreshed = co_await catalog.refresh_schema({}); !refreshed) {
      co_return std::unexpected(map_error({ErrorCode::unavailable, refreshed.error().message}));
    }
    const std::shared_ptr<const topology::Topology> previous = catalog.get_view().get_snapshot();
    const Result<> result = co_await action_(catalog);
    const ErrorCode no_op_code =
        change_.kind == SchemaChangeKind::created ? ErrorCode::already_exists : ErrorCode::not_found;
    if (!result && !(is_conditional_ && result.error().code == no_op_code)) {
      co_return std::unexpected(map_error(result.error()));
    }
    // Also after a no-op, which can be the retry of a statement that ended before it got here.
    if (const Result<> published = co_await context.services.schema_synchronizer.publish_change(previous);
        !published) {
      co_return std::unexpected(map_error(published.error()));
    }
    co_return result ? encode_schema_change_result(change_) : encode_void_result();
  }

 private:
  [[nodiscard]] CqlError map_error(Error error) const {
    if (error.code == ErrorCode::already_exists) {
      CqlError mapped{CqlErrorCode::already_exists, std::move(error.message)};
      ByteWriter writer(mapped.details);
      write_string(writer, change_.keyspace);
      write_string(writer, change_.table.value_or(""));
      return mapped;
    }
    if (error.code == ErrorCode::not_found || error.code == ErrorCode::conflict) {
      return {CqlErrorCode::invalid, std::move(error.message)};
    }
    return map_write_error({.error = std::move(error), .required_count = 1}, WriteType::simple);
  }

  SchemaChange change_;
  bool is_conditional_;
  Action action_;
};

Result<TableId> find_table_id(topology::Catalog& catalog, const SchemaChange& change) {
  const auto table = catalog.get_view().get_snapshot()->find_table(change.keyspace, *change.table);
  if (!table) {
    return make_error(ErrorCode::not_found, "Table {}.{} does not exist", change.keyspace, *change.table);
  }
  return table->schema.id;
}

}  // namespace

std::unique_ptr<Statement> create_statement(Analyzer& analyzer, const ast::Use& syntax) {
  analyzer.check_keyspace_exists(syntax.keyspace);
  return std::make_unique<UseStatement>(syntax.keyspace);
}

std::unique_ptr<Statement> create_statement(Analyzer& /*analyzer*/, const ast::CreateKeyspace& syntax) {
  return std::make_unique<SchemaStatement>(
      SchemaChange{SchemaChangeKind::created, syntax.name}, syntax.is_conditional,
      [keyspace = build_keyspace_record(syntax)](topology::Catalog& catalog) {
        return catalog.create_keyspace(keyspace, {});
      });
}

std::unique_ptr<Statement> create_statement(Analyzer& /*analyzer*/, const ast::AlterKeyspace& syntax) {
  topology::KeyspaceRecord validated_keyspace;  // So that `update` cannot throw.
  apply_keyspace_options(validated_keyspace, syntax.properties);
  const auto update = [properties = syntax.properties](topology::KeyspaceRecord& keyspace) -> Result<> {
    apply_keyspace_options(keyspace, properties);
    return {};
  };
  return std::make_unique<SchemaStatement>(SchemaChange{SchemaChangeKind::updated, syntax.name},
                                           syntax.is_conditional,
                                           [name = syntax.name, update](topology::Catalog& catalog) {
                                             return catalog.update_keyspace(name, update, {});
                                           });
}

std::unique_ptr<Statement> create_statement(Analyzer& /*analyzer*/, const ast::DropKeyspace& syntax) {
  return std::make_unique<SchemaStatement>(
      SchemaChange{SchemaChangeKind::dropped, syntax.name}, syntax.is_conditional,
      [name = syntax.name](topology::Catalog& catalog) { return catalog.drop_keyspace(name, {}); });
}

std::unique_ptr<Statement> create_statement(Analyzer& analyzer, const ast::CreateTable& syntax) {
  const TableSchema schema = build_table_schema(analyzer.resolve_keyspace_name(syntax.table), syntax);
  for (const Column& column : schema.columns) {
    if (!column.type.parameters.empty()) {
      throw_unsupported(fmt::format("collections (column {} has type {})", column.name, column.type));
    }
  }
  return std::make_unique<SchemaStatement>(
      SchemaChange{SchemaChangeKind::created, schema.keyspace, schema.name}, syntax.is_conditional,
      [schema](topology::Catalog& catalog) -> Task<Result<>> {
        CO_RETURN_IF_ERROR(co_await catalog.create_table(schema, topology::TableState::serving, {}, {}));
        co_return {};
      });
}

std::unique_ptr<Statement> create_statement(Analyzer& analyzer, const ast::AlterTable& syntax) {
  const SchemaChange change{SchemaChangeKind::updated, analyzer.resolve_keyspace_name(syntax.table),
                            syntax.table.name};
  // Whether the options are valid does not depend on their previous values, so `update` cannot throw.
  TableOptions validated_options;
  apply_table_options(validated_options, syntax.properties);
  const auto update = [properties = syntax.properties](topology::TableRecord& table) -> Result<> {
    TableOptions& options = table.schema.options;
    const std::uint32_t initial_count = options.initial_tablet_count;
    apply_table_options(options, properties);
    if (options.initial_tablet_count != initial_count) {
      return make_error(ErrorCode::invalid_argument,
                        "The tablets option initial_count cannot change from {} to {}", initial_count,
                        options.initial_tablet_count);
    }
    return {};
  };
  return std::make_unique<SchemaStatement>(
      change, syntax.is_conditional, [change, update](topology::Catalog& catalog) -> Task<Result<>> {
        CO_ASSIGN_OR_RETURN(const TableId table, find_table_id(catalog, change));
        co_return co_await catalog.update_table(table, update, {});
      });
}

std::unique_ptr<Statement> create_statement(Analyzer& analyzer, const ast::DropTable& syntax) {
  const SchemaChange change{SchemaChangeKind::dropped, analyzer.resolve_keyspace_name(syntax.table),
                            syntax.table.name};
  return std::make_unique<SchemaStatement>(
      change, syntax.is_conditional, [change](topology::Catalog& catalog) -> Task<Result<>> {
        CO_ASSIGN_OR_RETURN(const TableId table, find_table_id(catalog, change));
        co_return co_await catalog.drop_table(table, {});
      });
}

// The table gets a new id, which drivers see as an update of its schema.
std::unique_ptr<Statement> create_statement(Analyzer& analyzer, const ast::Truncate& syntax) {
  const SchemaChange change{SchemaChangeKind::updated, analyzer.resolve_keyspace_name(syntax.table),
                            syntax.table.name};
  return std::make_unique<SchemaStatement>(
      change, false, [change](topology::Catalog& catalog) -> Task<Result<>> {
        CO_ASSIGN_OR_RETURN(const TableId table, find_table_id(catalog, change));
        co_return co_await catalog.truncate_table(table, {});
      });
}

}  // namespace tabletdb::cql
