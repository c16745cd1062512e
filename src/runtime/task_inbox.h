#pragma once

#include <mutex>
#include <vector>

#include "base/types.h"
#include "runtime/file_descriptor.h"

namespace sidewinder {

// Carries tasks from any thread to one event loop, in FIFO order. Thread-safe, and may outlive the loop.
class TaskInbox {
 public:
  explicit TaskInbox(FileDescriptor wakeup_event) : wakeup_event_(std::move(wakeup_event)) {}

  // Once the loop has been destroyed, destroys `task` without running it.
  void Post(Task task);

 private:
  friend class UringEventLoop;

  std::vector<Task> TakeTasks();
  void Close();

  const FileDescriptor wakeup_event_;  // An eventfd that is readable while tasks are queued.
  std::mutex mutex_;
  std::vector<Task> tasks_;
  bool is_closed_ = false;
};

}  // namespace sidewinder
