#pragma once

#include <optional>

#include "mirror/mirror_context.h"

namespace sidewinder {

// A resync's admission by the disk of its target; see ResyncAdmission. The admission of a volume with several
// copies expires unless it is renewed, so that the disk can give it to a volume with fewer.
class AdmissionLease {
 public:
  AdmissionLease(MirrorContext& context, Replica& target) : context_(context), target_(target) {}

  // Requests or renews the admission as due, and returns whether the resync holds it. Requests a wake-up for
  // the next step.
  bool AcquireAdmission();
  // Also withdraws a request.
  void ReleaseAdmission();
  // Of the target's server at the last grant, or 0 if it stated none.
  double background_fraction() const { return background_fraction_; }

 private:
  void SendRequest(int copy_count);

  MirrorContext& context_;
  Replica& target_;
  int requested_copy_count_ = 0;
  bool is_request_outstanding_ = false;
  std::optional<MonotonicTime> grant_time_;
  double background_fraction_ = 0;
  CallbackScope scope_;
};

}  // namespace sidewinder
