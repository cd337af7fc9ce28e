// Where a paged SELECT resumes. It names keys only, so it stays valid on any node and across moves and
// splits. Pure functions.
#pragma once

#include "cql/cql_error.h"
#include "model/read_command.h"

namespace tabletdb::cql {

struct PagingState {
  TableId table;
  bool is_reversed = false;
  ReadPosition position;
  // True if `position` is within a partition that has had a live row, which rules out a static-only row.
  bool has_partition_rows = false;
  std::uint64_t returned_row_count = 0;  // Of all earlier pages, for LIMIT.

  friend bool operator==(const PagingState&, const PagingState&) = default;
};

[[nodiscard]] Bytes encode_paging_state(const PagingState& state);
// Safe on arbitrary input. Throws CqlException.
[[nodiscard]] PagingState decode_paging_state(BytesView bytes);
[[noreturn]] void throw_invalid_paging_state(std::string_view cause);

}  // namespace tabletdb::cql
