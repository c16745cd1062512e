#pragma once

#include <string>

#include "cli/command.h"

namespace sidewinder {

// Returns a Bash script that completes the subcommands, options and choices of `root`.
std::string GenerateBashCompletion(const Command& root);

}  // namespace sidewinder
