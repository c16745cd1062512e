#include "frontend/vhost_user/reset_probe.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include "frontend/vhost_user/message.h"

namespace sidewinder::vhost_user {

ResetProbe::ResetProbe(UringEventLoop& loop, const FileDescriptor& inflight_file)
    : loop_(loop),
      reopened_file_(open(fmt::format("/proc/self/fd/{}", inflight_file.get()).c_str(),
                          O_RDONLY | O_NONBLOCK | O_CLOEXEC)) {
  // The lock belongs to the open file description, so it lasts until the front end closes its descriptor.
  flock(inflight_file.get(), LOCK_SH | LOCK_NB);
}

void ResetProbe::WaitForMainLoop(const FileDescriptor& backend_socket, Task callback) {
  // QEMU ignores this message while the device is stopped. Its main loop replies, so not during the stop.
  if (!SendMessage(backend_socket, MessageType::kBackendConfigChange, kNeedReplyFlag, "").ok()) return;
  reply_watcher_.emplace(loop_, backend_socket.get(), Readiness::kReadable,
                         [this, callback = std::move(callback)]() mutable {
                           reply_watcher_->SetEnabled(false);
                           callback();
                         });
  reply_watcher_->SetEnabled(true);
}

void ResetProbe::CheckForReset(const FileDescriptor& backend_socket,
                               absl::AnyInvocable<void(bool is_reset)> callback) {
  WaitForMainLoop(backend_socket, [this, callback = std::move(callback)]() mutable {
    callback(flock(reopened_file_.get(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK);
  });
}

}  // namespace sidewinder::vhost_user
