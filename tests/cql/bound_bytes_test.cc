// Bound values that are not in their canonical form are read back as they were written.
#include "tests/cql/server_fixture.h"

namespace tabletdb::cql {
namespace {

TEST_F(Server, VarintKeyKeepsItsRedundantBytes) {
  const Bytes redundant = "\xff\x80";
  const Bytes list = serialize_integer(1) + encode_long_string(redundant);
  run_statement("CREATE TABLE k.u (p int, c varint, d frozen<list<varint>>, v int, PRIMARY KEY (p, c, d))");
  run_statement("UPDATE k.u SET v = 1 WHERE p = 1 AND c = ? AND d = [1]", {redundant});
  run_statement("UPDATE k.u SET v = 1 WHERE p = 2 AND c = 1 AND d = ?", {list});
  EXPECT_THAT(client.run_query("SELECT c FROM k.u WHERE p = 1 AND c = -128"),
              SucceedsWithSuffix(encode_long_string(redundant)));
  EXPECT_THAT(client.run_query("SELECT d FROM k.u WHERE p = 2"),
              SucceedsWithSuffix(encode_long_string(list)));
  run_statement("DELETE v FROM k.u WHERE p = 1 AND c = -128 AND d = [1]");
  run_statement("DELETE FROM k.u WHERE p = 2 AND c = 1 AND d = [-128]");
  EXPECT_THAT(client.run_query("SELECT count(*) FROM k.u"),
              SucceedsWithSuffix(serialize_integer<std::int64_t>(0)));
}

TEST_F(Server, ShortTupleGainsNullFieldsOnlyInAPartitionKey) {
  const Bytes tuple = encode_long_string(serialize_integer(0));
  run_statement(
      "CREATE TABLE k.u (p tuple<set<int>, int> PRIMARY KEY, v tuple<set<int>, int>, l list<tuple<set<int>, "
      "int>>)");
  run_statement("INSERT INTO k.u (p, v, l) VALUES (({}, null), ?, [({}, null)])", {tuple});
  for (const char* condition : {"p = ?", "token(p) = token(?)", "p IN (?, ({}, null))", "l CONTAINS ?"}) {
    EXPECT_THAT(client.run_query(
                    fmt::format("SELECT v FROM k.u WHERE {} AND v = ({{}}, null) ALLOW FILTERING", condition),
                    {tuple}),
                SucceedsWithSuffix(serialize_integer(1) + encode_long_string(tuple)))
        << condition;
  }
  run_statement("UPDATE k.u SET l = l - [?] WHERE p = ?", {tuple, tuple});
  EXPECT_THAT(client.run_query("SELECT l FROM k.u"),
              SucceedsWithSuffix(serialize_integer(1) + serialize_integer(-1)));
}

}  // namespace
}  // namespace tabletdb::cql
