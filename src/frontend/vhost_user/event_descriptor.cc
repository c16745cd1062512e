#include "frontend/vhost_user/event_descriptor.h"

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <array>

namespace sidewinder::vhost_user {
namespace {

constexpr size_t kAioEventCount = 128;

aio_context_t CreateAioContext() {
  aio_context_t context = 0;
  if (syscall(SYS_io_setup, kAioEventCount, &context) != 0)
    spdlog::error(
        "io_setup failed with errno={}, so a vhost-user client can block a thread; check fs.aio-max-nr",
        errno);
  return context;
}

}  // namespace

// A write to an eventfd has no flag that prevents blocking. The kernel's own signal for a completed AIO
// request never blocks, so this submits an empty read.
void SignalEvent(const FileDescriptor& event) {
  static const aio_context_t kContext = CreateAioContext();
  static const FileDescriptor kZeroDevice(open("/dev/zero", O_RDONLY | O_CLOEXEC));
  if (!event.IsOpen()) return;
  // Guests must keep running if other programs have used up the machine's AIO contexts.
  if (kContext == 0 || !kZeroDevice.IsOpen()) {
    eventfd_write(event.get(), 1);
    return;
  }
  iocb request{.aio_lio_opcode = IOCB_CMD_PREAD,
               .aio_fildes = static_cast<uint32_t>(kZeroDevice.get()),
               .aio_flags = IOCB_FLAG_RESFD,
               .aio_resfd = static_cast<uint32_t>(event.get())};
  std::array requests{&request};
  while (syscall(SYS_io_submit, kContext, requests.size(), requests.data()) < 0 && errno == EAGAIN) {
    std::array<io_event, kAioEventCount> completions;
    syscall(SYS_io_getevents, kContext, 0L, completions.size(), completions.data(), nullptr);
  }
}

bool ClearEvent(const FileDescriptor& event) {
  eventfd_t count = 0;
  const iovec buffer{&count, sizeof(count)};
  const ssize_t size = preadv2(event.get(), &buffer, 1, /*offset=*/-1, RWF_NOWAIT);
  return size > 0 || (size < 0 && errno == EAGAIN);
}

}  // namespace sidewinder::vhost_user
