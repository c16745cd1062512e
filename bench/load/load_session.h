#pragma once

#include "bench/load/load_generator.h"

namespace sidewinder {

struct LoadSessionConfig {
  // Takes commands from standard input until `stop` or its end, and answers each with one line of JSON.
  bool is_interactive = false;
  Duration duration = 10s;  // Unless interactive.
  bool reads_back = false;  // Reads back every written range before stopping.
  bool prints_json = false;
  Duration timeline_interval = 100ms;
};

// The run of sidewinder-load: samples the timeline, executes commands, stops `generator` and prints the final
// report on standard output. Returns true if the run was correct.
bool RunLoadSession(LoadGenerator& generator, const LoadSessionConfig& config);

}  // namespace sidewinder
