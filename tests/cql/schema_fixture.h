// A topology with the keyspace "fleet", for tests of analysis without a cluster.
#pragma once

#include "cql/analysis/modification_plan.h"
#include "cql/analysis/schema_definition.h"
#include "cql/analysis/select_plan.h"
#include "cql/execution/statement.h"
#include "cql/parser/parser.h"
#include "cql/system/system_tables.h"
#include "tests/cql/cql_test_support.h"

namespace tabletdb::cql {

class SchemaFixture : public testing::Test {
 protected:
  SchemaFixture() {
    view.apply(
        topology::TopologyUpdate{.keyspaces = {{.version = 1, .name = "fleet", .replication_factor = 1}}});
  }

  template <typename Syntax>
  static Syntax parse_as(std::string_view text) {
    auto statement = parse_statement(text);
    if (!statement) {
      throw CqlException(statement.error());
    }
    return std::get<Syntax>(*std::move(statement));
  }

  // Replaces a table of that name.
  const TableSchema& create_table(std::string_view text) {
    auto table = std::make_shared<topology::TableRecord>(
        1, topology::TableState::serving, build_table_schema("fleet", parse_as<ast::CreateTable>(text)));
    table->schema.id = {1, view.get_snapshot()->get_tables().size()};
    topology::TopologyUpdate update{.tables = {table}};
    if (const auto previous = view.get_snapshot()->find_table("fleet", table->schema.name)) {
      update.tables.push_back(
          std::make_shared<topology::TableRecord>(2, topology::TableState::dropped, previous->schema));
    }
    view.apply(update);
    return table->schema;
  }

  Analyzer create_analyzer() const { return {*view.get_snapshot(), system_tables, "fleet"}; }

  CqlResult<StatementPointer> compile_text(std::string_view text) const {
    Analyzer analyzer = create_analyzer();
    return compile_statement(analyzer, text);
  }

  SelectPlan plan_select(std::string_view text) const {
    Analyzer analyzer = create_analyzer();
    return analyze_select(analyzer, parse_as<ast::Select>(text));
  }

  void add_mutations(std::string_view text, WriteSet& writes, std::vector<ValueView> values = {}) const {
    Analyzer analyzer = create_analyzer();
    ModificationPlan(analyzer, parse_as<ast::Modification>(text))
        .add_mutations({values, now}, default_timestamp, writes);
  }

  static constexpr WallSeconds now{1'000'000s};
  static constexpr Timestamp default_timestamp = 77;
  topology::TopologyView view;
  SystemTables system_tables{NodeId{1, 1}};
};

}  // namespace tabletdb::cql
