#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

// Volume i has its replicas on disk (i - 1) % kDiskCount of both servers.
class IdleHedgingTest : public Scenario {
 protected:
  static constexpr int kDiskCount = 24;
  static constexpr int kVolumeCount = 96;
  static constexpr ByteRange kUnreadBlock{kMiB, kBlockSize};
  static constexpr SlowFault kConstant40Ms{40ms, 40ms};

  // The wait lets the servers write their caches back, so that a read reaches the disk.
  IdleHedgingTest() : Scenario({.disks_per_server = kDiskCount, .volume_count = kVolumeCount}) {
    for (const Guest& guest : world_.guests()) Submit(guest.volume_id(), GuestRequest::Kind::kWrite, kBlock);
    world_.RunFor(60s);
  }

  Request Submit(VolumeId volume_id, GuestRequest::Kind kind, ByteRange range) {
    return world_.guest(volume_id).SubmitRequest(*world_.FindOwner(volume_id), kind, range);
  }

  void WriteToNeighborDisk() {
    for (int count = 0; count < 5; ++count)
      FinishRequest(Submit(2, GuestRequest::Kind::kWrite, kUnreadBlock));
  }

  // Runs 48 requests a second on random volumes, and returns the fraction of the reads that were hedged.
  double MeasureHedgedFraction() {
    SeededRandom& random = world_.scheduler().random();
    int read_count = 0;
    for (int count = 0; count < 1200; ++count) {
      const VolumeId volume_id = 1 + random.DrawIndex(kVolumeCount);
      if (random.DrawBool(0.65)) {
        Submit(volume_id, GuestRequest::Kind::kWrite, kUnreadBlock);
      } else {
        Submit(volume_id, GuestRequest::Kind::kRead, kBlock);
        ++read_count;
      }
      world_.RunFor(21ms);
    }
    double hedged_read_count = 0;
    for (const Guest& guest : world_.guests())
      hedged_read_count +=
          world_.FindOwner(guest.volume_id())->product().GetCounters().mirror.hedged_read_count;
    return hedged_read_count / read_count;
  }
};

TEST_F(IdleHedgingTest, BurstOnBothSidesAddsFewReads) {
  for (SimulatedServer& server : world_.servers()) server.SetFault(kReferenceBurst);
  EXPECT_LT(MeasureHedgedFraction(), 0.06);
}

TEST_F(IdleHedgingTest, FirstReadIsNotHedgedToAnEquallySlowReplica) {
  for (SimulatedServer& server : world_.servers()) server.SetFault(kConstant40Ms);
  WriteToNeighborDisk();
  world_.RunFor(500ms);
  EXPECT_GE(Read(), 40ms);
  EXPECT_EQ(GetStatus().mirror_counters().hedged_read_count(), 0);
}

// Both instances are equal until the fault, so in one of them it hits the replica that the volume prefers.
class IdleHedgingPerServerTest : public IdleHedgingTest, public testing::WithParamInterface<int> {
 protected:
  Duration ReadDuringFreeze() {
    faulty_server_.SetDiskFault(0, FreezeFault{OperationFilter::kReads});
    return Read();
  }

  SimulatedServer& faulty_server_ = world_.servers()[GetParam()];
};
INSTANTIATE_TEST_SUITE_P(, IdleHedgingPerServerTest, testing::Values(0, 1));

TEST_P(IdleHedgingPerServerTest, FirstReadAvoidsTheSlowServer) {
  faulty_server_.SetFault(kConstant40Ms);
  WriteToNeighborDisk();
  world_.RunFor(500ms);
  EXPECT_LT(Read(), 10ms);
  EXPECT_EQ(GetStatus().mirror_counters().hedged_read_count(), 0);
}

TEST_P(IdleHedgingPerServerTest, SlowNeighborDisksDoNotDelayAHedge) {
  for (SimulatedServer& server : world_.servers()) {
    for (int disk_index = 1; disk_index < kDiskCount; ++disk_index)
      server.SetDiskFault(disk_index, kConstant40Ms);
  }
  WriteToNeighborDisk();
  world_.RunFor(500ms);
  EXPECT_LT(ReadDuringFreeze(), 50ms);
}

