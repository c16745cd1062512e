#include "policy/serial_assignment.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

#include "base/units.h"
#include "policy/layout_changes.h"
#include "protocol/disk_serial.h"

namespace sidewinder {
namespace {

// udev and libvirt accept '+', and no volume name contains it.
std::string MakeHashedSerial(const std::string& name) {
  return fmt::format("{:.9}+{:016x}", name, XXH3_64bits(name.data(), name.size()))
      .substr(0, kMaxDiskSerialLength);
}

}  // namespace

absl::Status ValidateDiskSerial(const std::string& serial) {
  if (serial.size() <= kMaxDiskSerialLength && ValidateName("serial", serial).ok()) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "serial={:?} is invalid; use 1 to {} letters, digits, '.', '_' or '-', starting with a letter or digit",
      serial.substr(0, kMaxNameLength), kMaxDiskSerialLength));
}

void SetExplicitDiskSerial(pb::VolumeLayout& layout, const std::string& serial) {
  if (serial.empty()) return;
  layout.set_disk_serial(serial);
  layout.set_is_disk_serial_explicit(true);
}

void InitializeDiskSerial(pb::VolumeLayout& layout) {
  if (layout.name().size() > kMaxDiskSerialLength) layout.set_disk_serial(MakeHashedSerial(layout.name()));
}

void ResolveDiskSerialCollision(pb::VolumeRecord& volume, std::span<const SharedVolume> host_volumes,
                                uint64_t unix_milliseconds) {
  if (volume.layout().is_disk_serial_explicit()) return;
  const std::string serial = GetDiskSerial(volume.layout());
  const auto has_same_serial = [&](const SharedVolume& other) {
    return other->layout().volume_id() != volume.layout().volume_id() &&
           GetDiskSerial(other->layout()) == serial;
  };
  if (std::ranges::none_of(host_volumes, has_same_serial)) return;
  volume.mutable_layout()->set_disk_serial(MakeHashedSerial(volume.layout().name()));
  RaiseLayoutRevision(volume, unix_milliseconds);
}

}  // namespace sidewinder
