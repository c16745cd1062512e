#pragma once

#include "tests/simulation/world/guest.h"

namespace sidewinder {

struct WorkloadConfig {
  Duration mean_interval = 20ms;  // Between batches, which arrive as a Poisson process.
  int max_batch_size = 1;
  size_t max_outstanding_count = 64;
  double write_fraction = 0.65;
  double zeroes_fraction = 0;     // Of the writes.
  double unaligned_fraction = 0;  // Requests that are not aligned to kBlockSize.
  double large_fraction = 0;      // Requests that may need several frames.
  double cold_fraction = 0;       // Requests anywhere in the volume, where the intent bitmap is clear.
  int hot_range_count = 3;
  uint64_t hot_range_size = 128 * kKiB;
};

// Open-loop random requests until it is destroyed. They concentrate on a few hot ranges, so that they
// overlap.
class Workload {
 public:
  Workload(Scheduler& scheduler, Guest& guest, const WorkloadConfig& config = {});

 private:
  void SubmitBatch();
  void SubmitRequest(SimulatedAttachment& attachment);
  ByteRange DrawRange(uint64_t volume_size, bool is_zeroing);

  SimulatedLoop loop_;
  Timer timer_{loop_};
  SeededRandom& random_;
  Guest& guest_;
  const WorkloadConfig config_;
  std::vector<uint64_t> hot_offsets_;
};

}  // namespace sidewinder
