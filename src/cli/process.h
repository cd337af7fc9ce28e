// Background processes that outlive the command that starts them.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include <boost/scope/unique_fd.hpp>

#include "base/result.h"

namespace tabletdb::cli {

// Starts the program in a session of its own, with its output appended to `log_file`. Returns its pid.
Result<int> start_daemon(std::vector<std::string> arguments, const std::filesystem::path& log_file);

// True if `pid` is alive and has `argument` on its command line, which guards against a reused pid.
[[nodiscard]] bool is_daemon_running(int pid, const std::string& argument);

// Sends SIGTERM, and SIGKILL to those that are still alive after a grace period. Returns when all have
// exited; fails if one needed SIGKILL.
Result<> stop_daemons(const std::vector<int>& pids);

// Takes an exclusive lock on a directory, which lasts as long as the descriptor. Fails with `conflict` if
// another process still holds it after `timeout`.
Result<boost::scope::unique_fd> lock_directory(const std::filesystem::path& directory,
                                               std::chrono::milliseconds timeout);

}  // namespace tabletdb::cli
