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

void SanitizeStrings(google::protobuf::Message& message) {
  using google::protobuf::FieldDescriptor;
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const FieldDescriptor* field : fields) {
    const bool is_string = field->type() == FieldDescriptor::TYPE_STRING;
    if (!is_string && field->type() != FieldDescriptor::TYPE_MESSAGE) continue;
    if (field->is_repeated()) {
      for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
        if (is_string) {
          const std::string text = reflection.GetRepeatedString(message, field, index);
          reflection.SetRepeatedString(&message, field, index, ReplaceControlCharacters(text));
        } else {
          SanitizeStrings(*reflection.MutableRepeatedMessage(&message, field, index));
        }
      }
    } else if (is_string) {
      reflection.SetString(&message, field, ReplaceControlCharacters(reflection.GetString(message, field)));
    } else {
      SanitizeStrings(*reflection.MutableMessage(&message, field));
    }
  }
}

}  // namespace

std::string ReplaceControlCharacters(std::string_view text) {
  std::string result;
  result.reserve(text.size());
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    if (byte >= 0x80 && byte <= 0x9f && result.ends_with('\xc2')) {  // U+0080 to U+009F in UTF-8.
      result.back() = '?';
    } else {
      result += byte < 0x20 || byte == 0x7f ? '?' : character;
    }
  }
  return result;
}

void SanitizeMessage(google::protobuf::Message& message) {
  message.DiscardUnknownFields();
  SanitizeStrings(message);
}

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
