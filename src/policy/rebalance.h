#pragma once

#include "policy/repair_planner.h"

namespace sidewinder {

// Plans up to `max_move_count` moves of healthy volumes, from disks whose weight (see DiskSpace) per capacity
// is more than 10% above the mean to the emptiest disks. Moves in progress count as finished, so repeating
// the call never overshoots.
std::vector<RepairStep> PlanRebalance(const FleetSnapshot& fleet, double overcommit_ratio,
                                      size_t max_move_count, std::mt19937_64& random);

}  // namespace sidewinder
