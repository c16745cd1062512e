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
    server.scheduler.RunFor(10ms);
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
