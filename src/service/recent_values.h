#pragma once

#include <deque>
#include <mutex>

namespace sidewinder {

// The last `kCapacity` values that were added. Thread-safe.
template <typename Value, size_t kCapacity>
class RecentValues {
 public:
  void AddValue(const Value& value) {
    const std::lock_guard lock(mutex_);
    if (values_.size() == kCapacity) values_.pop_front();
    values_.push_back(value);
  }

  // Oldest first.
  std::deque<Value> CopyValues() const {
    const std::lock_guard lock(mutex_);
    return values_;
  }

 private:
  mutable std::mutex mutex_;
  std::deque<Value> values_;
};

}  // namespace sidewinder
