#include "frontend/vhost_user/event_descriptor.h"

#include <liburing.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/uio.h>

#include <atomic>

namespace sidewinder::vhost_user {
namespace {

std::atomic<uint64_t> last_event_id = 0;

// A write to an eventfd has no flag that prevents blocking. The kernel's own signal for a completion never
// blocks, so this submits empty operations. An AIO context would delay the process's exit by 60 ms.
class SignalRing {
 public:
  SignalRing() : setup_result_(io_uring_queue_init(1, &ring_, 0)) {
    if (setup_result_ == 0) return;
    spdlog::error("io_uring_setup failed with errno={}, so a vhost-user client can block a thread",
                  -setup_result_);
  }
  SignalRing(const SignalRing&) = delete;
  SignalRing& operator=(const SignalRing&) = delete;
  ~SignalRing() {
    if (setup_result_ == 0) io_uring_queue_exit(&ring_);
  }

  void SignalEvent(int descriptor, uint64_t event_id) {
    // Guests must keep running if other programs have used up the user's locked memory.
    if (setup_result_ != 0) {
      eventfd_write(descriptor, 1);
      return;
    }
    if (registered_id_ != event_id) {
      io_uring_unregister_eventfd(&ring_);
      registered_id_ = io_uring_register_eventfd(&ring_, descriptor) == 0 ? event_id : 0;
    }
    // A failed submission leaves its operation in the queue.
    if (io_uring_sqe* const operation = io_uring_get_sqe(&ring_)) io_uring_prep_nop(operation);
    io_uring_submit(&ring_);
    io_uring_cq_advance(&ring_, io_uring_cq_ready(&ring_));
  }

 private:
  io_uring ring_{};
  const int setup_result_;
  uint64_t registered_id_ = 0;
};

}  // namespace

EventDescriptor::EventDescriptor(FileDescriptor file) : file_(std::move(file)), id_(++last_event_id) {}

void EventDescriptor::Signal() const {
  if (!file_.IsOpen()) return;
  thread_local SignalRing ring;
  ring.SignalEvent(file_.get(), id_);
}

bool EventDescriptor::Clear() const {
  eventfd_t count = 0;
  const iovec buffer{&count, sizeof(count)};
  const ssize_t size = preadv2(file_.get(), &buffer, 1, /*offset=*/-1, RWF_NOWAIT);
  return size > 0 || (size < 0 && errno == EAGAIN);
}

}  // namespace sidewinder::vhost_user
