// Random writes and SELECT statements for one table with every kind of column.
#pragma once

#include <string>
#include <vector>

#include <fmt/ranges.h>

#include "runtime/random.h"

namespace tabletdb::scan {

struct WriteOptions {
  int partition_count = 10;
  int row_count = 3000;         // Of all partitions.
  int irregular_period = 100;   // On average, one write in this many is not a plain insert of a new row.
  std::vector<int> ttls = {0};  // In seconds. Consecutive rows mostly have the same one.
};

class RandomStatements {
 public:
  explicit RandomStatements(std::uint64_t seed) : random_(seed) {}

  int draw_below(int bound) { return static_cast<int>(random_() % bound); }
  bool draw_chance(int period) { return draw_below(period) == 0; }
  template <typename T = std::string>
  T draw_element(const std::vector<T>& elements) {
    return elements[random_() % elements.size()];
  }

  std::string draw_table() {
    return fmt::format(
        "CREATE TABLE fleet.t (p int, c int, d {}, s int STATIC, i int, b bigint, f float, g double, x text, "
        "n decimal, m map<text, int>, old int, PRIMARY KEY (p, c, d)) WITH CLUSTERING ORDER BY (c {}, d ASC)",
        draw_element({"bigint", "int", "varint", "bigint", "decimal"}), draw_element({"ASC", "DESC"}));
  }

  // The timestamps are from `first_timestamp` on, and some are equal.
  std::vector<std::string> draw_writes(const WriteOptions& options, std::int64_t first_timestamp) {
    rows_per_partition_ = options.row_count / options.partition_count;
    std::vector<std::string> writes;
    int ttl = 0;
    for (int index = 0; index < options.row_count; ++index) {
      ttl = draw_chance(700) ? draw_element(options.ttls) : ttl;
      const int partition = index / rows_per_partition_;
      writes.push_back(draw_insert(partition, index % rows_per_partition_, first_timestamp + index, ttl));
      if (draw_chance(options.irregular_period)) {
        const int age = draw_element<int>({0, 0, -1, 1, draw_below(options.row_count), -draw_below(500)});
        writes.push_back(draw_irregular_write(partition + (draw_chance(20) ? options.partition_count : 0),
                                              draw_chance(2) ? index % rows_per_partition_ : draw_row(),
                                              first_timestamp + index + age, draw_element(options.ttls)));
      }
    }
    return writes;
  }

  std::string draw_select() {
    const int kind = draw_below(4);
    std::vector<std::string> selectors;
    for (int count = kind == 0 ? 0 : 1 + draw_below(3); count > 0; --count) {
      selectors.push_back(draw_aggregate());
    }
    if (kind == 0 || draw_chance(4)) {
      selectors.push_back(draw_element({"p, c, d", "p, c, i, s", "c, x, m", "d, writetime(i)"}));
    }
    std::vector<std::string> relations;
    if (kind == 0 || draw_chance(2)) {
      relations.push_back(draw_relation());
    }
    if (draw_chance(4)) {
      relations.push_back(
          draw_element({"b < 0", "token(p) > -4000000000000000000 AND token(p) < 7000000000000000000"}));
    }
    std::string text = fmt::format("SELECT {} FROM fleet.t{}{}", fmt::join(selectors, ", "),
                                   relations.empty() ? "" : " WHERE ", fmt::join(relations, " AND "));
    if (kind == 1) {
      text += draw_element({" GROUP BY p", " GROUP BY p, c", " GROUP BY p, c, d"});
    }
    if (kind <= 1 && draw_chance(4)) {
      text += fmt::format(" PER PARTITION LIMIT {}", 1 + draw_below(5));
    }
    if (draw_chance(5)) {
      text += fmt::format(" LIMIT {}", 1 + draw_below(100));
    }
    return text + " ALLOW FILTERING";
  }

 private:
  static constexpr int rows_per_group = 50;

  int draw_row() { return draw_below(rows_per_partition_ + 2); }
  // Their sums are exact in any order.
  std::string draw_float() {
    return draw_chance(5000) ? draw_element({"NaN", "Infinity", "-Infinity", "-0.0"})
                             : fmt::format("{:.2f}", (draw_below(400) - 100) / 4.0);
  }

