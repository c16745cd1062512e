#pragma once

#include "attachment/attachment.h"
#include "host/device_directory.h"

namespace sidewinder {

// Keeps one volume mapped to a kernel NBD device, connected and at the volume's size. Belongs to the volume's
// data thread. Destroying it keeps the device, whose requests then wait for the next daemon.
class DeviceMapping {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // Serves `socket` without a handshake, and destroys `registration` when that session has ended.
    virtual void StartDeviceSession(FileDescriptor socket, uint64_t guest_id,
                                    std::shared_ptr<void> registration) = 0;
    // Closes that session, and cancels its requests.
    virtual void CloseDeviceSession(uint64_t guest_id) = 0;
    // Fails while a VM could change data under the page cache of a new device.
    virtual absl::Status CheckNewDevice() const = 0;
    virtual void HandleDeviceChange() = 0;
  };

  DeviceMapping(UringEventLoop& loop, DeviceDirectory& directory, Attachment& attachment, Owner& owner);

  // Follows the attachment's assignment and size. Replaces a device that has missed a detach or a takeover.
  void Update();
  // The device then fails every request, permanently.
  void Unmap();
  // Replaces the device after the current task. No later daemon reconnects it either.
  void Revoke();

  // The device's identity as a client, which is the same in every daemon.
  std::optional<uint64_t> GetGuestId() const;
  void AddToStatus(pb::AttachmentStatus& status) const;

 private:
  void Connect();
  void HandleConnectResult(const absl::StatusOr<uint32_t>& index, FileDescriptor socket);
  void SetResizing(bool is_resizing);
  void Resize();
  void HandleError(const absl::Status& status);
  void ScheduleUpdate(Duration delay);

  UringEventLoop& loop_;
  DeviceDirectory& directory_;
  Attachment& attachment_;
  Owner& owner_;
  std::optional<DeviceRecord> record_;
  uint64_t device_size_ = 0;  // 0 if it is unknown.
  bool is_connected_ = false;
  bool is_calling_driver_ = false;
  bool is_resizing_ = false;  // A resize can wait for a reconnect or a disconnect, so it delays neither.
  absl::Status status_;
  Timer update_timer_;
  CallbackScope scope_;  // Ends with the record.
};

}  // namespace sidewinder
