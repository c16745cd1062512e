#include "host/guest_access.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <chrono>

#include "base/status_macros.h"
#include "host/private_directory.h"
#include "service/files.h"

namespace sidewinder {
namespace {

constexpr char kPermitDirectory[] = "/run/sidewinder-guests";

// Returns an empty label if the kernel runs no AppArmor. Fails if the process has exited or is hidden.
absl::StatusOr<std::string> ReadAppArmorLabel(uint64_t process_id) {
  if (access("/proc/self/attr/apparmor", F_OK) != 0 && errno == ENOENT) return "";
  const absl::StatusOr<std::string> text =
      ReadFile(fmt::format("/proc/{}/attr/apparmor/current", process_id));
  if (absl::IsInvalidArgument(text.status())) return "";  // AppArmor is built in, but disabled.
  SW_RETURN_IF_ERROR(text.status());
  return text->substr(0, text->find_first_of(" /\n"));  // As in "libvirt-UUID (enforce)".
}

}  // namespace

absl::Status GuestAccess::CheckPermit(ProcessIdentity process, uint64_t volume_id) {
  if (process.process_id == 0) return absl::OkStatus();
  SW_ASSIGN_OR_RETURN(const std::string label, ReadAppArmorLabel(process.process_id));
  constexpr std::string_view kLibvirtPrefix = "libvirt-";
  if (!label.starts_with(kLibvirtPrefix)) return absl::OkStatus();
  const std::pair permit{process, GetVolumeFilePath(kPermitDirectory, volume_id, "." + label)};
  if (access(permit.second.c_str(), F_OK) == 0) {
    std::erase_if(permits_, [&](const auto& other) { return other == permit || !MayBeRunning(other.first); });
    permits_.push_back(permit);
    return absl::OkStatus();
  }
  return absl::PermissionDeniedError(fmt::format(
      "the volume is no disk of its libvirt domain; before a hot plug, run `sidewinder-guest-access "
      "allow {} SOCKET`",
      label.substr(kLibvirtPrefix.size())));
}

bool GuestAccess::AdmitProcess(ProcessIdentity process, const pb::VolumeLayout& volume) {
  const absl::Status status = CheckPermit(process, volume.volume_id());
  thread_local std::chrono::steady_clock::time_point next_log_time;
  const auto current_time = std::chrono::steady_clock::now();
  if (!status.ok() && current_time >= next_log_time) {
    next_log_time = current_time + std::chrono::seconds(1);
    spdlog::warn("volume={}: refusing pid={}: {}", volume.name(), process.process_id,
                 std::string(status.message()));
  }
  return status.ok();
}

std::vector<uint64_t> GuestAccess::ListGuestsWithoutPermit() const {
  std::vector<uint64_t> guest_ids;
  for (const auto& [process, path] : permits_) {
    if (access(path.c_str(), F_OK) != 0 && errno == ENOENT) guest_ids.push_back(process.Encode());
  }
  return guest_ids;
}

}  // namespace sidewinder
