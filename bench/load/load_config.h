#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/time.h"
#include "base/types.h"

namespace sidewinder {

struct LoadTarget {
  std::string name;     // Identifies the volume in sector contents and in the state file.
  std::string address;  // An NBD URI or the path of a vhost-user socket.
};

enum class LoadInterface { kNbd, kVhostUser };

// The defaults give the reference traffic.
struct LoadConfig {
  std::vector<LoadTarget> targets;  // From the busiest to the least busy.
  LoadInterface interface = LoadInterface::kNbd;
  int thread_count = 1;  // A volume belongs to one thread.
  uint64_t seed = 1;

  // Open loop: Poisson arrivals per second over all volumes. Closed loop: 0 pauses, other values run.
  double rate = 1000;
  bool is_closed_loop = false;
  int connection_count = 1;  // NBD only: of the busiest volume. The others have fewer, by their rates.
  int queue_depth = 8192;    // Requests in flight per volume: constant in a closed loop, otherwise a limit.

  double write_fraction = 0.65;
  double zero_fraction = 0.01;      // Of writes: write-zeroes or trim.
  double hot_block_fraction = 0.2;  // Of requests: those that start in a volume's hottest 256 KiB.
  double volume_skew = 0.8;         // Zipf exponent of the volumes' shares of `rate`; 0 is uniform.
  uint64_t request_size = 0;        // 0 selects the reference mix of 512 bytes to 1 MiB.
  uint64_t alignment = 0;           // Of offsets in a segment. 0 is a block, or a sector for other lengths.
  bool is_sequential = false;       // Each request follows the previous one, through all segments.
  // Mean bytes per volume that requests touch, divided like `rate`. Bounds the disk space used.
  uint64_t working_set_size = 8 * kMiB;
  // The working set consists of segments of this size, spread over the volume. Small ones need much metadata
  // for little data. A volume's first segment always has 2 MiB, and takes the requests that fit no other.
  uint64_t segment_size = 2 * kMiB;
  bool prefills_working_set = false;  // Writes it before the run, so that reads find allocated data.
  int idle_volume_count = 0;          // The last targets receive no requests.
  int read_only_volume_count = 0;     // The targets before those receive only reads.

  Duration reconnect_interval = 50ms;
  // Connecting, prefilling, reading back and stopping fail after this long without a completion.
  Duration progress_timeout = 60s;

  // Expected contents: loaded at the start if the file exists, and saved at the end. Volumes that it does not
  // cover must read as zeroes.
  std::filesystem::path state_file;
  std::filesystem::path history_file;  // If set, receives one line per request.
};

absl::Status ValidateLoadRate(double rate);
absl::Status ValidateLoadConfig(const LoadConfig& config);

}  // namespace sidewinder
