// A YAML file whose keys are the options of a command.
#pragma once

#include <CLI/CLI.hpp>

#include "base/result.h"

namespace tabletdb::cli {

// Sets the options that the command line did not set.
[[nodiscard]] Result<> apply_config_file(CLI::App& command, const std::string& path);

}  // namespace tabletdb::cli
