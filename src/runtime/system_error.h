// Conversion of errno values to Errors.
#pragma once

#include <string_view>

#include "base/endpoint.h"
#include "base/result.h"

namespace tabletdb {

// The message is "cannot <action> <object>: <description of error_number>".
[[nodiscard]] std::unexpected<Error> make_system_error(ErrorCode code, int error_number,
                                                       std::string_view action, std::string_view object);
[[nodiscard]] bool has_error_number(const Error& error, int error_number);
// Chooses the code as FileSystem documents.
[[nodiscard]] std::unexpected<Error> make_file_error(int error_number, std::string_view action,
                                                     std::string_view path);
// The code is `already_exists` for EADDRINUSE, otherwise `io`.
[[nodiscard]] std::unexpected<Error> make_listen_error(int error_number, const Endpoint& endpoint);

}  // namespace tabletdb
