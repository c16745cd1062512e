#pragma once

#include "mirror/mirror_context.h"

namespace sidewinder {

// Paces one kind of control plane call: one attempt at a time, with back-off after a failure.
class RetryingCall {
 public:
  explicit RetryingCall(MirrorContext& context) : context_(context) {}

  // Returns true if an attempt may start now. Otherwise a wake-up follows when one may.
  bool IsDue() { return !is_outstanding_ && context_.clock.CheckDeadline(next_attempt_time_); }
  bool HasFailed() const { return failure_count_ > 0; }

  // Returns the callback for a new attempt. `handle_success` gets the result if it is OK.
  template <typename Function>
  auto StartAttempt(Function handle_success) {
    is_outstanding_ = true;
    return scope_.Bind([this, handle_success = std::move(handle_success)](const auto& result) {
      is_outstanding_ = false;
      context_.clock.WakeNow();
      if (!result.ok()) return HandleFailure(GetStatus(result));
      failure_count_ = 0;
      handle_success(result);
    });
  }

 private:
  static absl::Status GetStatus(const absl::Status& status) { return status; }
  template <typename Result>
  static absl::Status GetStatus(const absl::StatusOr<Result>& result) {
    return result.status();
  }

  void HandleFailure(const absl::Status& status) {
    next_attempt_time_ =
        context_.clock.GetTime() + context_.AddJitter(GetBackoffDelay(100ms, failure_count_++, 2s));
    if (absl::IsPermissionDenied(status))
      context_.observer.HandleOwnershipLost(std::string(status.message()));
  }

  MirrorContext& context_;
  bool is_outstanding_ = false;
  int failure_count_ = 0;
  MonotonicTime next_attempt_time_;
  CallbackScope scope_;
};

}  // namespace sidewinder
