#pragma once

#include "attachment/volume_counters.h"
#include "proto/activity.pb.h"

namespace sidewinder {

// Turns a volume's counters into recent rates and latencies. Reads no clock.
class ActivityMeter {
 public:
  static constexpr Duration kSampleInterval = 2s;

  // The counters are zero at `start_time`.
  explicit ActivityMeter(MonotonicTime start_time) : older_{start_time}, newer_{start_time} {}

  // Call it at least once per kSampleInterval. More frequent calls are ignored.
  void AddSample(MonotonicTime current_time, const VolumeCounters& counters);

  // Covers the time since the last sample but one. Leaves `oldest_wait_microseconds` unset.
  pb::VolumeActivity GetActivity(MonotonicTime current_time, const VolumeCounters& counters) const;

 private:
  struct Sample {
    MonotonicTime time;
    VolumeCounters counters;
  };

  Sample older_;
  Sample newer_;
};

}  // namespace sidewinder
