#include "mirror/detection/ejection_rules.h"

#include <gtest/gtest.h>

#include "mirror/detection/replica_health.h"

namespace sidewinder {
namespace {

constexpr MonotonicTime kBlockedWriteTime(100s);

// The suspect makes progress, the write is in no queue, and the survivor keeps up.
BlockedWriteEvidence CreateLateWriteEvidence() {
  return {.send_time = kBlockedWriteTime,
          .request_deadline = kBlockedWriteTime + 1700ms,
          .stall_time = kBlockedWriteTime + 60s,
          .earliest_stall_time = kBlockedWriteTime + 60s,
          .latest_stall_time = kBlockedWriteTime + 60s,
          .survivors = {{.mask = 1}}};
}

void ExpectDecision(const BlockedWriteEvidence& evidence, EjectionDecision::Cause cause, Duration delay) {
  const EjectionDecision decision = SelectEarliestDecision(ApplyEjectionRules(evidence)).value();
  EXPECT_EQ(decision.cause, cause);
  EXPECT_EQ((decision.commit_time - kBlockedWriteTime) / 1ms, delay / 1ms);
  EXPECT_EQ(decision.survivor_mask, 1U);
}

TEST(EjectionRulesTest, OnlyTimeOutsideQueuesCounts) {
  BlockedWriteEvidence evidence = CreateLateWriteEvidence();
  ExpectDecision(evidence, EjectionDecision::Cause::kRequestDeadline, 1700ms);
  evidence.queue_end_time = evidence.overload_end_time = kBlockedWriteTime + 1s;
  ExpectDecision(evidence, EjectionDecision::Cause::kRequestDeadline, 1700ms);
  evidence.overload_end_time = kBlockedWriteTime + 2350ms;
  ExpectDecision(evidence, EjectionDecision::Cause::kRequestDeadline, 2s);
  evidence.has_write_backlog = true;
  ExpectDecision(evidence, EjectionDecision::Cause::kRequestDeadline, 2500ms);
}

TEST(EjectionRulesTest, QueueAtTheSurvivorNeedsNoConfirmedOverload) {
  BlockedWriteEvidence evidence = CreateLateWriteEvidence();
  evidence.queue_end_time = kBlockedWriteTime + 1s;
  evidence.survivors[0].has_queue = true;
  ExpectDecision(evidence, EjectionDecision::Cause::kRequestDeadline, 2500ms);
}

TEST(EjectionRulesTest, SuspectMustBeClearlySlowerThanASlowSurvivor) {
  BlockedWriteEvidence evidence = CreateLateWriteEvidence();
  evidence.survivors[0].is_faster = true;
  evidence.survivors[0].slow_write_latency = 1200ms;
  evidence.survivors[0].slow_write_time = kBlockedWriteTime + 1200ms;
  ExpectDecision(evidence, EjectionDecision::Cause::kRequestDeadline, 2200ms);
  evidence.survivors[0].slow_write_time = kBlockedWriteTime + 10s;
  ExpectDecision(evidence, EjectionDecision::Cause::kRequestDeadline, 3600ms);
}

TEST(EjectionRulesTest, ConfirmedLackOfCapacityOverridesTheQueue) {
  BlockedWriteEvidence evidence = CreateLateWriteEvidence();
  evidence.queue_end_time = evidence.overload_end_time = kBlockedWriteTime + 10s;
  evidence.survivors[0].is_faster = true;
  ExpectDecision(evidence, EjectionDecision::Cause::kLowCapacity, 1300ms);
  evidence.survivors[0].has_queue = true;
  ExpectDecision(evidence, EjectionDecision::Cause::kLowCapacity, 1600ms);
}

TEST(EjectionRulesTest, LagOfEitherServerIsQueueTime) {
  BlockedWriteEvidence evidence = CreateLateWriteEvidence();
  evidence.server_lag = 100ms;
  ExpectDecision(evidence, EjectionDecision::Cause::kRequestDeadline, 1700ms);
  evidence.has_write_backlog = true;
  ExpectDecision(evidence, EjectionDecision::Cause::kRequestDeadline, 2500ms);
  evidence.survivors[0].is_faster = true;
  ExpectDecision(evidence, EjectionDecision::Cause::kLowCapacity, 1300ms);
  evidence.survivors[0].server_lag = 200ms;
  ExpectDecision(evidence, EjectionDecision::Cause::kRequestDeadline, 3300ms);
  evidence.survivors[0].outpaces_device = true;
  ExpectDecision(evidence, EjectionDecision::Cause::kLowCapacity, 1300ms);
}

TEST(EjectionRulesTest, QuietVolumeWaitsOnlyIfBothServersLag) {
  BlockedWriteEvidence evidence = CreateLateWriteEvidence();
  evidence.survivors[0].server_lag = 100ms;
  ExpectDecision(evidence, EjectionDecision::Cause::kRequestDeadline, 1700ms);
  evidence.is_server_lagging = true;
  ExpectDecision(evidence, EjectionDecision::Cause::kRequestDeadline, 2500ms);
}

TEST(EjectionRulesTest, LaggingSurvivorPostponesAStall) {
  BlockedWriteEvidence evidence = CreateLateWriteEvidence();
  evidence.stall_time = kBlockedWriteTime + 1s;
  ExpectDecision(evidence, EjectionDecision::Cause::kNoProgress, 1s);
  evidence.survivors[0].server_lag = 500ms;
  evidence.is_server_lagging = true;
  ExpectDecision(evidence, EjectionDecision::Cause::kNoProgress, 2s);
  evidence.latest_stall_time = kBlockedWriteTime + 1700ms;
  ExpectDecision(evidence, EjectionDecision::Cause::kNoProgress, 1700ms);
}

TEST(EjectionRulesTest, SurvivorThatLagsBySecondsIsNoBetterThanASilenceOfSeconds) {
  BlockedWriteEvidence evidence = CreateLateWriteEvidence();
  evidence.stall_time = evidence.latest_stall_time = kBlockedWriteTime + 1700ms;
  evidence.survivors[0].server_lag = 2s;
  ExpectDecision(evidence, EjectionDecision::Cause::kNoProgress, 13'700ms);
}

TEST(LatestStallTimeTest, OnlyRepliesToOtherVolumesPostponeAnUnconfirmedStall) {
  ReplicaHealth health(500ms);
  EXPECT_EQ(health.GetLatestStallTime(kBlockedWriteTime, {}), kBlockedWriteTime + 1700ms);
  EXPECT_EQ(health.GetLatestStallTime(kBlockedWriteTime, kBlockedWriteTime + 1s), kBlockedWriteTime + 2700ms);
  health.RecordObservation(/*round_trip=*/500ms, kBlockedWriteTime + 1s);
  EXPECT_EQ(health.GetLatestStallTime(kBlockedWriteTime, kBlockedWriteTime + 1s), kBlockedWriteTime + 1700ms);
}

TEST(EvidenceCounterTest, SingleSamplesNeitherResetNorConfirm) {
  EvidenceCounter mostly_true;
  EvidenceCounter alternating;
  MonotonicTime time = kBlockedWriteTime;
  for (int index = 0; index < 11; ++index) {
    time += 100ms;
    mostly_true.AddSample(index % 4 != 3, 1s, time);
    alternating.AddSample(index % 2 == 0, 1s, time);
  }
  EXPECT_EQ(mostly_true.GetExpiryTime(500ms), time + 200ms);
  EXPECT_EQ(alternating.GetExpiryTime(500ms), MonotonicTime{});
}

TEST(EjectionRulesTest, EndOfALongBacklogGetsAHealthyServiceTime) {
  BlockedWriteEvidence evidence = CreateLateWriteEvidence();
  evidence.request_deadline = kBlockedWriteTime + 1s;
  evidence.queue_end_time = evidence.overload_end_time = kBlockedWriteTime + 10s;
  ExpectDecision(evidence, EjectionDecision::Cause::kRequestDeadline, 11300ms);
}

TEST(EjectionRulesTest, SlowSurvivorLeavesOnlyTheStallRule) {
  BlockedWriteEvidence evidence = CreateLateWriteEvidence();
  evidence.survivors[0].write_service_time = 1100ms;
  ExpectDecision(evidence, EjectionDecision::Cause::kNoProgress, 60s);
}

TEST(LacksCapacityTest, OnlyTheCurrentRateOfThePeerCounts) {
  const Throughput slow_rate{100, 1 * kMiB};
  const Throughput fast_rate = slow_rate.Scale(5);
  LoadSample suspect{
      .server_requests = {slow_rate, slow_rate}, .volume_writes = slow_rate, .has_path_backlog = true};
  EXPECT_TRUE(LacksCapacity(suspect, {.server_writes = {fast_rate, fast_rate}, .volume_writes = fast_rate}));
  // A peer that has thawed completes its backlog at once.
  EXPECT_FALSE(LacksCapacity(suspect, {.server_writes = {slow_rate, fast_rate}, .volume_writes = fast_rate}));
  suspect.has_path_backlog = false;
  EXPECT_FALSE(LacksCapacity(suspect, {.server_writes = {fast_rate, fast_rate}, .volume_writes = fast_rate}));
}

}  // namespace
}  // namespace sidewinder
