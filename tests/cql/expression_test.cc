// The expected values are those of Apache Cassandra 5.0.

#include <gmock/gmock.h>

#include "cql/functions/value_generator.h"
#include "cql/values/json.h"
#include "model/reconcile.h"
#include "tests/cql/schema_fixture.h"

namespace tabletdb::cql {
namespace {

using testing::HasSubstr;

class Expressions : public SchemaFixture {
 protected:
  const TableSchema& table = create_table(
      "CREATE TABLE t (k int PRIMARY KEY, i int, b bigint, d double, n decimal, l list<int>, m map<text, "
      "int>)");
  Random random{1};
  ValueGenerator generator{1'700'000'000'123'456, random};
  const EvaluationContext context{.now = now, .generator = &generator};

  // The result in JSON.
  CqlResult<std::string> try_evaluate_selector(const std::string& text, const Partition& partition) {
    return catch_cql_error([&] {
      Analyzer analyzer = create_analyzer();
      const auto select = parse_as<ast::Select>("SELECT " + text + " FROM t");
      const Expression expression = analyze_selector(analyzer, table, select.selectors.front().term);
      const RowView row{partition, partition.rows.empty() ? nullptr : &partition.rows.front()};
      EvaluationContext row_context = context;
      row_context.row = &row;
      Bytes buffer;
      const ValueView value = evaluate_expression(expression, row_context, buffer);
      // As in Cassandra, the TTLs of a collection can be null, which a client cannot send.
      EXPECT_TRUE(!value.is_present() || text.contains("ttl(l)") ||
                  validate_value(expression.type, value.bytes))
          << text;
      return format_json(expression.type, value);
    });
  }

  // The result in JSON, or the error message.
  std::string evaluate_selector(const std::string& text, const Partition& partition = {}) {
    const CqlResult<std::string> result = try_evaluate_selector(text, partition);
    return result ? *result : result.error().message;
  }

  void expect_results(std::initializer_list<std::pair<std::string, std::string>> cases) {
    for (const auto& [text, expected] : cases) {
      EXPECT_EQ(evaluate_selector(text), expected) << text;
    }
  }

  Partition build_update(const std::string& assignments, Timestamp timestamp) {
    Analyzer analyzer = create_analyzer();
    WriteSet writes;
    ModificationPlan(analyzer, parse_as<ast::Modification>("UPDATE t SET " + assignments + " WHERE k = 0"))
        .add_mutations(context, timestamp, writes);
    return writes.get_mutations().front().partition;
  }

  std::string read_live_value(const std::string& selector, Partition partition) {
    remove_dead_data(partition, now);
    return evaluate_selector(selector, partition);
  }
};

TEST_F(Expressions, ArithmeticFollowsJava) {
  expect_results({{"1 + 2 * 3 -4", "3"},
                  {"(1 + 2) * -(3)", "-9"},
                  {"2147483647 + 1", "-2147483648"},
                  {"-9223372036854775808 / -1", "-9223372036854775808"},
                  {"(tinyint) 127 + (tinyint) 1", "-128"},
                  {"-7 % 3", "-1"},
                  {"1 / 2.0", "0.5"},
                  {"(decimal) 1.50 / 7", "0.21428571428571428571428571428571"},
                  {"100 % (decimal) 1.50", "1.00"},
                  {"(bigint) 9007199254740993 + (decimal) 0.5", "9007199254740993.5"},
                  {"'a' + 'b'", R"("ab")"},
                  {"1 + i", "null"},
                  {"1 / 0", "The operation 'int / int' failed: division by zero"}});
}

TEST_F(Expressions, LiteralOperandsTakeTheTypeOfTheReceiver) {
  const Partition partition = build_update("b = 2147483647 + 1, d = 7 / 2, i = 7 / 2", 1);
  EXPECT_EQ(evaluate_selector("(b, d, i)", partition), "[2147483648, 3.5, 3]");
}

TEST_F(Expressions, CastsAndMathFunctions) {
  expect_results({{"cast((double) 1e300 AS int)", "2147483647"},
                  {"cast((int) 300 AS tinyint)", "44"},
                  {"cast((decimal) 1e2000000000 AS bigint)", "0"},
                  {"cast((float) 1.1 AS decimal)", "1.1"},
                  {"cast((timestamp) 0 AS text)", R"("1970-01-01T00:00:00.000Z")"},
                  {"round(-2.5)", "-2.0"},
                  {"round((decimal) -2.5)", "-3"},
                  {"abs(-2147483648)", "-2147483648"},
                  {"exp((decimal) 1.5)", "4.4816890703380648226020554601193"},
                  {"log10((varint) 1000)", "3"},
                  {"blob_as_int(intAsBlob(5))", "5"}});
}

TEST_F(Expressions, TimeFunctions) {
  expect_results({{"toUnixTimestamp(now())", "1700000000123"},
                  {"current_date()", R"("2023-11-14")"},
                  {"minTimeuuid(0)", R"("13814000-1dd2-11b2-8080-808080808080")"},
                  {"max_timeuuid(0)", R"("1381670f-1dd2-11b2-7f7f-7f7f7f7f7f7f")"},
                  {"(date) '2024-03-31' - 1mo", R"("2024-02-29")"},
                  {"(date) '1960-05-31' + 1y1mo1d", R"("1961-07-01")"},
                  {"floor((timestamp) '2020-08-20 10:11', 3mo)", R"("2020-07-01 00:00:00.000Z")"},
                  {"floor((time) '10:11:12', 5m)", R"("10:10:00.000000000")"}});
  const DataType type{TypeKind::timeuuid};
  const Bytes earlier = generator.generate_time_uuid();
  EXPECT_LT(get_sort_key(type, earlier), get_sort_key(type, generator.generate_time_uuid()));
}

TEST_F(Expressions, DatesBeforeTheEpochAreRoundedAsInCassandra) {
  expect_results({{"to_date((timestamp) -1)", R"("1970-01-01")"},
                  {"to_date((timestamp) -86399000)", R"("1970-01-01")"},
                  {"to_date((timestamp) -86399999)", R"("1969-12-31")"}});
}

TEST_F(Expressions, CollectionFunctionsAndSelections) {
  expect_results({{"(set<int>) {3, -1, 3}", "[-1, 3]"},
                  {"map_values({'b': 1, 'a': 2})", "[2, 1]"},
                  {"collection_count([1, 1])", "2"},
                  {"collection_avg([1, 4])", "2"},
                  {"collection_min({'b', 'a'})", R"("a")"},
                  {"((set<int>) {1, 2, 3, 4})[2..3]", "[2, 3]"},
                  {"((map<int, int>) {1: 2})[..0]", "null"},
                  {"((frozen<map<int, int>>) {1: 2})[..0]", "{}"}});
}

TEST_F(Expressions, ResultColumnNames) {
  const SelectPlan plan = plan_select(
      "SELECT cast(cast(i AS int) AS int), cast(i AS text), m['a'..], -(i+1), toDate(now()) FROM t");
  std::vector<std::string> names;
  for (const auto& selector : plan.selectors) {
    names.push_back(selector.name);
  }
  EXPECT_THAT(names, testing::ElementsAre("i", "cast(i as text)", "m['a'..]", "-(i + 1)",
                                          "system.todate(system.now())"));
}

TEST_F(Expressions, ErrorsNameTheCause) {
  std::string chain = "i";
  for (int count = 0; count < 10'000; ++count) {
    chain += " + 1";
  }
  const std::pair<std::string, std::string> cases[] = {
      {chain, "limit of 128 nested operators"},
      {std::string(100, '[') + "i", "nesting depth limit"},
      {"(decimal) 1e2000000000 + 1", "digits, but the limit is"},
      {"(decimal) 1e2000000000 * (decimal) 1e2000000000", "does not fit in 32 bits"},
      {"exp((decimal) 1e9)", "must be between"},
      {"distance(i)", "user-defined functions"},
      {"fleet.distance(i)", "user-defined functions"},
      {"toDate(?)", "add a type hint"},
      {"(vector<text, 2>) null", "vectors of text"},
      {"(list<list<int>>) null", "Non-frozen collections"},
      {"(set<duration>) null", "Durations"},
      {"(list<int>) [null]", "null or empty element"}};
  for (const auto& [text, message] : cases) {
    EXPECT_THAT(evaluate_selector(text), HasSubstr(message));
  }
  EXPECT_THAT(compile_text("UPDATE t SET b = b + 1 WHERE k = 0").error().message, HasSubstr("counters"));
}

// Replaces each '$' of a random pattern with a random term.
std::string generate_term(Random& random, int depth) {
  constexpr auto leaves = std::to_array<std::string_view>({"i",
                                                           "n",
                                                           "l",
                                                           "m",
                                                           "d",
                                                           "0",
                                                           "-1",
                                                           "'a'",
                                                           "''",
                                                           "0x",
                                                           "0x80000000",
                                                           "-9223372036854775808",
                                                           "NaN",
                                                           "1e308",
                                                           "null",
                                                           "1mo",
                                                           "-2000000000d",
                                                           "1ms",
                                                           "now()",
                                                           "(decimal) 1e-2000000000",
                                                           "(varint) -128",
                                                           "(date) 0",
                                                           "(time) 5",
                                                           "(timestamp) -9223372036854775808",
                                                           "(timestamp) 9223372036854775807",
                                                           "blobAsInt(0x)",
                                                           "ttl(l)",
                                                           "writetime(m['a'..])"});
  constexpr auto patterns = std::to_array<std::string_view>({"($ + $)",
                                                             "($ - $)",
                                                             "($ * $)",
                                                             "($ / $)",
                                                             "($ % $)",
                                                             "-($)",
                                                             "[$, $]",
                                                             "{$, $}",
                                                             "{$: $}",
                                                             "($, $)",
                                                             "$[$]",
                                                             "$[$..]",
                                                             "(blob) $",
                                                             "(varint) $",
                                                             "(time) $",
                                                             "(date) $",
                                                             "(timestamp) $",
                                                             "cast($ AS text)",
                                                             "cast($ AS decimal)",
                                                             "cast($ AS tinyint)",
                                                             "cast($ AS float)",
                                                             "abs($)",
                                                             "round($)",
                                                             "exp($)",
                                                             "log($)",
                                                             "floor($, $)",
                                                             "floor($, $, $)",
                                                             "toDate($)",
                                                             "maxTimeuuid($)",
                                                             "toJson($)",
                                                             "token($)",
                                                             "blobAsDecimal($)",
                                                             "map_keys($)",
                                                             "collection_avg($)",
                                                             "collection_max($)"});
  if (depth == 0 || random() % 3 == 0) {
    return std::string(leaves[random() % leaves.size()]);
  }
  std::string term;
  for (const char character : patterns[random() % patterns.size()]) {
    term += character == '$' ? generate_term(random, depth - 1) : std::string(1, character);
  }
  return term;
}

// Every term ends in a valid value or a client error; the sanitizers check the rest.
TEST_F(Expressions, EvaluatesRandomTerms) {
  Partition partition =
      build_update("i = -2147483648, n = 1.50, d = -0.0, l = [1, 2], m = {'a': 1, '': 2}", 1);
  remove_dead_data(partition, now);
  int value_count = 0;
  for (int iteration = 0; iteration < 40'000; ++iteration) {
    const std::string term = generate_term(random, 3);
    const CqlResult<std::string> result = try_evaluate_selector(term, partition);
    value_count += result ? 1 : 0;
  }
  EXPECT_GT(value_count, 5000);
}

TEST_F(Expressions, ListPositionsOrderRequestsAndStatements) {
  Partition partition = build_update("l = l + [1, 2], l = [-2, -1] + l", 1);
  merge_partition(partition, build_update("l = [-3] + l, l = l + [3]", 1));
  ValueGenerator later(generator.get_time() + 1, random);
  const std::vector<Cell>& cells = partition.rows.front().cells;
  EXPECT_LT(later.generate_list_path(true), cells.front().path);
  EXPECT_GT(later.generate_list_path(false), cells.back().path);
  EXPECT_EQ(read_live_value("l", partition), "[-3, -2, -1, 1, 2, 3]");
}

TEST_F(Expressions, CollectionTombstoneIsRepairedAndThenPurged) {
  Partition stale = build_update("m = {'a': 1, 'b': 2}", 10);
  Partition merged = build_update("m = {'c': 3}", 20);
  merge_partition(merged, stale);
  merge_partition(stale, compute_difference(merged, stale, now));
  EXPECT_EQ(read_live_value("m", stale), R"({"c": 3})");

  compact_partition(merged, {.now = now + 9s, .purge_horizon = now + 1s, .min_overlapping_timestamp = 10});
  EXPECT_EQ(merged.rows.front().cells.size(), 2);
  compact_partition(merged, {.now = now + 9s, .purge_horizon = now + 1s});
  EXPECT_EQ(merged.rows.front().cells.size(), 1);
  EXPECT_EQ(read_live_value("m", merged), R"({"c": 3})");
}

}  // namespace
}  // namespace tabletdb::cql
