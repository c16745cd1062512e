#include "controller/operations/device_operations.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "policy/guest_hosts.h"

namespace sidewinder {
namespace {

absl::Status MakeDeviceError(const std::string& host, std::string_view reason) {
  return absl::FailedPreconditionError(fmt::format("{} cannot map a block device: {}", host, reason));
}

}  // namespace

absl::Status CheckHostCanMapDevice(const ControllerContext& context, const std::string& host,
                                   const std::string& volume_name) {
  SW_ASSIGN_OR_RETURN(const pb::VolumeRecord volume, context.store.ReadVolume(volume_name));
  SW_ASSIGN_OR_RETURN(const pb::HostStatus status,
                      context.nodes.GetHostStatusWithDevices(host, volume.layout().volume_id()));
  if (!status.has_device_error()) return MakeDeviceError(host, "its daemon is older than 3.0; upgrade it");
  if (!status.device_error().empty()) return MakeDeviceError(host, status.device_error());
  for (const pb::AttachmentStatus& attachment : status.attachments()) {
    if (attachment.device_node().empty() && (attachment.has_client() || attachment.has_lost_client()))
      return MakeDeviceError(host, "a client uses the volume's socket; stop it first");
  }
  return absl::OkStatus();
}

absl::Status CheckDeviceUnused(const pb::HostStatus& status, const std::string& host, bool is_migration_end) {
  for (const pb::AttachmentStatus& attachment : status.attachments()) {
    std::string problem;
    if (attachment.is_device_mounted()) {
      problem = fmt::format("is mounted or held by another device on {}; release it", host);
    } else if (attachment.device_writer_process_id() != 0 && !is_migration_end) {
      problem = fmt::format("is open for writing in pid={} on {}; stop that process",
                            attachment.device_writer_process_id(), host);
    } else if (!attachment.device_check_error().empty()) {
      problem = fmt::format("may be in use on {}: {}; try again", host, attachment.device_check_error());
    } else {
      continue;
    }
    return absl::FailedPreconditionError(
        fmt::format("{} of volume {} {}, or use --force, which discards its unwritten data",
                    attachment.device_node(), attachment.assignment().layout().name(), problem));
  }
  return absl::OkStatus();
}

absl::Status WaitForDevice(const ControllerContext& context, const std::string& host, VolumeId volume_id) {
  constexpr Duration kTimeout = 10s;
  constexpr Duration kPollInterval = 20ms;
  const MonotonicTime deadline = GetMonotonicTime() + kTimeout;
  for (; GetMonotonicTime() < deadline; SleepFor(kPollInterval)) {
    SW_ASSIGN_OR_RETURN(const pb::HostStatus status, context.nodes.GetHostStatus(host, {volume_id}));
    for (const pb::AttachmentStatus& attachment : status.attachments()) {
      if (!attachment.device_error().empty()) return MakeDeviceError(host, attachment.device_error());
      if (!attachment.device_node().empty()) return absl::OkStatus();
    }
  }
  return absl::DeadlineExceededError(
      fmt::format("the volume is attached to {}, which has not created its device yet", host));
}

}  // namespace sidewinder
