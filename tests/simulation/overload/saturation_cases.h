#pragma once

#include <map>

#include "tests/simulation/overload/overload_case.h"

namespace sidewinder {

using SaturationCase = OverloadResult (*)(uint64_t seed);

// Scaled-down reproductions of overloads that real clusters have shown, and series of rising latency and load
// in which the work per request must not rise. By name.
const std::map<std::string, SaturationCase>& GetSaturationCases();

}  // namespace sidewinder
