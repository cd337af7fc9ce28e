// The commands `tabletdb bench` and `tabletdb bench verify`.
#pragma once

#include <CLI/CLI.hpp>

namespace tabletdb::bench {

// The command runs in a callback of `app`, reads `is_json` then, and sets `exit_code`: 0, 1 after an error or
// a failed request, 3 after a wrong answer.
// REQUIRES: the process has no other thread when the callback runs.
void add_bench_command(CLI::App& app, const bool& is_json, int& exit_code);

}  // namespace tabletdb::bench
