#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>

#include "base/types.h"
#include "frontend/kernel_nbd/nbd_driver.h"
#include "host/call_pool.h"

namespace sidewinder {

// One use of a kernel device for one volume. It ends with the attachment, and never resumes.
struct DeviceRecord {
  VolumeId volume_id = 0;
  uint64_t sequence = 0;  // Assignment.sequence at its creation.
  uint32_t nonce = 0;
  std::optional<uint32_t> index;  // Of /dev/nbdN, once the kernel has chosen it.
};

// The kernel devices of one host daemon. Thread-safe.
//
// The kernel keeps each record, as the device's backend identifier. A device may be reconnected only while
// the symbolic link of its volume points to it.
class DeviceDirectory {
 public:
  // Removes the links whose devices are gone. `host_name` and `path` tell this daemon's devices from others.
  DeviceDirectory(const std::string& host_name, std::filesystem::path path);

  // Returns the device that an earlier daemon has linked, once.
  std::optional<DeviceRecord> TakeInheritedDevice(VolumeId volume_id);
  // Call once every restarted volume has taken its device.
  void RemoveInheritedDevices();

  absl::Status CreateLink(const DeviceRecord& record) const;
  void RemoveLink(VolumeId volume_id) const;
  // Removes the link, and disconnects the device after the calls that have been started.
  void RemoveDevice(const DeviceRecord& record);

  std::string FormatIdentifier(const DeviceRecord& record) const;
  // Runs calls to the driver in order.
  CallPool& driver_calls() { return driver_calls_; }

 private:
  std::optional<DeviceRecord> ParseIdentifier(const std::string& identifier) const;
  std::filesystem::path GetLinkPath(VolumeId volume_id) const;
  void StartDisconnect(const DeviceRecord& record);

  const std::filesystem::path path_;
  const std::string identifier_prefix_;
  std::mutex mutex_;
  std::map<VolumeId, DeviceRecord> inherited_devices_;
  CallPool driver_calls_{/*max_thread_count=*/1};
};

}  // namespace sidewinder
