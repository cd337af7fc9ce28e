// The text forms of timestamps, dates, times and durations. Pure functions, which return nothing for
// malformed or out-of-range text.
#pragma once

#include <charconv>
#include <cstdint>
#include <optional>

#include "base/bytes.h"

namespace tabletdb::cql {

// The components are all non-negative or all non-positive.
struct CqlDuration {
  std::int32_t months = 0;
  std::int32_t days = 0;
  std::int64_t nanoseconds = 0;

  friend bool operator==(const CqlDuration&, const CqlDuration&) = default;
};

// The whole of `text` as a decimal number.
template <typename T>
[[nodiscard]] std::optional<T> parse_number(std::string_view text) {
  T value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

// Milliseconds since the epoch, from a number or "yyyy-mm-dd[( |T)hh:mm[:ss[.f]]][zone]". The default
// zone is UTC.
[[nodiscard]] std::optional<std::int64_t> parse_timestamp(std::string_view text);
// Days since the epoch plus 2^31, from that number or "yyyy-mm-dd".
[[nodiscard]] std::optional<std::uint32_t> parse_date(std::string_view text);
// Nanoseconds since midnight, from that number or "hh:mm:ss[.f]".
[[nodiscard]] std::optional<std::int64_t> parse_time(std::string_view text);
// From "1h30m", "P1DT2H", "P2W" or "P0001-02-03T04:05:06", each with an optional minus sign.
[[nodiscard]] std::optional<CqlDuration> parse_duration(std::string_view text);

[[nodiscard]] Bytes serialize_duration(const CqlDuration& duration);
// REQUIRES: `value` passed validate_value().
[[nodiscard]] CqlDuration deserialize_duration(BytesView value);

}  // namespace tabletdb::cql
