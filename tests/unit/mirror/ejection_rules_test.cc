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
          .service_start_time = kBlockedWriteTime,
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
  ExpectDecision(evidence, EjectionDecision::Cause::kSlowDevice, 1700ms);
  evidence.service_start_time = kBlockedWriteTime + 400ms;
  ExpectDecision(evidence, EjectionDecision::Cause::kSlowDevice, 1700ms);
  evidence.service_start_time = kBlockedWriteTime + 10s;
  ExpectDecision(evidence, EjectionDecision::Cause::kSlowDevice, 11'300ms);
}

TEST(EjectionRulesTest, SlowSurvivorPostponesAllButAHungWrite) {
  BlockedWriteEvidence evidence = CreateLateWriteEvidence();
  evidence.survivors[0].write_latency = 1200ms;
  ExpectDecision(evidence, EjectionDecision::Cause::kSlowDevice, 3600ms);
  evidence.is_hung = true;
  ExpectDecision(evidence, EjectionDecision::Cause::kHungWrite, 1700ms);
}

TEST(EjectionRulesTest, SurvivorWithAHungWriteLeavesOnlyTheStallRule) {
  BlockedWriteEvidence evidence = CreateLateWriteEvidence();
  evidence.survivors[0].low_capacity_time = kBlockedWriteTime;
  evidence.survivors[0].has_hung_write = true;
  ExpectDecision(evidence, EjectionDecision::Cause::kNoProgress, 60s);
}

TEST(EjectionRulesTest, OnlyTheFastSurvivorOfTwoJustifiesTheEjection) {
  BlockedWriteEvidence evidence = CreateLateWriteEvidence();
  evidence.survivors.push_back({.mask = 2, .write_latency = 1200ms});
  ExpectDecision(evidence, EjectionDecision::Cause::kSlowDevice, 1700ms);
  evidence.survivors[0].low_capacity_time = kBlockedWriteTime;
  ExpectDecision(evidence, EjectionDecision::Cause::kLowCapacity, 1600ms);
}

TEST(EjectionRulesTest, ConfirmedLackOfCapacityOverridesTheQueue) {
  BlockedWriteEvidence evidence = CreateLateWriteEvidence();
  evidence.service_start_time = kBlockedWriteTime + 10s;
  evidence.survivors[0].low_capacity_time = kBlockedWriteTime;
  ExpectDecision(evidence, EjectionDecision::Cause::kLowCapacity, 1600ms);
  evidence.has_ejection_token = true;
  ExpectDecision(evidence, EjectionDecision::Cause::kLowCapacity, 1300ms);
  evidence.survivors[0].low_capacity_time = kBlockedWriteTime + 2s;
  ExpectDecision(evidence, EjectionDecision::Cause::kLowCapacity, 2500ms);
}

// An open bug: the suspect's wait for the CPU counts as queue time, although the survivor keeps up.
TEST(EjectionRulesTest, DISABLED_LaggingSuspectIsEjectedInTime) {
  BlockedWriteEvidence evidence = CreateLateWriteEvidence();
  evidence.server_lag = 100ms;
  const EjectionDecision decision = SelectEarliestDecision(ApplyEjectionRules(evidence)).value();
  EXPECT_EQ(decision.cause, EjectionDecision::Cause::kSlowDevice);
  EXPECT_EQ(decision.survivor_mask, 1U);
  EXPECT_GE(decision.commit_time, evidence.request_deadline);
  EXPECT_LT((decision.commit_time - kBlockedWriteTime) / 1ms, 2000);
}

TEST(EjectionRulesTest, LaggingSurvivorPostponesAStall) {
  BlockedWriteEvidence evidence = CreateLateWriteEvidence();
  evidence.stall_time = kBlockedWriteTime + 1s;
  ExpectDecision(evidence, EjectionDecision::Cause::kNoProgress, 1s);
  evidence.server_lag = evidence.survivors[0].server_lag = 500ms;
  ExpectDecision(evidence, EjectionDecision::Cause::kNoProgress, 2s);
  evidence.latest_stall_time = kBlockedWriteTime + 1700ms;
  ExpectDecision(evidence, EjectionDecision::Cause::kNoProgress, 1700ms);
}

TEST(EjectionRulesTest, SurvivorThatLagsBySecondsIsNoBetterThanASilenceOfSeconds) {
  BlockedWriteEvidence evidence = CreateLateWriteEvidence();
  evidence.stall_time = evidence.latest_stall_time = kBlockedWriteTime + 1700ms;
  evidence.server_lag = evidence.survivors[0].server_lag = 2s;
  ExpectDecision(evidence, EjectionDecision::Cause::kNoProgress, 13'700ms);
}

TEST(LatestStallTimeTest, OnlyRepliesToOtherVolumesPostponeAnUnconfirmedStall) {
  ReplicaHealth health(500ms);
  EXPECT_EQ(health.GetLatestStallTime(kBlockedWriteTime, {}), kBlockedWriteTime + 1700ms);
  EXPECT_EQ(health.GetLatestStallTime(kBlockedWriteTime, kBlockedWriteTime + 1s), kBlockedWriteTime + 2700ms);
  health.RecordObservation(/*round_trip=*/500ms, kBlockedWriteTime + 1s);
  EXPECT_EQ(health.GetLatestStallTime(kBlockedWriteTime, kBlockedWriteTime + 1s), kBlockedWriteTime + 1700ms);
}

}  // namespace
}  // namespace sidewinder
