#include "attachment/migration_router.h"

#include <gmock/gmock.h>

#include "tests/simulation/simulated/scheduler.h"
#include "tests/support/fake_block_device.h"

namespace sidewinder {
namespace {

using testing::ElementsAre;

struct MigrationRouterTest : testing::Test, MigrationClient {
  void ReadFromOwner(ByteRange range, ResultCallback<BufferList> callback) override {
    owner.Read(range, std::move(callback));
  }
  void RequestHandover(StatusCallback callback) override {
    ++handover_request_count;
    loop.Post([callback = std::move(callback)]() mutable { callback(absl::UnavailableError("")); });
  }
  void StartRead() {
    router.Read({0, 512}, [this](const absl::StatusOr<BufferList>& data) {
      read_codes.push_back(data.status().code());
    });
  }

  Scheduler scheduler;
  SimulatedLoop loop{scheduler};
  FakeBlockDevice owner;
  FakeBlockDevice local_device;
  MigrationRouter router{loop, *this};
  int handover_request_count = 0;
  std::vector<absl::StatusCode> read_codes;
};

TEST_F(MigrationRouterTest, ForwardsBoundedNumberOfReadsWithoutHandover) {
  for (int index = 0; index < 10; ++index) StartRead();
  EXPECT_EQ(owner.requests.size(), MigrationRouter::kMaxForwardedReadCount);
  owner.CompleteRequests();
  owner.CompleteRequests();
  EXPECT_EQ(read_codes, std::vector(10, absl::StatusCode::kOk));
  EXPECT_EQ(handover_request_count, 0);
}

TEST_F(MigrationRouterTest, RetriesFailedCallButReportsIoError) {
  StartRead();
  owner.CompleteRequests(absl::UnavailableError(""));
  scheduler.RunFor(200ms);
  owner.CompleteRequests(absl::DataLossError(""));
  EXPECT_THAT(read_codes, ElementsAre(absl::StatusCode::kDataLoss));
  EXPECT_EQ(handover_request_count, 0);
}

TEST_F(MigrationRouterTest, RequestsHandoverIfOwnerStaysUnreachable) {
  StartRead();
  for (int attempt = 0; attempt < 8; ++attempt) {
    owner.CompleteRequests(absl::UnavailableError(""));
    scheduler.RunFor(200ms);
  }
  EXPECT_GT(handover_request_count, 0);
}

TEST_F(MigrationRouterTest, HoldsWritesInOrderAndRequestsHandoverUntilItOwnsVolume) {
  router.Write(0, Buffer::AllocateZeroed(512), [](auto) {});
  router.WriteZeroes({0, 512}, [](auto) {});
  scheduler.RunFor(250ms);
  EXPECT_EQ(handover_request_count, 3);

  router.SetLocalDevice(&local_device);
  scheduler.RunFor(1s);
  EXPECT_EQ(handover_request_count, 3);
  EXPECT_TRUE(owner.requests.empty());
  ASSERT_EQ(local_device.requests.size(), 2);
  EXPECT_EQ(local_device.requests[0].operation, FakeBlockDevice::Operation::kWrite);
}

TEST_F(MigrationRouterTest, NewOwnerAnswersForwardedReadExactlyOnce) {
  StartRead();
  router.SetLocalDevice(&local_device);
  owner.CompleteRequests(absl::DataLossError(""));
  local_device.CompleteRequests();
  EXPECT_THAT(read_codes, ElementsAre(absl::StatusCode::kOk));
}

TEST_F(MigrationRouterTest, CancelledRequestsNeverReachLaterDevice) {
  StartRead();
  absl::Status write_status;
  router.WriteZeroes({0, 512}, [&](const absl::Status& status) { write_status = status; });
  router.CancelWaitingRequests();
  scheduler.RunFor(1s);
  router.SetLocalDevice(&local_device);
  EXPECT_THAT(read_codes, ElementsAre(absl::StatusCode::kAborted));
  EXPECT_TRUE(absl::IsAborted(write_status));
  EXPECT_TRUE(local_device.requests.empty());
  EXPECT_EQ(handover_request_count, 1);
}

}  // namespace
}  // namespace sidewinder
