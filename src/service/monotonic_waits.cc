// gRPC 1.51 runs its timers on Abseil 20220623, whose timed waits end at a wall-clock time. After a backward
// step of that clock, no reconnect, deadline or keepalive would run until it had caught up. These definitions
// override the libraries', and move gRPC's two kinds of timed wait to the monotonic clock.

#include <grpc/support/sync.h>
#include <grpc/support/time.h>
#include <linux/futex.h>
#include <sys/syscall.h>

#include "absl/synchronization/internal/waiter.h"
#include "absl/synchronization/mutex.h"

namespace {

// The clock of the calling thread's timed wait. 0 is the monotonic one.
thread_local int futex_clock_flag = FUTEX_CLOCK_REALTIME;

absl::Duration ConvertTimespec(gpr_timespec time) {
  return absl::Seconds(time.tv_sec) + absl::Nanoseconds(time.tv_nsec);
}

}  // namespace

// `futex_` counts the posts of a semaphore.
bool absl::synchronization_internal::Waiter::Wait(KernelTimeout t) {
  const timespec deadline = t.has_timeout() ? t.MakeAbsTimespec() : timespec{};
  while (futex_ == 0) {
    if (syscall(SYS_futex, &futex_, FUTEX_WAIT_BITSET_PRIVATE | futex_clock_flag, 0,
                t.has_timeout() ? &deadline : nullptr, nullptr, FUTEX_BITSET_MATCH_ANY) != 0 &&
        errno == ETIMEDOUT) {
      return false;
    }
  }
  --futex_;  // Only its own thread waits on it.
  return true;
}

bool absl::CondVar::WaitWithTimeout(Mutex* mu, Duration timeout) {
  futex_clock_flag = 0;
  const bool has_timed_out =
      WaitWithDeadline(mu, UnixEpoch() + ConvertTimespec(gpr_now(GPR_CLOCK_MONOTONIC)) + timeout);
  futex_clock_flag = FUTEX_CLOCK_REALTIME;
  return has_timed_out;
}

static_assert(GPR_ABSEIL_SYNC, "gpr_cv and gpr_mu must be Abseil's types");

int gpr_cv_wait(gpr_cv* cv, gpr_mu* mu, gpr_timespec abs_deadline) {
  return reinterpret_cast<absl::CondVar*>(cv)->WaitWithTimeout(
      reinterpret_cast<absl::Mutex*>(mu),
      ConvertTimespec(gpr_convert_clock_type(abs_deadline, GPR_TIMESPAN)));
}
