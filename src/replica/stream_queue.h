#pragma once

#include <array>
#include <deque>

#include "protocol/credits.h"
#include "protocol/frame.h"
#include "replica/cpu_wait_clock.h"

namespace sidewinder {

struct QueuedRequest : Frame {
  CpuWaitClock::Reading arrival;
};

// The disk requests of one stream that have not started, in one FIFO per credit class other than kControl.
// Overlapping writes leave in arrival order, whatever their class, and a background write that a guest write
// waits for passes the others. The stream's credits bound the size.
class StreamQueue {
 public:
  void Push(QueuedRequest request);

  // Returns null if no request of the class may start.
  const FrameHeader* Peek(CreditClass credit_class) const;
  size_t GetLength(CreditClass credit_class) const { return GetQueue(credit_class).size(); }
  // Returns null if there is none.
  const QueuedRequest* FindOldestGuestWrite() const;
  // Moves the first background request to the back, if only the guest writes ahead of it keep it from
  // starting.
  void PostponeBlockedBackgroundRequest();
  // Requires that Peek returns a request.
  QueuedRequest Pop(CreditClass credit_class);

  bool HasBackgroundRequest() const { return !GetQueue(CreditClass::kBackground).empty(); }
  // True if a guest write waits for the next background request.
  bool HasUrgentBackgroundRequest() const { return urgent_count_ > 0; }

 private:
  std::deque<QueuedRequest>& GetQueue(CreditClass credit_class) {
    return queues_[static_cast<size_t>(credit_class)];
  }
  const std::deque<QueuedRequest>& GetQueue(CreditClass credit_class) const {
    return queues_[static_cast<size_t>(credit_class)];
  }

  // The background queue also holds, never at its front, the guest writes that wait for a write in it.
  std::array<std::deque<QueuedRequest>, 3> queues_;
  size_t urgent_count_ = 0;  // Those writes and all that they wait for are its first entries.
};

}  // namespace sidewinder
