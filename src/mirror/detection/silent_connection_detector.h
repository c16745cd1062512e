#pragma once

#include <algorithm>

#include "base/recent_peak.h"
#include "mirror/detection/running_clock.h"

namespace sidewinder {

// Decides when one of the two connections to a replica has lost its path, for example in a firewall. One
// server thread answers the pings of both from memory. So a connection is broken if the other answers a ping
// that was sent long after its own. Performs no I/O and reads no clock.
class SilentConnectionDetector {
 public:
  // Of a ping or poll on either connection.
  void RecordRoundTrip(Duration round_trip, MonotonicTime current_time) {
    peak_round_trip_.AddSample(round_trip, current_time);
  }

  // Doubles the timeout for a while, so that a connection that is only very slow can deliver a frame.
  void RecordReplacement(MonotonicTime current_time) {
    replacement_count_ = CountReplacements(current_time) + 1;
    replacement_time_ = current_time;
  }

  // Returns the earliest send time of a ping whose reply proves that the other connection, which has owed a
  // ping's reply since `silence_start`, is broken.
  MonotonicTime GetProofTime(MonotonicTime silence_start) const {
    return silence_start + GetBackoffDelay(kMinTimeout, CountReplacements(silence_start), kMaxTimeout) +
           kRoundTripCount * peak_round_trip_.GetPeak(silence_start);
  }

 private:
  static constexpr Duration kMinTimeout = 650ms;  // Outlasts two retransmissions.
  static constexpr Duration kMaxTimeout = 15s;
  static constexpr int kRoundTripCount = 6;

  int CountReplacements(MonotonicTime time) const {
    return time < replacement_time_ + 2 * kMaxTimeout ? replacement_count_ : 0;
  }

  RecentPeak peak_round_trip_{10s};
  int replacement_count_ = 0;
  MonotonicTime replacement_time_;
};

}  // namespace sidewinder
