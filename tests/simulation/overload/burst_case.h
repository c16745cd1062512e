#pragma once

#include "disk/disk_fault.h"
#include "tests/simulation/overload/overload_case.h"

namespace sidewinder {

// One disk's share of a burst: 16 volumes in an open loop, on disks that become slow but have no throughput
// limit.
struct BurstCase {
  SlowFault latency;
  int slow_server_count = 2;
  double requests_per_second = 5400;
  Duration pause_period{};  // For this long after the start, both servers pause once per 200 ms.
  Duration duration = 12s;
  uint64_t seed = 1;
  bool follows_saturation = false;  // For 300 ms before the start, the disks serve a tenth of the requests.
  Duration ramp_duration{};         // The latency rises linearly for this long, instead of in one step.
  int disk_count = 1;               // Of each server. The volumes and their load are divided among them.
  Duration pause_duration = 70ms;
  Duration pause_phase{};  // By which the pauses come earlier. At 0, the first ends after 200 ms.
};

// Medians from 5 to 300 ms with four shapes of the tail, at two rates, on one or both servers. The
// latency rises in a step, with pauses, after a saturation, or gradually.
std::vector<BurstCase> ListBurstCases(uint64_t seed);

// Runs the case in virtual time. The targets are no ejection, and no wait of 2 s.
OverloadResult RunBurstCase(const BurstCase& burst_case);

}  // namespace sidewinder
