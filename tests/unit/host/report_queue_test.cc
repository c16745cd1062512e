#include "host/report_queue.h"

#include <gtest/gtest.h>

namespace sidewinder {
namespace {

TEST(ReportQueueTest, KeepsOldestEventsUntilRemovedAndCountsOverflow) {
  ReportQueue queue;
  for (size_t index = 0; index < ReportQueue::kMaxEventCount + 3; ++index) {
    pb::Event event;
    event.set_id(index);
    queue.AddEvent(event);
  }
  EXPECT_EQ(queue.GetDroppedEventCount(), 3);
  EXPECT_EQ(queue.PeekEvents(SIZE_MAX).size(), ReportQueue::kMaxEventCount);
  queue.RemoveEvents(2);
  EXPECT_EQ(queue.PeekEvents(1).at(0).id(), 2);
}

}  // namespace
}  // namespace sidewinder
