#include "attachment/migration_router.h"

#include <gmock/gmock.h>

#include "tests/simulation/simulated/scheduler.h"
#include "tests/support/fake_block_device.h"

namespace sidewinder {
namespace {

using testing::ElementsAre;

struct MigrationRouterTest : testing::Test, MigrationClient, MigrationRouter::Owner {
  void ReadFromOwner(std::span<const ByteRange> ranges, ResultCallback<BufferList> callback) override {
    owner.Read({0, ranges.size() * 512}, std::move(callback));
  }
  void ExchangePeerState(pb::PeerState state, ResultCallback<pb::PeerState> callback) override {
    loop.Post([this, state, callback = std::move(callback)]() mutable {
      callback((state.size_bytes() == router.GetSize() ? peer : router).ServePeerExchange(state));
    });
  }
  void FlushRequests(bool) override {}
  void ProbeServers(absl::AnyInvocable<void(bool)> callback) override {
    loop.StartTimer(loop.GetTime() + 1ms, std::bind_front(std::move(callback), reaches_servers));
  }
  void HandlePeerSize(uint64_t) override {}
  void SetUp() override {
    router.SetSize(kGiB);
    peer.SetSize(2 * kGiB);  // The size identifies the sender of a state.
    router.SetPeer("host0");
    peer.SetPeer("host1");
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
  MigrationRouter router{loop, *this, *this};
  MigrationRouter peer{loop, *this, *this};
  bool reaches_servers = true;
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
  scheduler.RunFor(10ms);
  router.CancelClientRequests(nullptr);
  scheduler.RunFor(1s);
  router.SetLocalDevice(&local_device);
  EXPECT_THAT(read_codes, ElementsAre(absl::StatusCode::kAborted));
  EXPECT_TRUE(absl::IsAborted(write_status));
  EXPECT_TRUE(local_device.requests.empty());
  EXPECT_EQ(handover_request_count, 1);
}

TEST_F(MigrationRouterTest, RequestsNoHandoverWithoutReachingAServer) {
  reaches_servers = false;
  router.WriteZeroes({0, 512}, [](auto) {});
  scheduler.RunFor(5s);
  EXPECT_EQ(handover_request_count, 0);
}

TEST_F(MigrationRouterTest, SlowReadOfAnsweringOwnerRequestsNoHandover) {
  StartRead();
  scheduler.RunFor(5s);
  EXPECT_EQ(handover_request_count, 0);
}

TEST_F(MigrationRouterTest, IoErrorOfACombinedCallFailsNoOtherRead) {
  scheduler.RunFor(2s);
  for (size_t index = 0; index < MigrationRouter::kMaxForwardedReadCount + 3; ++index) StartRead();
  owner.CompleteRequests();
  ASSERT_EQ(owner.requests.size(), 1);
  owner.CompleteRequests(absl::DataLossError(""));
  ASSERT_EQ(owner.requests.size(), 3);
  owner.CompleteRequests();
  EXPECT_EQ(read_codes, std::vector(MigrationRouter::kMaxForwardedReadCount + 3, absl::StatusCode::kOk));
}

TEST_F(MigrationRouterTest, HeldWriteOmitsOnlyWhatALaterSuccessfulWriteReplaced) {
  peer.SetLocalDevice(&owner);
  peer.WriteZeroes({0, 512}, [](auto) {});
  router.Write(0, Buffer::AllocateZeroed(2048), [](auto) {});
  scheduler.RunFor(10ms);
  peer.WriteZeroes({512, 512}, [](auto) {});
  owner.CompleteRequests();
  EXPECT_TRUE(peer.IsReportingOverwrite());
  peer.WriteZeroes({1024, 512}, [](auto) {});
  owner.CompleteRequests(absl::ResourceExhaustedError(""));
  scheduler.RunFor(10ms);
  router.SetLocalDevice(&local_device);
  ASSERT_EQ(local_device.requests.size(), 2);
  EXPECT_EQ(local_device.requests[0].range, (ByteRange{0, 512}));
  EXPECT_EQ(local_device.requests[1].range, (ByteRange{1024, 1024}));
}

TEST_F(MigrationRouterTest, EarlierHeldWriteOfThePeerReplacesNothing) {
  peer.WriteZeroes({0, 512}, [](auto) {});
  scheduler.RunFor(10ms);
  router.WriteZeroes({0, 512}, [](auto) {});
  scheduler.RunFor(10ms);
  peer.SetLocalDevice(&owner);
  owner.CompleteRequests();
  scheduler.RunFor(1s);
  router.SetLocalDevice(&local_device);
  EXPECT_EQ(local_device.requests.size(), 1);
}

TEST_F(MigrationRouterTest, GuestIsCurrentUntilThePeerWrites) {
  peer.SetLocalDevice(&owner);
  router.RecordRunningGuest(7);
  scheduler.RunFor(2s);
  EXPECT_TRUE(router.IsGuestCurrent(7));
  EXPECT_FALSE(router.IsGuestCurrent(8));
  peer.WriteZeroes({0, 512}, [](auto) {});
  scheduler.RunFor(2s);
  EXPECT_FALSE(router.IsGuestCurrent(7));
}

}  // namespace
}  // namespace sidewinder
