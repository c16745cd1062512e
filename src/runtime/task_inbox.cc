#include "runtime/task_inbox.h"

#include <sys/eventfd.h>

namespace sidewinder {

void TaskInbox::Post(Task task) {
  std::unique_lock lock(mutex_);
  if (is_closed_) return;
  tasks_.push_back(std::move(task));
  // Under the lock, because the task may destroy the loop and with it this inbox.
  if (tasks_.size() == 1) eventfd_write(wakeup_event_.get(), 1);
}

std::vector<Task> TaskInbox::TakeTasks() {
  eventfd_t wakeup_count = 0;
  eventfd_read(wakeup_event_.get(), &wakeup_count);
  std::lock_guard lock(mutex_);
  return std::exchange(tasks_, {});
}

void TaskInbox::Close() {
  {
    std::lock_guard lock(mutex_);
    is_closed_ = true;
  }
  TakeTasks();
}

}  // namespace sidewinder
