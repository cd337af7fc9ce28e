#include "cql/analysis/schema_alteration.h"

#include "cql/system/schema_description.h"
#include "cql/system/schema_format.h"
#include "tests/cql/schema_fixture.h"

namespace tabletdb::cql {
namespace {

class SchemaAlteration : public SchemaFixture {
 protected:
  void apply_statement(std::string_view text) {
    const ast::Statement statement = parse_statement(text).value();
    if (const auto* table = std::get_if<ast::CreateTable>(&statement)) {
      schema.tables.push_back({.schema = build_table_schema("fleet", *table, schema.keyspace.user_types)});
    } else if (const auto* columns = std::get_if<ast::AlterColumns>(&statement)) {
      alter_columns(schema.tables.back().schema, *columns, schema.keyspace.user_types, 5);
    } else if (const auto* type = std::get_if<ast::CreateType>(&statement)) {
      create_user_type(schema.keyspace, *type);
    } else {
      alter_user_type(schema, std::get<ast::AlterType>(statement));
    }
  }

  CqlResult<> try_statement(std::string_view text) {
    return catch_cql_error([&] { apply_statement(text); });
  }

  topology::KeyspaceSchema schema{.keyspace = {.name = "fleet"}};
};

TEST_F(SchemaAlteration, RandomChangesNeverReuseAnIdAndKeepTheColumnOrder) {
  apply_statement("CREATE TABLE t (p int, c int, PRIMARY KEY (p, c))");
  const TableSchema& table = schema.tables[0].schema;
  Random random(1);
  std::map<std::string, ColumnId> live_ids;
  std::set<ColumnId> dropped_ids;
  for (int step = 0; step < 500; ++step) {
    const std::size_t number = random() % 8;
    const std::string name = fmt::format("v{}", number);
    if (const auto entry = live_ids.extract(name)) {
      apply_statement("ALTER TABLE t DROP " + name);
      dropped_ids.insert(entry.mapped());
    } else {
      apply_statement(fmt::format("ALTER TABLE t ADD {} int {}", name, number % 3 == 0 ? "STATIC" : ""));
      live_ids[name] = table.find_column(name)->id;
    }
    ASSERT_THAT(table.dropped_column_ids, testing::ElementsAreArray(dropped_ids));
    ASSERT_EQ(table.columns.size(), live_ids.size() + 2);
    for (const auto& [live_name, id] : live_ids) {
      ASSERT_EQ(table.find_column(id)->name, live_name);
      ASSERT_FALSE(dropped_ids.contains(id));
    }
    ASSERT_TRUE(std::ranges::is_sorted(
        table.columns, {}, [](const Column& column) { return std::pair(column.kind, column.name); }));
  }
}

TEST_F(SchemaAlteration, AlteredTypeEqualsOneCreatedWithItsFields) {
  const auto create_users = [&] {
    apply_statement("CREATE TYPE route (stops list<frozen<point>>, ends tuple<point, point>)");
    apply_statement(
        "CREATE TABLE t (p int, c frozen<point>, v point, w map<int, frozen<route>>, PRIMARY KEY (p, c))");
  };
  apply_statement("CREATE TYPE point (a int)");
  create_users();
  apply_statement("ALTER TYPE point ADD b text");
  apply_statement("ALTER TYPE point RENAME a TO b AND b TO a");
  const topology::KeyspaceSchema altered = std::exchange(schema, {.keyspace = {.name = "fleet"}});
  apply_statement("CREATE TYPE point (b int, a text)");
  create_users();
  EXPECT_EQ(altered.keyspace, schema.keyspace);
  EXPECT_EQ(altered.tables, schema.tables);
}

TEST_F(SchemaAlteration, ExponentialTypesEndAtTheSizeLimit) {
  apply_statement("CREATE TYPE t0 (a int)");
  for (int level = 1; level <= 10; ++level) {
    apply_statement(fmt::format("CREATE TYPE t{0} (a frozen<t{1}>, b frozen<t{1}>)", level, level - 1));
  }
  EXPECT_THAT(try_statement("CREATE TYPE u (a frozen<t10>, b frozen<t10>)"),
              FailsWithCql(CqlErrorCode::invalid, "limit of 4096"));
  EXPECT_THAT(try_statement("CREATE TABLE u (p int PRIMARY KEY, a t10, b t10, c t10, d t10, e t10, f t10)"),
              FailsWithCql(CqlErrorCode::invalid, "limit of 16384"));
  EXPECT_THAT(try_statement("ALTER TYPE t0 ADD b tuple<int, int>"),
              FailsWithCql(CqlErrorCode::invalid, "limit"));
}

TEST_F(SchemaAlteration, EverySystemTableIsRecreatedFromItsDescription) {
  for (const topology::TablePointer& table : system_tables.list_additional_tables()) {
    const std::string text = format_create_table(table->schema, false);
    const TableSchema copy = build_table_schema(table->schema.keyspace, parse_as<ast::CreateTable>(text));
    EXPECT_EQ(copy.columns, table->schema.columns);
    EXPECT_EQ(format_create_table(copy, false), text);
  }
}

TEST_F(SchemaAlteration, DescriptionResumesOnlyWithAValidStateOfTheSameSchema) {
  const auto describe_page = [&](std::optional<BytesView> paging_state) {
    return catch_cql_error([&] {
      return describe_schema(parse_as<ast::Describe>("DESC TABLES"), *view.get_snapshot(), system_tables, "",
                             {.page_size = 2, .paging_state = paging_state});
    });
  };
  const Page first = describe_page(std::nullopt).value();
  EXPECT_NE(describe_page(first.paging_state.value()).value().rows, first.rows);
  EXPECT_THAT(describe_page("x"), FailsWithCql(CqlErrorCode::invalid, "paging state"));
  create_table("CREATE TABLE t (p int PRIMARY KEY)");
  EXPECT_THAT(describe_page(*first.paging_state), FailsWithCql(CqlErrorCode::invalid, "schema has changed"));
}

}  // namespace
}  // namespace tabletdb::cql
