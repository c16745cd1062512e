#pragma once

#include <optional>

#include "absl/container/inlined_vector.h"
#include "base/time.h"
#include "mirror/membership/attach_decision.h"

// When a replica that delays a write is ejected, as a pure function of the evidence.
namespace sidewinder {

struct PendingWrite;

// When a required replica is to be ejected, if the evidence does not change.
struct EjectionDecision {
  enum class Cause {
    kWriteError,
    kRecordError,
    kNoProgress,
    kHungWrite,
    kSlowDevice,
    kLowCapacity,
    kUnconfirmedRead,
    kUnavailable,
    kDataLost,
    kRetired
  };

  bool IsForSlowness() const { return cause == Cause::kSlowDevice || cause == Cause::kLowCapacity; }

  Cause cause;
  // Storing the record starts here, so that the survivor's latency adds nothing to the guest's wait.
  MonotonicTime prepare_time;
  MonotonicTime commit_time;
  // The ejection is valid only in favour of one of these replicas.
  ReplicaMask survivor_mask;
  const PendingWrite* blocked_write = nullptr;
};
using DecisionList = absl::InlinedVector<EjectionDecision, 4>;

// About the oldest write that waits for a suspect replica, and that other replicas have stored.
struct BlockedWriteEvidence {
  struct Survivor {
    ReplicaMask mask = 0;
    Duration write_latency{};  // The longest of its recent and its unanswered writes.
    Duration server_lag{};
    // Since when it has shown far more capacity than the suspect.
    MonotonicTime low_capacity_time = MonotonicTime::max();
    bool has_hung_write = false;  // Also if it is stalled.
  };

  MonotonicTime send_time;
  MonotonicTime request_deadline;     // For a write that has waited in no queue.
  MonotonicTime stall_time;           // When the suspect's lack of progress counts as a stall.
  MonotonicTime earliest_stall_time;  // The same if its server confirms the stall from now on.
  MonotonicTime latest_stall_time;    // The same under any lag.
  MonotonicTime grace_end_time;       // Until when the survivors' own stall postpones the suspect's.
  MonotonicTime service_start_time;   // When the write was sent, or last known to be in a moving queue.
  Duration server_lag{};            // The recent peak of the suspect, or of all survivors if that is higher.
  Duration device_queue_delay{};    // The least ReplicaLoad::GetSharedQueueDelay with a survivor.
  bool is_hung = false;             // The suspect's device has completed much later writes.
  bool has_ejection_token = false;  // See pb::OverloadReport.
  absl::InlinedVector<Survivor, 2> survivors;
};

// Returns one decision for each rule that would eject the suspect. None names the write.
DecisionList ApplyEjectionRules(const BlockedWriteEvidence& evidence);

// Returns the decision that commits first, prepared as early as any of them needs.
std::optional<EjectionDecision> SelectEarliestDecision(const DecisionList& decisions);

}  // namespace sidewinder
