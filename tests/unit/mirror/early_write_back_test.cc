#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

class EarlyWriteBackTest : public Scenario {
 protected:
  EarlyWriteBackTest() : Scenario({.server_count = 4}) {}

  // Only server2 has the last write to kBlock, and an intent bit for it. The restart cannot reach server2.
  void RestartWithALaterWriteOnServer2() {
    Write({0, 64 * kKiB});  // This size bypasses the store's cache, so a read needs the disk.
    world_.RunFor(30s);     // The intent bits are cleared.
    StartMoveWithThreeInSyncReplicas();
    for (SimulatedServer* server : {&server0_, &server1_}) world_.SetBlocked(host0_, *server, true);
    StartWrite();
    world_.RunFor(10ms);
    host0_.Crash();
    for (SimulatedServer* server : {&server0_, &server1_, &server2_}) {
      world_.network().ResetConnections("host0", server->name());
      world_.SetBlocked(host0_, *server, server == &server2_);
    }
    host0_.Start();
  }

  static void DelayOperations(SimulatedServer& server, Duration read_delay, Duration write_delay) {
    server.SetExtraLatency(0, [=](const SimulatedDiskOperation& operation) {
      return operation.kind == SimulatedDiskOperation::Kind::kRead ? read_delay : write_delay;
    });
  }

  int64_t CountConnectedReplicas() {
    return std::ranges::count_if(GetStatus().replicas(), &pb::AttachmentStatus::Replica::is_connected);
  }

  SimulatedServer& server2_ = world_.servers()[2];
};

// The repair of a failed read is the first write to the block, but the block is not yet unreconciled.
TEST_F(EarlyWriteBackTest, ReadRepairDoesNotRevertTheVersionOfAReplicaThatIsKeptLater) {
  RestartWithALaterWriteOnServer2();
  const Request first_read = StartRead();
  world_.RunFor(500ms);
  server0_.SetFault(FailFault{OperationFilter::kReads});
  DelayOperations(server0_, 0ms, 1h);
  DelayOperations(server1_, 100ms, 1h);
  ASSERT_TRUE(world_.WaitUntil([&] { return GetStatus().wait_reason().ends_with("membership record"); }));

  ASSERT_EQ(GetStatus().unreconciled_bytes(), 0);

  // The read has waited too long for another member, so server2 is kept only when its peers store no record.
  world_.SetBlocked(host0_, server2_, false);
  ASSERT_TRUE(world_.WaitUntil([&] { return CountConnectedReplicas() == 3; }));
  ASSERT_EQ(GetStatus().mirror_counters().repaired_read_count(), 0);
  server2_.SetExtraLatency(0, [delay = Duration(1500ms)](const SimulatedDiskOperation& operation) mutable {
    const bool is_guest_write = operation.kind == SimulatedDiskOperation::Kind::kWrite &&
                                operation.traffic_class == TrafficClass::kGuest;
    return is_guest_write ? std::exchange(delay, {}) : Duration();
  });
  ASSERT_TRUE(world_.WaitUntil([&] { return GetStatus().state() != pb::AttachmentStatus::OPENING; }));
  ASSERT_EQ(GetStatus().mirror_counters().repaired_read_count(), 1);
  ASSERT_EQ(ListEjections().size(), 2);
  ASSERT_FALSE(first_read->status.has_value());

  Read();
  FinishRequest(first_read);
  Read();
}

}  // namespace
}  // namespace sidewinder
