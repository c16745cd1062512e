#pragma once

#include <pthread.h>

#include "base/check.h"

namespace sidewinder {

// While it exists, starting a thread fails with EAGAIN, as at the task limit.
class ScopedThreadStartFailure {
 public:
  ScopedThreadStartFailure() {
    SW_CHECK(pthread_getattr_default_np(&attributes_) == 0);
    SW_CHECK(pthread_attr_getstacksize(&attributes_, &original_stack_size_) == 0);
    SetDefaultStackSize(size_t{1} << 60);
  }
  ~ScopedThreadStartFailure() {
    SetDefaultStackSize(original_stack_size_);
    pthread_attr_destroy(&attributes_);
  }

 private:
  void SetDefaultStackSize(size_t stack_size) {
    SW_CHECK(pthread_attr_setstacksize(&attributes_, stack_size) == 0);
    SW_CHECK(pthread_setattr_default_np(&attributes_) == 0);
  }

  pthread_attr_t attributes_{};
  size_t original_stack_size_ = 0;
};

}  // namespace sidewinder
