#pragma once

#include <optional>
#include <string>

#include "mirror/write_path.h"

namespace sidewinder {

// When a required replica is to be ejected, if the evidence does not change.
struct EjectionVerdict {
  enum class Cause {
    kWriteError,
    kNoProgress,
    kRequestDeadline,
    kSustainedLatency,
    kUnavailable,
    kDataLost,
    kRetired
  };

  Cause cause;
  // Storing the record starts here, so that the survivor's latency adds nothing to the guest's wait.
  MonotonicTime prepare_time;
  MonotonicTime commit_time;
  // The ejection is valid only in favour of one of these replicas.
  ReplicaMask survivor_mask;
  const PendingWrite* blocked_write = nullptr;
};

// Tells a stalled replica from a slow one. Reads the mirror's state and changes nothing.
class StallDetector {
 public:
  StallDetector(const MirrorContext& context, const WritePath& write_path)
      : context_(context), write_path_(write_path) {}

  // Returns the verdict with the earliest commit_time, or nothing if there is no evidence against `replica`
  // or no other replica has shown that it works.
  std::optional<EjectionVerdict> JudgeReplica(const Replica& replica) const;

  // Returns how long to wait for `replica` to answer an open or a record that was sent at `send_time`, given
  // that the replicas of `answered_mask` have answered.
  MonotonicTime GetReplyDeadline(const Replica& replica, MonotonicTime send_time,
                                 ReplicaMask answered_mask) const;

  // Returns when a guest request stops waiting for a replica that makes progress. The replica gets at least
  // kHealthyLatency from `send_time`, less the time for which it has already held up that request during the
  // attach.
  MonotonicTime GetRequestDeadline(const Replica& replica, MonotonicTime arrival_time,
                                   MonotonicTime send_time) const;

  std::string DescribeVerdict(const Replica& replica, const EjectionVerdict& verdict) const;

 private:
  using VerdictList = absl::InlinedVector<EjectionVerdict, 4>;

  void JudgeAvailability(const Replica& replica, ReplicaMask peer_mask, VerdictList& verdicts) const;
  void JudgeBlockedWrite(const Replica& replica, const PendingWrite& write, MonotonicTime arrival_time,
                         ReplicaMask survivor_mask, VerdictList& verdicts) const;
  // After every replica was stalled, the others get kHealthyLatency from when the first one resumed.
  MonotonicTime GetGraceEnd(ReplicaMask survivor_mask) const;

  const MirrorContext& context_;
  const WritePath& write_path_;
};

}  // namespace sidewinder
