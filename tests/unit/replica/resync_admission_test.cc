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
    server.scheduler.RunFor(DiskGroup::kAdmissionInterval);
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

TEST(ResyncAdmissionTest, DisksOfOneServerTakeTurnsAtTheAdmissionInterval) {
  constexpr uint32_t kDiskCount = 4;
  TestServer server({.disk_count = kDiskCount});
  std::vector<std::unique_ptr<TestClient>> clients;
  for (uint32_t index = 0; index < 3 * kDiskCount; ++index)
    clients.push_back(server.OpenNewReplica(index + 1, index % kDiskCount));

  std::vector<MonotonicTime> admission_times;
  std::vector<uint32_t> disk_indexes;
  for (uint32_t index = 0; index < clients.size(); ++index) {
    clients[index]->SendRequest(MakeAcquireRequest(kBlockSize), [&, index](const Frame&) {
      admission_times.push_back(server.scheduler.GetTime());
      disk_indexes.push_back(index % kDiskCount);
      clients[index]->SendRequest({{.type = FrameType::kReleaseResync}});
    });
  }
  server.scheduler.RunFor(1s);

  ASSERT_EQ(admission_times.size(), clients.size());
  for (size_t index = 1; index < admission_times.size(); ++index) {
    EXPECT_NEAR(ToSeconds(admission_times[index] - admission_times[index - 1]),
                ToSeconds(DiskGroup::kAdmissionInterval), ToSeconds(2ms));
  }
  // The first disk may reserve its second turn before the others have received a request.
  EXPECT_THAT(std::span(disk_indexes).first(kDiskCount + 1), testing::IsSupersetOf({0u, 1u, 2u, 3u}));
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
  server.scheduler.RunFor(2 * DiskGroup::kAdmissionInterval);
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
