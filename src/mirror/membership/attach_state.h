#pragma once

#include <optional>

#include "base/check.h"
#include "base/event_loop.h"
#include "proto/volume.pb.h"

namespace sidewinder {

// A mirror's claim to its volume, and how long the claim took. Recovery makes every change up to
// StartServing.
class AttachState {
 public:
  const pb::Fence& fence() const { return fence_; }
  bool HasFence() const { return fence_.generation() != 0; }
  // True from the commit of the attach's record until the mirror stops.
  bool is_serving() const { return is_serving_; }
  // The same, but only once a replica has stored that record or a later one.
  bool is_serving_guests() const { return is_serving_ && guest_start_time_; }
  // See docs/quorum.md. From the first commit on, only Membership changes it.
  bool is_quorum_mode() const { return is_quorum_mode_; }
  // How long the attach has waited for late opens, and for records that it then had to replace.
  Duration lag() const { return lag_; }
  // True if the attach has used part of the 2 s of a request that arrived at `arrival_time`.
  bool HasDelayed(MonotonicTime arrival_time) const {
    return !is_serving_guests() || arrival_time <= guest_start_time_;
  }

  // Discards the fence of an earlier attempt.
  void StartSession(uint64_t session_id) {
    SW_CHECK(!is_serving_);
    fence_.Clear();
    fence_.set_session_id(session_id);
  }
  // A session has one fence, since its streams and records carry it.
  void SetFence(uint64_t generation, uint64_t incarnation) {
    SW_CHECK_THAT(!HasFence(), fence_.ShortDebugString());
    fence_.set_generation(generation);
    fence_.set_incarnation(incarnation);
  }
  void SetQuorumMode(bool is_quorum_mode) { is_quorum_mode_ = is_quorum_mode; }
  void SetLag(Duration lag) { lag_ = lag; }
  void AddLag(Duration lag) { lag_ += lag; }
  void StartServing() {
    SW_CHECK(HasFence() && !is_serving_);
    is_serving_ = true;
  }
  void StartServingGuests(MonotonicTime current_time) { guest_start_time_ = current_time; }
  void StopServing() { is_serving_ = false; }

 private:
  pb::Fence fence_;
  bool is_serving_ = false;
  bool is_quorum_mode_ = false;
  std::optional<MonotonicTime> guest_start_time_;
  Duration lag_{};
};

}  // namespace sidewinder
