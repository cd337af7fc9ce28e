// The subcommands of the tabletdb binary. They run in the main thread and may block.
#pragma once

#include <CLI/CLI.hpp>

#include "cli/invocation.h"

namespace tabletdb::cli {

void add_server_command(CLI::App& app, Invocation& invocation);
void add_cluster_commands(CLI::App& app, Invocation& invocation);
void add_secrets_command(CLI::App& app, Invocation& invocation);
void add_operator_commands(CLI::App& app, Invocation& invocation);
void add_diagnostics_commands(CLI::App& app, Invocation& invocation);
void add_backup_commands(CLI::App& app, Invocation& invocation);
// REQUIRES: all commands have been added.
void add_help_examples(CLI::App& app);

// Accepts a size with a unit: 1kB is 1000 bytes and 1KiB is 1024.
CLI::Option* accept_size(CLI::Option* option);
// The same, optionally followed by "/s".
CLI::Option* accept_rate(CLI::Option* option);
// Converts a duration with the unit s, m, h or d to seconds.
CLI::Option* accept_duration(CLI::Option* option, CLI::AsNumberWithUnit::Options unit_rule);

}  // namespace tabletdb::cli