  std::string draw_insert(int partition, int row, std::int64_t timestamp, int ttl) {
    return fmt::format(
        "INSERT INTO fleet.t (p, c, d, i, b, f, g, x, n, old) VALUES ({}, {}, {}, {}, {}, {}, {}, 'text {}', "
        "{}, 1) "
        "USING TIMESTAMP {} AND TTL {}",
        partition, row / rows_per_group, row % rows_per_group, draw_below(100),
        static_cast<std::int64_t>(random_()), draw_float(), draw_float(), draw_below(30),
        draw_element({"1.5", "1.50", "2", "2.0"}), timestamp, ttl);
  }

  std::string draw_irregular_write(int partition, int row, std::int64_t timestamp, int ttl) {
    const int group = row / rows_per_group;
    const std::string row_key =
        fmt::format("p = {} AND c = {} AND d = {}", partition, group, row % rows_per_group);
    const auto make_update = [&](const std::string& assignment, const std::string& key) {
      return fmt::format("UPDATE fleet.t USING TIMESTAMP {} AND TTL {} SET {} WHERE {}", timestamp, ttl,
                         assignment, key);
    };
    const auto make_deletion = [&](const std::string& key) {
      return fmt::format("DELETE FROM fleet.t USING TIMESTAMP {} WHERE {}", timestamp, key);
    };
    switch (draw_below(draw_chance(8) ? 9 : 6)) {
      case 0:
        return draw_insert(partition, row, timestamp, ttl);
      case 1:
        return make_deletion(row_key);
      case 2:
      case 3:
        return make_update(draw_element({"i = 7", "i = 99", "i = null", "i = blob_as_int(0x)", "x = ''",
                                         "x = null", "f = 3", "g = null", "old = 2", "b = null, i = 5"}),
                           row_key);
      case 4:
        return make_update(
            draw_element({"m = {'a': 1, 'b': 2}", "m['a'] = 3", "m['c'] = 1", "m = m - {'a'}", "m = {}"}),
            row_key);
      case 5:
        return make_update(draw_element({"s = 1", "s = 2", "s = null"}), fmt::format("p = {}", partition));
      case 6:
        return make_deletion(
            fmt::format("p = {} AND c >= {} AND c < {}", partition, group, group + 1 + draw_below(20)));
      case 7:
        return make_deletion(
            fmt::format("p = {} AND c = {} AND d > {}", partition, group, draw_below(rows_per_group)));
      default:
        return make_deletion(fmt::format("p = {}", partition));
    }
  }

  std::string draw_aggregate() {
    if (draw_chance(4)) {
      return draw_element({"count(*)", "count(*)", "count(m)", "sum(m['a'])", "max(x)", "min(x)", "count(x)",
                           "sum(s), max(c)", "avg(cast(i AS double))", "max(writetime(i))", "max(i) - min(i)",
                           "max(p)"});
    }
    return fmt::format("{}({})", draw_element({"count", "sum", "avg", "min", "max"}),
                       draw_element({"i", "b", "f", "g", "n", "c", "d"}));
  }

  std::string draw_relation() {
    const std::string comparison = draw_element({"<", "<=", "=", ">=", ">"});
    return draw_element({fmt::format("i {} {}", comparison, draw_element<int>({0, 7, 50, 99})),
                         fmt::format("f {} {}", comparison, draw_element({"0", "-0.0", "3", "73.5", "NaN"})),
                         fmt::format("g {} -24", comparison), fmt::format("x {} 'text 11'", comparison),
                         fmt::format("c {} {}", comparison, draw_row() / rows_per_group),
                         fmt::format("d {} 48", comparison), "p > 3", "s = 1", "n = 1.500", "i IN (5, 7, 99)",
                         "i > blob_as_int(0x)", "c IN (0, 2, 7) AND d > 40", "m CONTAINS 1",
                         "m CONTAINS KEY 'a' AND i > 5"});
  }

  Random random_;
  int rows_per_partition_ = 1;
};

}  // namespace tabletdb::scan
