// The limits that docs/reference/cql.md states.
#pragma once

#include <cstddef>

#include "base/bytes.h"
#include "base/time.h"

namespace tabletdb::cql {

// A request past one of these limits gets an error.
inline constexpr std::size_t max_frame_body_bytes = 16 * mebibyte;
inline constexpr std::size_t max_value_bytes = 8 * mebibyte;
inline constexpr std::size_t max_key_value_bytes = 65535;
inline constexpr std::size_t max_expanded_request_bytes = 32 * mebibyte;  // After IN lists are multiplied.
inline constexpr std::size_t max_result_bytes = 64 * mebibyte;            // Without paging.
inline constexpr std::size_t max_page_bytes = 128 * mebibyte;
inline constexpr std::size_t max_prepared_text_bytes = mebibyte;
inline constexpr std::size_t max_identifier_bytes = 255;
inline constexpr std::size_t max_number_literal_bytes = 4096;
inline constexpr std::size_t max_batch_statement_count = 10'000;
inline constexpr std::size_t max_transaction_statement_count = 1000;  // Different ones, in a BATCH request.
inline constexpr std::size_t max_key_combination_count = 10'000;      // The product of the IN list sizes.
inline constexpr std::size_t max_term_count = 200'000;
inline constexpr std::size_t max_variable_count = 65535;
inline constexpr std::size_t max_nesting_depth = 32;
inline constexpr std::size_t max_column_count = 2048;
inline constexpr std::size_t max_shard_connection_count = 2048;
inline constexpr std::chrono::seconds max_ttl{630'720'000};

// Past one of these limits the server stops reading the socket, or queues the request.
inline constexpr std::size_t max_connection_output_bytes = 4 * mebibyte;
inline constexpr std::size_t request_overhead_bytes = 4 * kibibyte;  // Charged in addition to the body.

inline constexpr std::size_t prepared_cache_bytes = 64 * mebibyte;
inline constexpr std::size_t max_round_bytes = mebibyte;  // Of the concurrent reads of one statement.

inline constexpr Duration default_request_timeout = 5s;  // For a write, and for each round of a read.
// Ends a page whose client has given up. The longest default timeout of a client is Spark's.
inline constexpr Duration default_page_timeout = 2min;
inline constexpr Duration max_request_timeout = 1h;

}  // namespace tabletdb::cql
