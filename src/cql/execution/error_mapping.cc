#include "cql/execution/error_mapping.h"

#include "cql/protocol/frame.h"
#include "cql/values/value.h"

namespace tabletdb::cql {

namespace {

using coordinator::RequestError;

// The error without the last field of a timeout or failure, which differs between reads and writes.
CqlError map_request_error(const RequestError& request_error, CqlErrorCode timeout_code,
                           CqlErrorCode failure_code) {
  const auto& [cause, consistency, required_count, received_count, may_be_written] = request_error;
  const Bytes level = serialize_integer(std::to_underlying(consistency));
  const Bytes required = serialize_integer(required_count);
  const Bytes received = serialize_integer(received_count);
  switch (cause.code) {
    case ErrorCode::unavailable:
      return {CqlErrorCode::unavailable, cause.message, level + required + received};
    case ErrorCode::overloaded:
    case ErrorCode::disk_full:
      return {CqlErrorCode::overloaded, cause.message};
    case ErrorCode::not_found:  // Only the next analysis can tell whether the table has a successor.
      return {.code = CqlErrorCode::unavailable,
              .message = cause.message,
              .details = level + required + received,
              .may_be_stale_schema = true};
    case ErrorCode::conflict:
      return {.code = CqlErrorCode::invalid, .message = cause.message, .has_newer_schema = true};
    case ErrorCode::invalid_argument:
      return {CqlErrorCode::invalid, cause.message};
    case ErrorCode::timeout:
    case ErrorCode::connection_lost:
    case ErrorCode::cancelled:
    case ErrorCode::closed:
      return {timeout_code, cause.message, level + received + required};
    default:
      return {failure_code, cause.message, level + received + required + serialize_integer<std::int32_t>(1)};
  }
}

}  // namespace

CqlError map_read_error(const RequestError& error) {
  CqlError mapped = map_request_error(error, CqlErrorCode::read_timeout, CqlErrorCode::read_failure);
  if (mapped.code == CqlErrorCode::read_timeout || mapped.code == CqlErrorCode::read_failure) {
    mapped.details += serialize_boolean(error.received_count > 0);  // Every answer of a replica has data.
  }
  return mapped;
}

CqlError map_write_error(const RequestError& error, WriteType type) {
  constexpr std::array<std::string_view, 4> type_names{"SIMPLE", "BATCH", "UNLOGGED_BATCH", "BATCH_LOG"};
  CqlError mapped = map_request_error(error, CqlErrorCode::write_timeout, CqlErrorCode::write_failure);
  if (mapped.code == CqlErrorCode::write_timeout || mapped.code == CqlErrorCode::write_failure) {
    ByteWriter writer(mapped.details);
    write_string(writer, type_names[std::to_underlying(type)]);
  }
  return mapped;
}

CqlError map_metadata_error(Error error) {
  if (error.code == ErrorCode::closed) {
    error.code = ErrorCode::unavailable;
  } else if (error.code == ErrorCode::conflict) {
    error = {ErrorCode::overloaded,
             "The statement conflicts with concurrent ones, and is safe to repeat: " + error.message};
  }
  return map_write_error({.error = std::move(error), .required_count = 1}, WriteType::simple);
}

}  // namespace tabletdb::cql
