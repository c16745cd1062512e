#pragma once

#include <optional>

#include "runtime/descriptor_watcher.h"
#include "runtime/file_descriptor.h"

namespace sidewinder::vhost_user {

// Tells a reset of the device from a stop of the VM. QEMU sends the same messages for both, but closes the
// file of the inflight region only in a reset.
class ResetProbe {
 public:
  // `inflight_file` is from the front end's latest start of the device.
  ResetProbe(UringEventLoop& loop, const FileDescriptor& inflight_file);

  // Runs `callback` once the front end's main loop has finished any reset or stop that it has begun. Replaces
  // the callback of an earlier call. `backend_socket` must outlive the probe.
  void WaitForMainLoop(const FileDescriptor& backend_socket, Task callback);
  // Like WaitForMainLoop. Call it at most once, after the last reply of a stop, when this process has no
  // descriptor or mapping of `inflight_file` left.
  void CheckForReset(const FileDescriptor& backend_socket, absl::AnyInvocable<void(bool is_reset)> callback);

 private:
  UringEventLoop& loop_;
  FileDescriptor reopened_file_;  // Another open file description, so its lock conflicts with the original's.
  std::optional<DescriptorWatcher> reply_watcher_;
};

}  // namespace sidewinder::vhost_user
