#include "host/device_directory.h"

#include <spdlog/spdlog.h>
#include <unistd.h>
#include <xxhash.h>

#include <set>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "host/private_directory.h"

namespace sidewinder {
namespace {

constexpr std::string_view kLinkExtension = ".device";

std::string MakeIdentifierPrefix(const std::string& owner) {
  return fmt::format("sidewinder-{:016x}-", XXH3_64bits(owner.data(), owner.size()));
}

}  // namespace

DeviceDirectory::DeviceDirectory(const std::string& host_name, std::filesystem::path path)
    : path_(std::move(path)), identifier_prefix_(MakeIdentifierPrefix(host_name + ":" + path_.string())) {
  std::set<std::filesystem::path> valid_links;
  std::error_code error;
  for (const auto& [identifier, index] : kernel_nbd::ListIndexesByIdentifier()) {
    std::optional<DeviceRecord> record = ParseIdentifier(identifier);
    if (!record) continue;
    record->index = index;
    const std::filesystem::path link_path = GetLinkPath(record->volume_id);
    if (std::filesystem::read_symlink(link_path, error) == kernel_nbd::GetDeviceNodePath(index)) {
      valid_links.insert(link_path);
      inherited_devices_[record->volume_id] = *record;
    } else {
      StartDisconnect(*record);
    }
  }
  for (const std::filesystem::path& entry : std::filesystem::directory_iterator(path_, error)) {
    if (entry.extension() == kLinkExtension && !valid_links.contains(entry)) unlink(entry.c_str());
  }
}

std::optional<DeviceRecord> DeviceDirectory::TakeInheritedDevice(VolumeId volume_id) {
  const std::lock_guard lock(mutex_);
  const auto node = inherited_devices_.extract(volume_id);
  return node.empty() ? std::nullopt : std::optional(node.mapped());
}

void DeviceDirectory::RemoveInheritedDevices() {
  const std::lock_guard lock(mutex_);
  for (const auto& [volume_id, record] : std::exchange(inherited_devices_, {})) RemoveDevice(record);
}

absl::Status DeviceDirectory::CreateLink(const DeviceRecord& record) const {
  const std::filesystem::path link_path = GetLinkPath(record.volume_id);
  if (symlink(kernel_nbd::GetDeviceNodePath(*record.index).c_str(), link_path.c_str()) == 0)
    return absl::OkStatus();
  return absl::ErrnoToStatus(errno, "cannot create " + link_path.string());
}

void DeviceDirectory::RemoveLink(VolumeId volume_id) const { unlink(GetLinkPath(volume_id).c_str()); }

void DeviceDirectory::RemoveDevice(const DeviceRecord& record) {
  RemoveLink(record.volume_id);
  StartDisconnect(record);
}

void DeviceDirectory::StartDisconnect(const DeviceRecord& record) {
  driver_calls_.Enqueue([identifier = FormatIdentifier(record)](bool is_admitted) {
    const absl::Status status = is_admitted ? kernel_nbd::DisconnectDevice(identifier)
                                            : absl::UnavailableError("no thread is available for the call");
    if (!status.ok())
      spdlog::error("the requests of device {} wait until the daemon restarts: {}", identifier,
                    status.ToString());
  });
}

std::string DeviceDirectory::FormatIdentifier(const DeviceRecord& record) const {
  return fmt::format("{}{:016x}-{}-{}", identifier_prefix_, record.volume_id, record.sequence, record.nonce);
}

std::optional<DeviceRecord> DeviceDirectory::ParseIdentifier(const std::string& identifier) const {
  if (!identifier.starts_with(identifier_prefix_)) return std::nullopt;
  const std::vector<std::string> fields = absl::StrSplit(identifier.substr(identifier_prefix_.size()), '-');
  DeviceRecord record;
  const bool is_valid = fields.size() == 3 && absl::SimpleHexAtoi(fields[0], &record.volume_id) &&
                        absl::SimpleAtoi(fields[1], &record.sequence) &&
                        absl::SimpleAtoi(fields[2], &record.nonce);
  return is_valid ? std::optional(record) : std::nullopt;
}

std::filesystem::path DeviceDirectory::GetLinkPath(VolumeId volume_id) const {
  return GetVolumeFilePath(path_, volume_id, kLinkExtension);
}

}  // namespace sidewinder
