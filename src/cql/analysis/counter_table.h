// The rules for tables with counters. Pure functions.
#pragma once

#include "model/schema.h"

namespace tabletdb::cql {

// Stays true when all its counters are dropped.
[[nodiscard]] bool is_counter_table(const TableSchema& table);
// Fails with `invalid_argument` if the table has counters and other values, a counter key or a default TTL.
[[nodiscard]] Result<> check_counter_table(const TableSchema& table);
// The sum wraps around. REQUIRES: both are serialized bigints.
[[nodiscard]] Bytes add_counter_values(BytesView left, BytesView right);

}  // namespace tabletdb::cql
