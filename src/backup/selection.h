// The tables and partitions that a job works on. Plain values; the defaults select all.
#pragma once

#include <algorithm>
#include <array>
#include <set>
#include <vector>

#include "model/partition.h"
#include "model/schema.h"

namespace tabletdb::backup {

struct RowSelection {
  Token first_token = min_token;  // Inclusive.
  Token last_token = max_token;
  std::vector<PartitionKey> partitions;  // Sorted and unique. If there are any, the tokens do not count.
  // Replace `partitions` if the keys have too many encodings. The whole table is then read, and the
  // partitions whose key columns have one of these JSON values are restored.
  std::vector<Column> key_columns;
  std::set<std::vector<std::string>> key_values;

  static constexpr std::array earlier_field_counts{3, 3};

  [[nodiscard]] bool has_partitions() const { return !partitions.empty() || !key_values.empty(); }
  [[nodiscard]] bool includes_all_rows(TabletRange range) const {
    return !has_partitions() && first_token <= range.get_first_token() &&
           range.get_last_token() <= last_token;
  }
  // `first` and `last` are inclusive.
  [[nodiscard]] bool overlaps(Token first, Token last) const {
    if (partitions.empty()) {
      return first <= last_token && first_token <= last;
    }
    const auto key = std::ranges::lower_bound(partitions, first, {}, &PartitionKey::token);
    return key != partitions.end() && key->token <= last;
  }
  [[nodiscard]] bool overlaps(TabletRange range) const {
    return overlaps(range.get_first_token(), range.get_last_token());
  }

  friend bool operator==(const RowSelection&, const RowSelection&) = default;
};

// A checked StartRestoreRequest, without its target keyspace. A backup uses only `keyspace` and `tables`.
struct Selection {
  std::string keyspace;
  std::vector<std::string> tables;  // "keyspace.table"
  std::string target_table;
  RowSelection rows;
  bool includes_roles = false;  // Without `keyspace` and `tables`, no table is then selected.

  // True if the keyspace is selected as a whole, and not only some of its tables.
  [[nodiscard]] bool includes_keyspace(const std::string& name) const {
    return tables.empty() && target_table.empty() && !rows.has_partitions() &&
           (keyspace.empty() ? !includes_roles : name == keyspace);
  }
  [[nodiscard]] bool includes_table(const std::string& qualified_name) const {
    if (!tables.empty()) {
      return std::ranges::contains(tables, qualified_name);
    }
    return keyspace.empty() ? !includes_roles : qualified_name.starts_with(keyspace + ".");
  }
};

}  // namespace tabletdb::backup
