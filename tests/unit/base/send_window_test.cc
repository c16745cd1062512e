#include "base/send_window.h"

#include <gtest/gtest.h>

namespace sidewinder {
namespace {

TEST(SendWindowTest, ConnectionsKeepASharedQueueShortAndRecover) {
  constexpr int kConnectionCount = 20;
  constexpr double kLinkBytesPerSecond = 40 * kMiB;
  SendWindow window;
  MonotonicTime time;
  const auto get_queue_delay = [&] {
    return Duration(static_cast<int64_t>(1e9 * kConnectionCount * window.size() / kLinkBytesPerSecond));
  };
  EXPECT_GT(get_queue_delay(), 200ms);
  for (; time < MonotonicTime(1s); time += 1ms) {
    if (window.RecordSend(kBlockSize, time)) window.Adjust(get_queue_delay(), time);
  }
  EXPECT_NEAR(ToSeconds(get_queue_delay()), 0.05, 0.005);
  for (; time < MonotonicTime(2s); time += 1ms) {
    if (window.RecordSend(kBlockSize, time)) window.Adjust(0s, time);
  }
  EXPECT_EQ(window.size(), SendWindow::kMaxSize);
}

}  // namespace
}  // namespace sidewinder
