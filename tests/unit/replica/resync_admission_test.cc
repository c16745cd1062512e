#include <gmock/gmock.h>

#include "tests/unit/replica/test_server.h"

namespace sidewinder {
namespace {

using testing::ElementsAre;

class AdmissionScenario {
 public:
  explicit AdmissionScenario(AdmissionOrder order = AdmissionOrder::kSmallestFirst)
      : server({.disk_bandwidth = kMinBandwidth,
                .config = {.max_resyncs_per_disk = 1, .admission_order = order}}) {}

  void StartResync(ReplicaId replica_id, uint64_t remaining_bytes, bool is_stuck = false) {
    TestClient& client = *(clients[replica_id] = server.OpenNewReplica(replica_id));
    client.SendRequest(MakeAcquireRequest(remaining_bytes), [=, this, &client](const Frame&) {
      admitted_ids.push_back(replica_id);
      if (!is_stuck)
        client.StartClosedLoop(2, [] { return MakeWriteRequest({0, 64 * kKiB}, 1, kBackgroundFlag); });
    });
    server.scheduler.RunFor(10ms);
  }

  void EndAdmittedStream() {
    clients.erase(admitted_ids.back());
    server.scheduler.RunFor(2ms);
  }

  TestServer server;
  std::map<ReplicaId, std::unique_ptr<TestClient>> clients;
  std::vector<ReplicaId> admitted_ids;
};

std::vector<ReplicaId> GetAdmittedIds(AdmissionOrder order) {
  AdmissionScenario scenario(order);
  for (const ReplicaId replica_id : {3, 4, 1, 2}) scenario.StartResync(replica_id, replica_id * kGiB);
  scenario.server.scheduler.RunFor(3s);
  EXPECT_EQ(scenario.admitted_ids.size(), 1u);
  for (int index = 0; index < 3; ++index) scenario.EndAdmittedStream();
  return scenario.admitted_ids;
}

TEST(ResyncAdmissionTest, FollowsTheConfiguredOrder) {
  EXPECT_THAT(GetAdmittedIds(AdmissionOrder::kSmallestFirst), ElementsAre(3, 1, 2, 4));
  EXPECT_THAT(GetAdmittedIds(AdmissionOrder::kArrival), ElementsAre(3, 4, 1, 2));
}

// Returns how long the admission takes on a disk that guests saturate for `overload_duration`.
Duration MeasureAdmissionDelay(bool was_ejected_as_slow, Duration overload_duration) {
  TestServer server;
  const auto guest = server.OpenNewReplica(1);
  const auto target = server.OpenNewReplica(2);
  guest->RunRequest(MakeWriteRequest({0, kMaxDataLength}, 1));
  server.fault_disk().SetFault(LimitFault{.operations_per_second = 200}, 1s + overload_duration);
  int request_count = 0;
  std::function<void()> send_read = [&] {
    if (++request_count > 200 * (1 + overload_duration / 1s)) return;
    guest->SendRequest(MakeRangeRequest(FrameType::kRead, {0, kBlockSize}),
                       [&](const Frame&) { send_read(); });
  };
  for (int index = 0; index < 64; ++index) send_read();
  server.scheduler.RunFor(1s);
  pb::AcquireResyncRequest request;
  request.set_was_ejected_as_slow(was_ejected_as_slow);
  const MonotonicTime start_time = server.scheduler.GetTime();
  const auto reply = target->SendRequest(MakeMessageRequest(FrameType::kAcquireResync, request));
  while (!reply->has_value()) server.scheduler.RunFor(1ms);
  return server.scheduler.GetTime() - start_time;
}

TEST(ResyncAdmissionTest, SlowReplicaRejoinsAfterTheBacklogOrAMinute) {
  EXPECT_LT(MeasureAdmissionDelay(/*was_ejected_as_slow=*/false, 10s), 10ms);
  EXPECT_NEAR(ToSeconds(MeasureAdmissionDelay(/*was_ejected_as_slow=*/true, 10s)), 10, 1);
  EXPECT_NEAR(ToSeconds(MeasureAdmissionDelay(/*was_ejected_as_slow=*/true, 100s)), 60, 1);
}

TEST(ResyncAdmissionTest, LongWaitOutranksSize) {
  AdmissionScenario scenario;
  scenario.StartResync(1, kGiB);
  scenario.StartResync(2, 4 * kGiB);
  scenario.server.scheduler.RunFor(30s);
  scenario.StartResync(3, kGiB);
  scenario.EndAdmittedStream();
  EXPECT_THAT(scenario.admitted_ids, ElementsAre(1, 2));
}

TEST(ResyncAdmissionTest, SmallResyncDoesNotWaitForARebuild) {
  AdmissionScenario scenario;
  scenario.StartResync(1, 500 * kGiB);
  scenario.StartResync(2, kMiB);
  scenario.StartResync(3, kMiB);
  EXPECT_THAT(scenario.admitted_ids, ElementsAre(1, 2));
}

TEST(ResyncAdmissionTest, InactiveHostBlocksNoOther) {
  AdmissionScenario scenario;
  scenario.StartResync(1, kGiB, /*is_stuck=*/true);
  scenario.StartResync(2, kGiB);
  EXPECT_THAT(scenario.admitted_ids, ElementsAre(1));
  scenario.server.scheduler.RunFor(1s);
  EXPECT_THAT(scenario.admitted_ids, ElementsAre(1, 2));
}

// Requests resyncs of `sizes` together, on 24 disks in turn, and returns the delay of each admission. Each
// resync releases its admission at once.
std::vector<Duration> MeasureAdmissionDelays(const std::vector<uint64_t>& sizes) {
  constexpr uint32_t kDiskCount = 24;
  TestServer server({.disk_count = kDiskCount,
                     .disk_bandwidth = 500 * kMiB,
                     .config = {.server_bandwidth_bytes_per_second = 3 * kGiB}});
  std::vector<std::unique_ptr<TestClient>> clients;
  for (uint32_t index = 0; index < sizes.size(); ++index)
    clients.push_back(server.OpenNewReplica(index + 1, index % kDiskCount));
  std::vector<Duration> delays(sizes.size(), Duration::max());
  const MonotonicTime start_time = server.scheduler.GetTime();
  for (size_t index = 0; index < sizes.size(); ++index) {
    clients[index]->SendRequest(MakeAcquireRequest(sizes[index]), [&, index](const Frame&) {
      delays[index] = server.scheduler.GetTime() - start_time;
      clients[index]->SendRequest({{.type = FrameType::kReleaseResync}});
    });
  }
  server.scheduler.RunFor(11s);
  return delays;
}

TEST(ResyncAdmissionTest, ResyncWaitsOnlyForThoseBeforeIt) {
  std::vector<uint64_t> sizes(400, 6 * kMiB);
  sizes.front() = 500 * kGiB;
  EXPECT_LT(std::ranges::max(MeasureAdmissionDelays(sizes)), 50ms);
}

TEST(ResyncAdmissionTest, WithdrawnRequestsDoNotDelayLaterAdmissions) {
  TestServer server;
  const auto client = server.OpenNewReplica(1);
  for (int index = 0; index < 100; ++index) {
    client->SendRequest(MakeAcquireRequest(kGiB));
    server.scheduler.RunFor(1ms);
    client->RunRequest({{.type = FrameType::kReleaseResync}});
  }
  const auto acquire = client->SendRequest(MakeAcquireRequest(kGiB));
  server.scheduler.RunFor(2ms);
  EXPECT_TRUE(acquire->has_value());
}

TEST(ResyncAdmissionTest, ReleaseAnswersAWaitingAcquireFirst) {
  AdmissionScenario scenario;
  scenario.StartResync(1, kGiB);
  const auto client = scenario.server.OpenNewReplica(2);
  const auto acquire = client->SendRequest(MakeAcquireRequest(kGiB));
  client->RunRequest({{.type = FrameType::kReleaseResync}});
  EXPECT_TRUE(acquire->has_value());
  const pb::DiskReport report = scenario.server.service().GetReport();
  EXPECT_EQ(report.admitted_resync_count(), 1u);
  EXPECT_EQ(report.waiting_resync_count(), 0u);
}

}  // namespace
}  // namespace sidewinder
