// The ids of prepared statements across user-defined types that are dropped and created again.
#include "tests/cql/server_fixture.h"

namespace tabletdb::cql {
namespace {

// The parameter is true if the types are dropped with their keyspace.
class RecreatedType : public Server, public testing::WithParamInterface<bool> {
 protected:
  // Replaces the types `item` and `cargo`, and returns the id of a statement that binds a `cargo`.
  Bytes prepare_after(const std::vector<std::string>& statements) {
    if (GetParam()) {
      run_statement("DROP KEYSPACE k");
      run_statement(
          "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
    }
    for (const char* statement :
         {"USE k", "DROP TABLE IF EXISTS u", "DROP TYPE IF EXISTS cargo", "DROP TYPE IF EXISTS item"}) {
      run_statement(statement);
    }
    for (const std::string& statement : statements) {
      run_statement(statement);
    }
    run_statement(
        "CREATE TABLE u (p int PRIMARY KEY, v list<frozen<cargo>>) WITH tablets = {'initial_count': 1}");
    return prepare_insert();
  }

  // Binds a list with one `cargo`, which has `field_count` fields of 4 bytes.
  CqlResult<Bytes> execute_insert(const Bytes& id, int field_count) {
    Bytes fields;
    for (int index = 0; index < field_count; ++index) {
      fields += encode_long_string(serialize_integer(42));
    }
    client.send_frames(Opcode::execute,
                       serialize_integer<std::uint16_t>(16) + id +
                           encode_parameters({serialize_integer(1) + encode_long_string(fields)}));
    return client.receive_response();
  }

  Bytes prepare_insert() {
    client.send_frames(Opcode::prepare, encode_long_string("INSERT INTO u (p, v) VALUES (1, ?)"));
    return client.receive_response().value().substr(6, 16);
  }

  const std::string creation = "CREATE TYPE cargo (a int)";
};

TEST_P(RecreatedType, HasAnotherIdForAnotherAddedField) {
  const std::vector<std::vector<std::string>> variants{
      {creation, "ALTER TYPE cargo ADD b int"},
      {creation, "ALTER TYPE cargo ADD b float"},
      {creation, "ALTER TYPE cargo ADD c int"},
      {"CREATE TYPE item (x int)", creation, "ALTER TYPE cargo ADD b frozen<item>",
       "ALTER TYPE item ADD y int"},
      {"CREATE TYPE item (x int)", creation, "ALTER TYPE cargo ADD b frozen<item>",
       "ALTER TYPE item ADD y float"},
      {"CREATE TYPE item (x float)", creation, "ALTER TYPE cargo ADD b frozen<item>"}};
  std::map<Bytes, std::vector<std::string>> variants_by_id;
  for (const auto& variant : variants) {
    EXPECT_TRUE(variants_by_id.emplace(prepare_after(variant), variant).second) << variant.back();
  }
  for (const auto& [id, variant] : variants_by_id) {
    EXPECT_EQ(prepare_after(variant), id) << variant.back();
  }
}

TEST_P(RecreatedType, KeepsItsIdAsACopyOrAfterTheSameAlterations) {
  const std::vector<std::string> alterations{creation, "ALTER TYPE cargo ADD b int",
                                             "ALTER TYPE cargo RENAME b TO c"};
  const Bytes id = prepare_after(alterations);
  EXPECT_EQ(prepare_after({"CREATE TYPE cargo (a int, c int)"}), id);
  EXPECT_EQ(prepare_after(alterations), id);
}

TEST_P(RecreatedType, AcceptsTheFormerIdWithoutTheContradictedField) {
  const Bytes dropped_id = prepare_after({creation, "ALTER TYPE cargo ADD b int"});
  for (const char* field : {"c int", "b float"}) {
    SCOPED_TRACE(field);
    const Bytes id = prepare_after({creation});
    run_statement(fmt::format("ALTER TYPE cargo ADD {}", field));
    EXPECT_THAT(execute_insert(id, 1), SucceedsWithSuffix(""));
    EXPECT_THAT(client.run_query("SELECT to_json(v) FROM u"),
                SucceedsWithSuffix(fmt::format(R"([{{"a": 42, "{}": null}}])", field[0])));
    EXPECT_THAT(execute_insert(dropped_id, 2), FailsWithCql(CqlErrorCode::unprepared, "other variables"));
    run_statement("ALTER TYPE cargo ADD d int");
    EXPECT_THAT(execute_insert(prepare_insert(), 3), SucceedsWithSuffix(""));
    EXPECT_THAT(execute_insert(id, 1), SucceedsWithSuffix(""));
    EXPECT_THAT(execute_insert(dropped_id, 2), FailsWithCql(CqlErrorCode::invalid, "have other types"));
  }
}

TEST_P(RecreatedType, NeverGetsTheIdOfAnEvictedDefinition) {
  const Bytes id = prepare_after({creation, "ALTER TYPE cargo ADD b int"});
  for (int round = 0; round < 12; ++round) {  // Together they exceed the limit of a keyspace record.
    std::string fields;
    for (int index = 0; index < 500; ++index) {
      fields += fmt::format("f{}_{:040} int, ", round, index);
    }
    prepare_after({fmt::format("CREATE TYPE cargo ({} z int)", fields)});
  }
  EXPECT_NE(prepare_after({creation, "ALTER TYPE cargo ADD b float"}), id);
}

INSTANTIATE_TEST_SUITE_P(PreparedId, RecreatedType, testing::Bool());

}  // namespace
}  // namespace tabletdb::cql
