#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace sidewinder {

struct SeedResult {
  std::string violation;  // Empty if every check passed.
  uint64_t event_count = 0;
  uint64_t request_count = 0;
  uint64_t final_random_number = 0;  // Differs between two runs that diverged.
  std::map<std::string_view, uint64_t> branch_counts;

  bool operator==(const SeedResult&) const = default;
};

// Draws a cluster, workloads and faults from `seed`, runs them, ends the faults, and requires every volume to
// heal. `forced_fault_kinds` are enabled in addition to those that `seed` draws.
SeedResult RunSeed(uint64_t seed, const std::vector<std::string>& forced_fault_kinds = {},
                   bool uses_snapshots = false);

}  // namespace sidewinder
