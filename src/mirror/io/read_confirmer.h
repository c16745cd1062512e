#pragma once

#include <array>
#include <map>

#include "mirror/detection/ejection_rules.h"
#include "mirror/mirror_context.h"

namespace sidewinder {

// In quorum mode, holds the result of each guest read until replies to later requests show that no other
// owner had taken the volume over when it started; see IsOwnershipConfirmed. No clock decides that.
//
// Reads are numbered as they start. A successful reply confirms every read that had started when its request
// was sent. So the data is one confirmation, and the reads of one iteration of the event loop share a request
// for the second. For overdue reads, every replica is asked on its control connection, where no data is
// queued.
class ReadConfirmer {
 public:
  explicit ReadConfirmer(MirrorContext& context) : context_(context) {}

  // Call before the read is sent. Returns `callback` itself in the default mode.
  template <typename Result>
  ResultCallback<Result> GuardRead(ResultCallback<Result> callback) {
    if (!context_.attach.is_quorum_mode()) return callback;
    return [this, read_number = StartRead(), start_time = context_.clock.GetTime(),
            callback = std::move(callback)](absl::StatusOr<Result> result) mutable {
      if (!result.ok() || IsConfirmed(read_number)) return callback(std::move(result));
      HoldResult(
          read_number, start_time,
          [callback = std::move(callback), result = std::move(result)](const absl::Status& status) mutable {
            status.ok() ? callback(std::move(result)) : callback(status);
          });
    };
  }

  // For a data request. Returns the `read_number` for the RecordReply of its successful reply.
  uint64_t RecordRequest(const Replica& replica) {
    if (context_.attach.is_quorum_mode()) GetState(replica).data_read_number = last_read_number_;
    return last_read_number_;
  }
  void RecordReply(const Replica& replica, uint64_t read_number);

  // Returns when to eject the required `replica`, if a read waits only for confirmations and lacks its one.
  std::optional<EjectionDecision> EvaluateReplica(const Replica& replica) const;

  // Releases the results that a change of the roles has confirmed, and repeats overdue requests.
  void Advance();
  void FailReads(const absl::Status& error);
  bool IsIdle() const { return held_results_.empty(); }

 private:
  // The confirmation requests of one connection.
  struct RequestState {
    uint64_t read_number = 0;  // Of the last one, or 0 if it has failed.
    int outstanding_count = 0;
  };
  struct ReplicaState {
    ReplicaId replica_id = 0;
    uint64_t confirmed_read_number = 0;
    uint64_t data_read_number = 0;  // Of the last data request, which may wait for the disk.
    RequestState stream_requests;
    RequestState control_requests;
  };
  struct HeldResult {
    MonotonicTime start_time;
    MonotonicTime hold_time;
    StatusCallback release;
  };

  uint64_t StartRead();
  // Runs once the reads of this iteration of the event loop have been sent.
  void ConfirmStartedReads();
  void HoldResult(uint64_t read_number, MonotonicTime start_time, StatusCallback release);
  void ReleaseResults();
  ReplicaState& GetState(const Replica& replica);
  ReplicaMask GetConfirmedMask(uint64_t read_number) const;
  bool IsSufficient(ReplicaMask confirmed_mask) const;
  bool IsConfirmed(uint64_t read_number) const;
  // Returns the required replicas outside `excluded_mask` that can be asked.
  ReplicaSet::List ListConfirmers(ReplicaMask excluded_mask) const;
  // Asks as few replicas as `read_number` needs beside those of `data_mask`.
  void RequestConfirmations(uint64_t read_number, ReplicaMask data_mask);
  void SendRequest(Replica& replica, ReplicaLink::ChannelKind channel_kind);

  MirrorContext& context_;
  std::array<ReplicaState, kMaxReplicaCount> states_;  // By slot.
  uint64_t last_read_number_ = 0;
  bool is_request_posted_ = false;
  // The reads up to this number are overdue at `check_time_`.
  uint64_t checked_read_number_ = 0;
  MonotonicTime check_time_ = MonotonicTime::max();
  std::map<uint64_t, HeldResult> held_results_;  // By read number.
  CallbackScope scope_;
};

}  // namespace sidewinder
