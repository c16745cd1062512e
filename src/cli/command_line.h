#pragma once

#include "cli/command.h"

namespace sidewinder {

// Parses the command line, runs the selected command and prints any error on stderr. Returns the exit status:
// 0 on success, 1 if the command failed, 2 if the command line is invalid.
int RunCommandLine(const Command& root, int argument_count, const char* const* argument_values);

}  // namespace sidewinder
