#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace sidewinder {

enum class Bottleneck { kDiskIops, kDiskBandwidth, kServerCpu, kHostCpu, kServerLink, kHostLink };
inline constexpr std::array kBottleneckNames = {"disk-iops", "disk-bandwidth", "server-cpu",
                                                "host-cpu",  "server-link",    "host-link"};

// Busy volumes and one quiet volume on one host, all mirrored on server0 and server1.
struct OverloadCase {
  Bottleneck bottleneck{};
  int capacity_percent = 100;  // Of server1, relative to server0.
  size_t depth = 128;          // Of each busy volume, unless `load_factor` is set.
  double load_factor = 0;      // An open loop at this multiple of the slower replica's capacity.
  double write_fraction = 1;
  int busy_volume_count = 4;
  int disk_count = 1;                      // Of each server. They share its limit.
  std::optional<int> frozen_server_index;  // Freezes half-way through.
  bool starts_unlimited = false;           // The limits are 10 times higher for the first second.
  Duration burst_allowance{};              // Of a disk limit.
  Duration duration = 8s;
  uint64_t seed = 1;
};

struct OverloadResult {
  std::vector<std::string> missed_targets;
  std::string description;  // One line with the case and its figures.
};

// Runs the case in virtual time, and checks the overload targets of docs/guarantees.md.
OverloadResult RunOverloadCase(const OverloadCase& overload_case);

}  // namespace sidewinder
