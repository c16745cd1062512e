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
    kRequestDeadline,
    kLowCapacity,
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
using DecisionList = absl::InlinedVector<EjectionDecision, 4>;

// About the oldest write that waits for a suspect replica, and that other replicas have stored.
struct BlockedWriteEvidence {
  struct Survivor {
    ReplicaMask mask = 0;
    Duration write_service_time{};  // Of its oldest unanswered write, outside queues.
    MonotonicTime last_late_reply_time;
    Duration server_lag{};
    bool is_faster = false;        // The suspect's lack of capacity against it is confirmed.
    bool outpaces_device = false;  // See OutpacesDevice.
    // It has a slow write, or an unanswered one of over kMinSurvivorQueueTime.
    bool has_queue = false;
    // Of its last write that took over kHealthyLatency: one that is unanswered, or that it answered too long
    // after `send_time` for that to be the end of an earlier stall.
    MonotonicTime slow_write_time;
    Duration slow_write_latency{};
    Duration device_latency{};  // Zero without a current report.
  };

  MonotonicTime send_time;
  MonotonicTime request_deadline;          // For a write that has waited in no queue.
  MonotonicTime stall_time;                // When the suspect's lack of progress counts as a stall.
  MonotonicTime earliest_stall_time;       // The same if its server confirms the stall from now on.
  MonotonicTime latest_stall_time;         // The same under any lag.
  MonotonicTime grace_end_time;            // Until when the survivors' own stall excuses the suspect's.
  MonotonicTime queue_end_time;            // Until when the write is known to have been in a moving queue.
  MonotonicTime overload_end_time;         // See LoadEvidence::GetOverloadEndTime.
  std::optional<Duration> device_latency;  // From a current report, like the next.
  Duration write_service_time{};
  Duration server_lag{};
  bool is_server_lagging = false;  // It has stated a lag to any volume since `send_time`.
  bool has_write_backlog = false;  // The volume has enough writes outstanding to have caused that queue.
  absl::InlinedVector<Survivor, 2> survivors;
};

// Returns one decision for each rule that would eject the suspect. None names the write.
DecisionList ApplyEjectionRules(const BlockedWriteEvidence& evidence);

// Returns the decision that commits first, prepared as early as any of them needs.
std::optional<EjectionDecision> SelectEarliestDecision(const DecisionList& decisions);

}  // namespace sidewinder
