#include "mirror/repair/admission_lease.h"

#include "protocol/messages.h"

namespace sidewinder {
namespace {

constexpr Duration kAdmissionRenewalInterval = 250ms;
constexpr Duration kAdmissionLifetime = 500ms;

}  // namespace

bool AdmissionLease::AcquireAdmission() {
  const int readable_count = std::max(std::popcount(context_.replicas.GetMask(&Replica::IsReadable)), 1);
  // Every move of a complete volume ranks behind the rebuild of a third replica.
  const int copy_count =
      readable_count < GetReplicaCount(context_.layout()) ? readable_count : kMaxReplicaCount - 1;
  const bool has_changed = copy_count != requested_copy_count_;
  // The server does not reorder a waiting request.
  if (has_changed && is_request_outstanding_) ReleaseAdmission();
  if (grant_time_ && !has_changed && copy_count == 1) return true;
  if (!is_request_outstanding_ &&
      (!grant_time_ || has_changed || context_.clock.CheckDeadline(*grant_time_ + kAdmissionRenewalInterval)))
    SendRequest(copy_count);
  return grant_time_ && !context_.clock.CheckDeadline(*grant_time_ + kAdmissionLifetime);
}

void AdmissionLease::SendRequest(int copy_count) {
  requested_copy_count_ = copy_count;
  is_request_outstanding_ = true;
  pb::AcquireResyncRequest request;
  request.set_remaining_bytes(target_.difference.GetRemainingByteCount());
  request.set_copy_count(copy_count);
  request.set_was_ejected_as_slow(target_.ejections.was_slow());
  target_.link.Send({.type = FrameType::kAcquireResync}, SerializeMessage(request),
                    scope_.Bind([this](const FrameHeader&, const Frame& reply) {
                      is_request_outstanding_ = false;
                      grant_time_.reset();
                      if (!IsSuccessful(reply)) return;
                      grant_time_ = context_.clock.GetTime();
                      pb::AcquireResyncReply grant;
                      if (ParseMessage(reply.payload, grant))
                        background_fraction_ = grant.background_fraction();
                    }));
}

void AdmissionLease::ReleaseAdmission() {
  if (!is_request_outstanding_ && !grant_time_) return;
  is_request_outstanding_ = false;
  grant_time_.reset();
  scope_.Reset();
  target_.link.Send({.type = FrameType::kReleaseResync}, {}, [](const FrameHeader&, const Frame&) {});
}

}  // namespace sidewinder
