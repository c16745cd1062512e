#include "policy/node_claims.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "base/types.h"

namespace sidewinder {
namespace {

constexpr size_t kMaxVolumeRequestBytes = 4 * kKiB;
constexpr size_t kMaxRegistrationBytes = 8 * kKiB;
constexpr size_t kMaxAttachmentStatusBytes = 64 * kKiB;
constexpr size_t kMaxReportedAttachmentCount = 16384;
constexpr size_t kMaxServerHeartbeatBytes = 2 * kMiB;
constexpr size_t kMaxReportedDiskCount = 256;
constexpr size_t kMaxCheckedMarkCount = 1024;
constexpr size_t kMaxReportedEventCount = 100;
constexpr size_t kMaxEventBytes = 4 * kKiB;

absl::Status CheckClaimLimit(const char* subject, size_t count, size_t max_count) {
  if (count <= max_count) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("{} {} exceed the limit of {}", count, subject, max_count));
}

}  // namespace

absl::Status CheckClaimLimits(const pb::HostHeartbeat& heartbeat) {
  for (const pb::AttachmentStatus& status : heartbeat.status().attachments())
    SW_RETURN_IF_ERROR(
        CheckClaimLimit("bytes of an attachment", status.ByteSizeLong(), kMaxAttachmentStatusBytes));
  SW_RETURN_IF_ERROR(
      CheckClaimLimit("attachments", heartbeat.status().attachments_size(), kMaxReportedAttachmentCount));
  return CheckClaimLimit("bytes of the registration", heartbeat.registration().ByteSizeLong(),
                         kMaxRegistrationBytes);
}

absl::Status CheckClaimLimits(const pb::ServerHeartbeat& heartbeat) {
  SW_RETURN_IF_ERROR(
      CheckClaimLimit("bytes of the heartbeat", heartbeat.ByteSizeLong(), kMaxServerHeartbeatBytes));
  SW_RETURN_IF_ERROR(CheckClaimLimit("disks", heartbeat.report().disks_size(), kMaxReportedDiskCount));
  SW_RETURN_IF_ERROR(CheckClaimLimit("checked marks", heartbeat.checked_marks_size(), kMaxCheckedMarkCount));
  return CheckClaimLimit("bytes of the registration", heartbeat.registration().ByteSizeLong(),
                         kMaxRegistrationBytes);
}

absl::Status CheckClaimLimits(const pb::ReportEventsRequest& request) {
  for (const pb::Event& event : request.events())
    SW_RETURN_IF_ERROR(CheckClaimLimit("bytes of an event", event.ByteSizeLong(), kMaxEventBytes));
  return CheckClaimLimit("events", request.events_size(), kMaxReportedEventCount);
}

absl::Status CheckClaimLimits(const google::protobuf::Message& volume_request) {
  return CheckClaimLimit("bytes of the request", volume_request.ByteSizeLong(), kMaxVolumeRequestBytes);
}

}  // namespace sidewinder
