#include <gtest/gtest.h>

#include "tests/unit/replica/test_server.h"

namespace sidewinder {
namespace {

// Disk 0 has a closed loop of writes, and the others only the probes of an idle disk.
class HotDiskTest : public testing::Test {
 protected:
  static constexpr uint32_t kDiskCount = 3;

  HotDiskTest() {
    client_->StartClosedLoop(32, [this] { return MakeWriteRequest({DrawOffset(), 64 * kKiB}, 1); });
  }

  uint64_t DrawOffset() { return server_.scheduler.random().DrawIndex(1024) * 64 * kKiB; }

  // Returns the hot_seconds of disk 0 at the end.
  uint32_t RunHeartbeats(int second_count) {
    for (int second = 0; second < second_count; ++second) {
      for (uint32_t index = 0; index < kDiskCount; ++index) {
        if (second % 5 == 0) server_.service(index).ProbeIfIdle();
        server_.service(index).GetReport();
      }
      server_.scheduler.RunFor(1s);
    }
    return server_.service().GetReport().trend().hot_seconds();
  }

  const LimitFault limit_{.bytes_per_second = 8 * kMiB};  // Its copies share one queue.
  TestServer server_{{.disk_count = kDiskCount}};
  std::unique_ptr<TestClient> client_ = server_.OpenNewReplica(1);
};

TEST_F(HotDiskTest, DiskThatSharesItsQueueWithIdleOnesIsNotHot) {
  for (uint32_t index = 0; index < kDiskCount; ++index) server_.fault_disk(index).SetFault(limit_);
  EXPECT_EQ(RunHeartbeats(40), 0u);
}

TEST_F(HotDiskTest, FreezeDoesNotCount) {
  server_.fault_disk().SetFault(limit_);
  EXPECT_GE(RunHeartbeats(20), 10u);
  server_.fault_disk().SetFault(FreezeFault{}, 2s);
  EXPECT_EQ(RunHeartbeats(8), 0u);
}

TEST_F(HotDiskTest, ResyncDoesNotCount) {
  server_.fault_disk().SetFault(limit_);
  auto target = server_.OpenNewReplica(2);
  target->StartClosedLoop(1, [this] {
    return MakeWriteRequest({DrawOffset(), 64 * kKiB}, 1, kBackgroundFlag);
  });
  EXPECT_EQ(RunHeartbeats(30), 0u);
  target.reset();
  EXPECT_EQ(RunHeartbeats(8), 0u);
  EXPECT_GE(RunHeartbeats(8), 10u);
}

}  // namespace
}  // namespace sidewinder
