#include "mirror/detection/replica_load.h"

#include <gtest/gtest.h>

#include "protocol/throughput_encoding.h"

namespace sidewinder {
namespace {

constexpr MonotonicTime kReportTime(100s);
constexpr Throughput kSlowRate{100, 4 * kMiB};

pb::ResourceLoad MakeResourceLoad(const Throughput& rate, bool has_backlog = false) {
  pb::ResourceLoad load;
  *load.mutable_delivered() = *load.mutable_sustained() = EncodeThroughput(rate);
  load.set_has_backlog(has_backlog);
  return load;
}

pb::OverloadReport MakeOverloadReport(const Throughput& rate, bool has_disk_backlog = false) {
  pb::OverloadReport report;
  *report.mutable_disk() = *report.mutable_all_disks() = MakeResourceLoad(rate, has_disk_backlog);
  *report.mutable_server() = MakeResourceLoad(rate);
  return report;
}

void RecordOverloadReport(ReplicaLoad& load, const pb::OverloadReport& report) {
  load.RecordReport(report, /*oldest_sequence=*/7, /*stream_reply_time=*/{}, kReportTime, kReportTime);
}

bool CompareReports(pb::OverloadReport suspect_report, pb::OverloadReport peer_report,
                    Duration suspect_latency = {}, Duration peer_latency = {}) {
  ReplicaLoad suspect;
  ReplicaLoad peer;
  suspect_report.mutable_disk()->set_latency_microseconds(suspect_latency / 1us);
  peer_report.mutable_disk()->set_latency_microseconds(peer_latency / 1us);
  RecordOverloadReport(suspect, suspect_report);
  RecordOverloadReport(peer, peer_report);
  return suspect.LacksCapacity(peer, kReportTime);
}

TEST(ReplicaLoadTest, PeerDiskNeedsFourTimesTheOperationsAndTheBytes) {
  const pb::OverloadReport suspect = MakeOverloadReport(kSlowRate, /*has_disk_backlog=*/true);
  EXPECT_TRUE(CompareReports(suspect, MakeOverloadReport(kSlowRate.Scale(5))));
  EXPECT_FALSE(CompareReports(suspect, MakeOverloadReport(kSlowRate.Scale(3))));
  EXPECT_FALSE(CompareReports(suspect, MakeOverloadReport({10'000, kSlowRate.bytes_per_second})));
}

TEST(ReplicaLoadTest, PeerMustExceedTheSumOfTheSaturatedDisks) {
  pb::OverloadReport suspect = MakeOverloadReport(kSlowRate, /*has_disk_backlog=*/true);
  *suspect.mutable_all_disks() = MakeResourceLoad(kSlowRate.Scale(12), /*has_backlog=*/true);
  pb::OverloadReport peer = MakeOverloadReport(kSlowRate.Scale(10));
  EXPECT_FALSE(CompareReports(suspect, peer));
  *peer.mutable_all_disks() = MakeResourceLoad(kSlowRate.Scale(120));
  EXPECT_TRUE(CompareReports(suspect, peer));
}

TEST(ReplicaLoadTest, SimilarLongLatenciesAreNotComparedByCapacity) {
  const pb::OverloadReport suspect = MakeOverloadReport(kSlowRate, /*has_disk_backlog=*/true);
  const pb::OverloadReport peer = MakeOverloadReport(kSlowRate.Scale(10));
  EXPECT_FALSE(CompareReports(suspect, peer, 1500ms, 800ms));
  EXPECT_FALSE(CompareReports(suspect, peer, 220ms, 200ms));
  EXPECT_TRUE(CompareReports(suspect, peer, 1500ms, 400ms));
  EXPECT_TRUE(CompareReports(suspect, peer, 100ms, 60ms));
}

TEST(ReplicaLoadTest, FastDiskOfAServerWithLongLatenciesIsNotCompared) {
  pb::OverloadReport peer = MakeOverloadReport(kSlowRate.Scale(10));
  peer.mutable_all_disks()->set_latency_microseconds(200ms / 1us);
  EXPECT_FALSE(CompareReports(MakeOverloadReport(kSlowRate, /*has_disk_backlog=*/true), peer, 220ms, 5ms));
}

TEST(ReplicaLoadTest, DeviceQueueCountsOnlyIfBothServersHaveABacklog) {
  const auto get_delay = [](Duration latency, Duration peer_latency, bool has_peer_backlog) {
    std::array<ReplicaLoad, 2> loads;
    for (const int index : {0, 1}) {
      pb::OverloadReport report = MakeOverloadReport(kSlowRate, index == 0 || has_peer_backlog);
      report.mutable_all_disks()->set_latency_microseconds((index == 0 ? latency : peer_latency) / 1us);
      RecordOverloadReport(loads[index], report);
    }
    return loads[0].GetSharedQueueDelay(loads[1], kReportTime);
  };
  EXPECT_EQ(get_delay(500ms, 200ms, /*has_peer_backlog=*/true), 375ms);
  EXPECT_EQ(get_delay(500ms, 200ms, /*has_peer_backlog=*/false), 0s);
  EXPECT_EQ(get_delay(500ms, 70ms, /*has_peer_backlog=*/true), 0s);
  EXPECT_EQ(get_delay(60ms, 60ms, /*has_peer_backlog=*/true), 0s);
}

// The host's own link may be the limit, unless the server says that it waits for its CPU.
TEST(ReplicaLoadTest, ServerRatesAloneCountOnlyAgainstAStarvedServer) {
  pb::OverloadReport suspect = MakeOverloadReport(kSlowRate);
  const pb::OverloadReport peer = MakeOverloadReport(kSlowRate.Scale(5));
  EXPECT_FALSE(CompareReports(suspect, peer));
  suspect.mutable_server()->set_has_backlog(true);
  EXPECT_TRUE(CompareReports(suspect, peer));
}

TEST(ReplicaLoadTest, SchedulerWaitIsQueueTimeOnlyOnABusyServer) {
  for (const bool has_backlog : {false, true}) {
    pb::OverloadReport report = MakeOverloadReport({10, kBlockSize}, has_backlog);
    *report.mutable_oldest_write() = EncodeTimeAccount({.scheduler_wait = 1s, .device_time = 200ms});
    report.set_oldest_write_sequence(7);
    ReplicaLoad load;
    RecordOverloadReport(load, report);
    EXPECT_EQ(load.queue_end_time(), has_backlog ? kReportTime - 200ms : MonotonicTime{});
  }
}

TEST(ReplicaLoadTest, RepliesWithoutAnAccountShowAMovingQueue) {
  ReplicaLoad load;
  load.RecordOldestWriteReply(std::nullopt, kReportTime);
  EXPECT_EQ(load.queue_end_time(), kReportTime);
}

TEST(ReplicaLoadTest, OnlyALongInterruptionRestartsTheConfirmation) {
  ReplicaLoad load;
  load.RecordComparison(1, true, kReportTime);
  load.RecordComparison(1, false, kReportTime + 100ms);
  EXPECT_EQ(load.GetLowCapacityTime(1), MonotonicTime::max());
  load.RecordComparison(1, true, kReportTime + 200ms);
  EXPECT_EQ(load.GetLowCapacityTime(1), kReportTime);
  EXPECT_EQ(load.GetLowCapacityTime(2), MonotonicTime::max());
  load.RecordComparison(1, true, kReportTime + 1s);
  EXPECT_EQ(load.GetLowCapacityTime(1), kReportTime + 1s);
}

}  // namespace
}  // namespace sidewinder
