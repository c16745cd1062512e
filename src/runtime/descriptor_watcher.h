#pragma once

#include <poll.h>

#include "runtime/uring_event_loop.h"

namespace sidewinder {

enum class Readiness : uint8_t { kReadable = POLLIN, kWritable = POLLOUT };

// While enabled, runs a callback once per loop iteration for as long as a descriptor is ready or has an
// error. The callback must tolerate EAGAIN, and may destroy the watcher. Starts disabled.
class DescriptorWatcher {
 public:
  DescriptorWatcher(UringEventLoop& loop, int descriptor, Readiness readiness, Task callback);
  DescriptorWatcher(const DescriptorWatcher&) = delete;
  DescriptorWatcher& operator=(const DescriptorWatcher&) = delete;
  // The kernel keeps the file open until the end of this loop iteration.
  ~DescriptorWatcher();

  void SetEnabled(bool is_enabled);

 private:
  friend class UringEventLoop;
  class PollOperation;

  // Between iterations, these take the poll out of one thread's ring and put it into another's.
  void Suspend();
  void Resume();

  UringEventLoop& loop_;
  PollOperation* operation_;  // Deletes itself, because the kernel may use it after the destructor.
};

}  // namespace sidewinder