TEST_P(IdleHedgingPerServerTest, SlowWritesDoNotDelayAHedge) {
  for (SimulatedServer& server : world_.servers()) {
    server.SetExtraLatency(0, [](const SimulatedDiskOperation& operation) {
      return operation.kind == SimulatedDiskOperation::Kind::kRead ? 0ms : 40ms;
    });
  }
  for (int count = 0; count < 20; ++count) Write(kUnreadBlock);
  EXPECT_LT(ReadDuringFreeze(), 50ms);
}

TEST_P(IdleHedgingPerServerTest, OneSlowReadDoesNotDelayAHedge) {
  for (SimulatedServer& server : world_.servers()) {
    server.SetExtraLatency(0, [delay = Duration(240ms)](const SimulatedDiskOperation& operation) mutable {
      const bool is_guest_read = operation.kind == SimulatedDiskOperation::Kind::kRead &&
                                 operation.traffic_class == TrafficClass::kGuest;
      return is_guest_read ? std::exchange(delay, {}) : Duration();
    });
  }
  EXPECT_GE(Read(), 240ms);
  for (int count = 0; count < 10; ++count) Read();
  world_.RunFor(100ms);
  for (SimulatedServer* server : {&faulty_server_, &world_.servers()[1 - GetParam()]}) {
    server->SetDiskFault(0, FreezeFault{OperationFilter::kReads});
    EXPECT_LT(Read(), 50ms);
    server->ClearFaults();
    world_.RunFor(10ms);
  }
}

TEST_P(IdleHedgingPerServerTest, BurstThatEndedWithoutTrafficDoesNotDelayAHedge) {
  for (SimulatedServer& server : world_.servers()) server.SetFault(kConstant40Ms);
  for (int count = 0; count < 20; ++count) {
    Write(kUnreadBlock);
    Read();
  }
  world_.RunFor(60s);
  for (SimulatedServer& server : world_.servers()) server.ClearFaults();
  world_.RunFor(3s);
  EXPECT_LT(ReadDuringFreeze(), 50ms);
}

TEST_P(IdleHedgingPerServerTest, LateRepliesAfterAThawDoNotDelayAHedge) {
  for (const Duration freeze_duration : {300ms, 5000ms}) {
    for (int index = 0; index < 2; ++index) {
      SimulatedServer& server = world_.servers()[(GetParam() + index) % 2];
      server.SetFault(FreezeFault{});
      const std::array reads{StartRead(), StartRead(), StartRead(), StartRead()};
      for (const Request& read : reads) EXPECT_LT(FinishRequest(read), 50ms);
      world_.RunFor(freeze_duration);
      server.ClearFaults();
      world_.RunFor(20ms);
    }
  }
}

class ComparedReadTest : public Scenario {
 protected:
  ComparedReadTest() : Scenario({.checks_timing = false}) {}
};

TEST_F(ComparedReadTest, SlowReplicaGetsNoUnboundedBacklog) {
  constexpr ByteRange kRange{0, 4 * kMiB};
  Write(kRange);
  world_.controller().UpdateVolume(kVolumeId, [&](pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
    volume.mutable_layout()->mutable_mismatched()->add_ranges()->set_length(kRange.length);
    RaiseLayoutRevision(volume, unix_milliseconds);
  });
  world_.RunFor(1s);
  Write(kRange);  // Its reads are still compared, but one reply is enough.
  world_.RunFor(15s);
  server0_.SetFault(LimitFault{.bytes_per_second = 40 * kMiB});
  server1_.SetFault(LimitFault{.bytes_per_second = 2 * kMiB});
  const auto fill_queue = [&] {
    while (guest_.GetOutstandingCount() < 8) StartRead(kRange);
    return false;
  };
  world_.WaitUntil(fill_queue, 12s);
  world_.WaitUntil([&] { return guest_.GetOutstandingCount() == 0; });
  server1_.ClearFaults();
  server1_.SetFault(LimitFault{.bytes_per_second = 40 * kMiB});
  server0_.Crash();
  EXPECT_LT(Read(), Guest::kPromisedLatency);
}

}  // namespace
}  // namespace sidewinder
