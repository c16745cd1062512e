#include "attachment/migration_router.h"

#include <gmock/gmock.h>

#include "tests/simulation/simulated/scheduler.h"
#include "tests/support/fake_block_device.h"

namespace sidewinder {
namespace {

using testing::ElementsAre;

struct FakeClientStateFile : ClientStateFile {
  const pb::StoredAttachment& content() const override { return stored; }
  void StoreGuests(const pb::StoredGuests& guests) override { *stored.mutable_guests() = guests; }
  void StoreWriters(const pb::StoredWriters& writers) override { *stored.mutable_writers() = writers; }
  void StoreWritingVm(const pb::WritingVm& vm) override { *stored.mutable_writing_vm() = vm; }

  pb::StoredAttachment stored;
};

struct MigrationRouterTest : testing::Test, MigrationClient, MigrationRouter::Owner {
  void ReadFromOwner(std::span<const ByteRange> ranges, ResultCallback<BufferList> callback) override {
    owner.Read({0, ranges.size() * 512}, std::move(callback));
  }
  void ExchangePeerState(pb::PeerState state, ResultCallback<pb::PeerState> callback) override {
    ++exchange_count;
    loop.Post([this, state, callback = std::move(callback)]() mutable {
      if (is_silent) return;
      if (is_partitioned) return callback(absl::UnavailableError(""));
      callback((state.size_bytes() == router.GetSize() ? peer : router).ServePeerExchange(state));
    });
  }
  void FlushRequests(bool) override {}
  void ProbeServers(absl::AnyInvocable<void(bool)> callback) override {
    loop.StartTimer(loop.GetTime() + 1ms, std::bind_front(std::move(callback), reaches_servers));
  }
  void HandlePeerSize(uint64_t) override {}
  Duration GetServerSilence() const override { return 0s; }
  uint64_t GetLastWriteSequence() const override { return 0; }
  void RecordDiscardedWrites(size_t write_count, std::string_view) override { discard_count += write_count; }
  ConnectionState GetConnectionState(BlockDevice::ClientId) const override { return ConnectionState::kOpen; }
  bool HasVm() const override { return false; }
  void RevokeProcess(uint64_t guest_id) override { revoked_ids.push_back(guest_id); }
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
  void HandOver(MigrationRouter& new_owner) {
    for (FakeClientStateFile* file : {&state_file, &peer_state_file})
      file->stored.mutable_assignment()->set_sequence(file->stored.assignment().sequence() + 1);
    (&new_owner == &router ? peer : router).SetLocalDevice(nullptr);
    new_owner.SetLocalDevice(&new_owner == &router ? &local_device : &owner);
    scheduler.RunFor(10ms);
  }
  void WriteOnPeer(ByteRange range = {0, 512}) {
    peer.WriteZeroes(range, [](auto) {});
    owner.CompleteRequests();
    scheduler.RunFor(10ms);
  }
  void StartFinalWrite() {
    router.WriteZeroes({0, 2048}, [](auto) {});
    router.RemoveClient(nullptr);
    scheduler.RunFor(1s);
  }
  std::vector<ByteRange> ListLocalRanges() {
    std::vector<ByteRange> ranges;
    for (const auto& request : local_device.requests) ranges.push_back(request.range);
    return ranges;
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
  FakeClientStateFile state_file;
  FakeClientStateFile peer_state_file;
  MigrationRouter router{loop, *this, state_file, *this};
  MigrationRouter peer{loop, *this, peer_state_file, *this};
  GuestHistory& history = router.guest_history();
  GuestHistory& peer_history = peer.guest_history();
  bool is_partitioned = false;
  bool is_silent = false;
  bool reaches_servers = true;
  int handover_request_count = 0;
  int exchange_count = 0;
  std::vector<absl::StatusCode> read_codes;
  std::vector<uint64_t> revoked_ids;
  size_t discard_count = 0;
  ClientKind client_kind = ClientKind::kTool;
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

TEST_F(MigrationRouterTest, AnnouncesEachHeldWritePromptlyAndThenPollsAtTheIdleRate) {
  peer.SetLocalDevice(&owner);
  for (const uint64_t offset : {0, 512}) {
    scheduler.RunFor(1ms);
    exchange_count = 0;
    router.WriteZeroes({offset, 512}, [](auto) {});
    scheduler.RunFor(101ms);
    EXPECT_GT(exchange_count, 0);
    scheduler.RunFor(5s);
    EXPECT_LE(exchange_count, 8);
  }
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
  HandOver(peer);
  history.RecordRunningGuest(7);
  scheduler.RunFor(2s);
  EXPECT_TRUE(history.MayReplay(7, 1));
  EXPECT_FALSE(history.MayReplay(8, 1));
  WriteOnPeer();
  EXPECT_FALSE(history.MayReplay(7, 1));
}

TEST_F(MigrationRouterTest, OutdatedSourceReplaysNothingAsTheOwnerUntilItRuns) {
  HandOver(router);
  history.RecordRunningGuest(7);
  HandOver(peer);
  scheduler.RunFor(2s);
  EXPECT_TRUE(history.MayReplay(7, 1));
  WriteOnPeer();
  HandOver(router);
  router.SetPeer("");
  EXPECT_FALSE(history.MayReplay(7, 1));
  history.RecordNewGuest(8, kGiB);
  EXPECT_TRUE(history.MayReplay(8, 1));
  EXPECT_FALSE(history.MayReplay(7, 1));
  history.RecordRunningGuest(7);
  EXPECT_TRUE(history.MayReplay(7, 1));
}

TEST_F(MigrationRouterTest, SourceThatRegainsTheVolumeInAPartitionWaitsForThePeersReport) {
  HandOver(router);
  history.RecordRunningGuest(7);
  history.RecordStoppedGuest(1);
  HandOver(peer);
  is_partitioned = true;
  scheduler.RunFor(2s);
  HandOver(router);
  EXPECT_FALSE(history.MayReplay(7, 1));
  is_partitioned = false;
  scheduler.RunFor(2s);
  EXPECT_TRUE(history.MayReplay(7, 1));
}

TEST_F(MigrationRouterTest, GuestOfAStandbyReplaysAfterATakeoverOnlyIfItWasSeenRunning) {
  for (const bool has_restarted : {false, true}) {
    HandOver(peer);
    history.RecordRunningGuest(7);
    is_partitioned = true;
    scheduler.RunFor(2s);
    GuestHistory restarted_history(
        loop, state_file, [] {}, [](uint64_t) {});
    GuestHistory& current_history = has_restarted ? restarted_history : history;
    current_history.SetOwner(true);
    EXPECT_EQ(current_history.MayReplay(7, 1), !has_restarted);
  }
}

TEST_F(MigrationRouterTest, DestinationReplaysOnlyTheRingsThatTheSourceStoppedWith) {
  HandOver(peer);
  history.RecordNewGuest(7, kGiB);
  scheduler.RunFor(10ms);
  peer_history.RecordStoppedGuest(5);
  WriteOnPeer();
  EXPECT_FALSE(history.MayReplay(7, 5));
  peer_history.RecordStoppedGuest(6);
  scheduler.RunFor(10ms);
  EXPECT_FALSE(history.MayReplay(7, 5));
  EXPECT_TRUE(history.MayReplay(7, 6));
}

TEST_F(MigrationRouterTest, DestinationStartsOnlyAfterADrainOfTheSourcesLog) {
  const auto may_start = [this](uint64_t guest_id) {
    scheduler.RunFor(10ms);
    return history.MayStart(guest_id);
  };
  history.RecordNewGuest(7, kGiB);
  peer_history.RecordLogStart(/*is_refilled=*/false, /*connection_id=*/0);
  EXPECT_FALSE(may_start(7));
  peer_history.RecordLogStart(/*is_refilled=*/true, /*connection_id=*/0);
  peer_history.RecordLogEnd(/*is_drained=*/true);
  EXPECT_TRUE(may_start(7));

  for (const bool is_refilled : {false, true}) peer_history.RecordLogStart(is_refilled, /*connection_id=*/0);
  peer_history.RecordLogEnd(/*is_drained=*/false);
  peer_history.RecordLogStart(/*is_refilled=*/false, /*connection_id=*/0);
  peer_history.RecordLogEnd(/*is_drained=*/true);
  EXPECT_FALSE(may_start(7));
  history.RecordNewGuest(8, kGiB);
  EXPECT_TRUE(may_start(8));
}

TEST_F(MigrationRouterTest, DestinationWaitsForASilentSourceButNotForOneThatIsDown) {
  peer_history.RecordNewGuest(6, kGiB);
  history.RecordNewGuest(7, kGiB);
  scheduler.RunFor(10ms);
  is_partitioned = true;
  scheduler.RunFor(5s);
  EXPECT_TRUE(history.MayStart(7));
  is_silent = true;
  scheduler.RunFor(5s);
  is_silent = false;
  scheduler.RunFor(5s);
  EXPECT_FALSE(history.MayStart(7));
  is_partitioned = false;
  scheduler.RunFor(2s);
  EXPECT_TRUE(history.MayStart(7));

  history.RecordQueueStart(7);
  is_silent = true;
  scheduler.RunFor(5s);
  EXPECT_TRUE(history.MayStart(7));
}

// The standby may run a final write unannounced for that long, and a rejected call says nothing about it.
TEST_F(MigrationRouterTest, ConnectionWaitsForTheExchangeTimeoutIfTheCallFailsAtOnce) {
  HandOver(peer);
  is_partitioned = true;
  bool is_admitted = false;
  peer.SynchronizeWithPeer([&] { is_admitted = true; });
  scheduler.RunFor(PeerLink::kExchangeTimeout - 10ms);
  EXPECT_FALSE(is_admitted);
  scheduler.RunFor(20ms);
  EXPECT_TRUE(is_admitted);
}

TEST_F(MigrationRouterTest, NothingOfAnEarlierMigrationAffectsTheNext) {
  peer_history.RecordLogStart(/*is_refilled=*/false, /*connection_id=*/0);
  router.RegisterClient(nullptr, 7, client_kind);
  router.WriteZeroes({0, 512}, [](auto) {});
  for (const char* host : {"", "host2"}) {
    router.SetPeer(host);
    peer.SetPeer(host);
  }
  history.RecordNewGuest(8, kGiB);
  scheduler.RunFor(1s);
  EXPECT_TRUE(history.MayStart(8));
  EXPECT_EQ(state_file.stored.writers().writers_size(), 0);
}

TEST_F(MigrationRouterTest, FinalWriteWaitsForThePeerEvenOnTheOwner) {
  HandOver(peer);
  is_partitioned = true;
  WriteOnPeer({0, 512});
  StartFinalWrite();
  WriteOnPeer({512, 512});
  HandOver(router);
  router.WriteZeroes({1536, 512}, [](auto) {});
  scheduler.RunFor(5s);
  EXPECT_THAT(ListLocalRanges(), ElementsAre(ByteRange{1536, 512}));
  is_partitioned = false;
  scheduler.RunFor(1s);
  EXPECT_THAT(ListLocalRanges(), ElementsAre(ByteRange{1536, 512}, ByteRange{0, 512}, ByteRange{1024, 512}));
}

TEST_F(MigrationRouterTest, FinalWriteIsDiscardedIfItsPeerLeavesUninformed) {
  is_partitioned = true;
  StartFinalWrite();
  router.SetPeer("");
  HandOver(router);
  EXPECT_THAT(ListLocalRanges(), ElementsAre());
  EXPECT_EQ(discard_count, 1);
}

TEST_F(MigrationRouterTest, StandbyHoldsOnlyTheWritesThatItCanAnnounce) {
  HandOver(peer);
  int failure_count = 0;
  for (int index = 0; index < kMaxPeerRangeCount + 10; ++index)
    router.WriteZeroes({0, 512}, [&](const absl::Status& status) { failure_count += !status.ok(); });
  EXPECT_TRUE(router.IsBacklogged());
  scheduler.RunFor(1ms);
  EXPECT_EQ(failure_count, 10);
}

TEST_F(MigrationRouterTest, FinalWriteIsDiscardedIfThePeersLogHasOverflowed) {
  HandOver(peer);
  is_partitioned = true;
  StartFinalWrite();
  for (size_t index = 0; index <= PeerWrites::kMaxLoggedWriteCount; ++index) {
    peer.WriteZeroes({kBlockSize, 512}, [](auto) {});
    owner.CompleteRequests();
  }
  is_partitioned = false;
  scheduler.RunFor(1s);
  HandOver(router);
  EXPECT_THAT(ListLocalRanges(), ElementsAre());
}

TEST_F(MigrationRouterTest, FinalWriteIsDiscardedOnlyIfThePeersEarlierDaemonWroteAfterIt) {
  HandOver(peer);
  is_partitioned = true;
  StartFinalWrite();
  for (const bool has_written : {false, true}) {
    if (has_written) WriteOnPeer();
    scheduler.RunFor(1s);
    MigrationRouter restarted_peer{loop, *this, peer_state_file, *this};
    restarted_peer.SetPeer("host1");
    const pb::PeerState state = restarted_peer.ServePeerExchange(router.ServePeerExchange({}));
    EXPECT_EQ(state.overwritten_ranges_size(), has_written ? 1 : 0);
  }
}

TEST_F(MigrationRouterTest, WaitingClientIsSupersededOnlyByALateStartOfWrites) {
  absl::Status status;
  const auto write = [&] { router.WriteZeroes({kMiB, 512}, [&](auto result) { status = result; }); };
  router.RegisterClient(nullptr, 7, client_kind);
  HandOver(peer);
  peer.WriteZeroes({0, 512}, [](auto) {});
  write();
  scheduler.RunFor(1s);
  WriteOnPeer();  // The peer has not been idle.
  write();
  scheduler.RunFor(10ms);
  EXPECT_TRUE(status.ok());

  WriteOnPeer();
  EXPECT_TRUE(absl::IsFailedPrecondition(std::exchange(status, {})));
  write();
  scheduler.RunFor(10ms);
  EXPECT_TRUE(absl::IsFailedPrecondition(status));

  router.RemoveClient(nullptr);
  router.RegisterClient(nullptr, 7, client_kind);
  write();
  HandOver(router);
  local_device.CompleteRequests();
  EXPECT_TRUE(status.ok());
}

TEST_F(MigrationRouterTest, OutdatedGuestIsRevokedIfItsEntryIsEvicted) {
  HandOver(router);
  for (uint64_t guest_id = 1; guest_id <= 20; ++guest_id) history.RecordNewGuest(guest_id, kGiB);
  for (uint64_t guest_id = 1; guest_id < 20; ++guest_id)
    EXPECT_NE(history.MayReplay(guest_id, 1), std::ranges::count(revoked_ids, guest_id) == 0) << guest_id;
}

TEST_F(MigrationRouterTest, EveryWaitingClientIsSuperseded) {
  HandOver(peer);
  const std::array<char, 64> clients{};
  size_t failure_count = 0;
  for (size_t index = 0; index < clients.size(); ++index) {
    router.RegisterClient(&clients[index], index + 1, client_kind);
    router.SelectClient(&clients[index]);
    router.WriteZeroes({kMiB, 512}, [&](const absl::Status& status) { failure_count += !status.ok(); });
  }
  scheduler.RunFor(1s);
  WriteOnPeer();
  EXPECT_EQ(failure_count, clients.size());
  EXPECT_THAT(revoked_ids, ElementsAre());

  MigrationRouter restarted_router{loop, *this, state_file, *this};
  restarted_router.SetPeer("host0");
  restarted_router.RegisterClient(nullptr, 100, client_kind);
  restarted_router.WriteZeroes({kMiB, 512}, [](auto) {});
  const std::vector<uint64_t> superseded_ids = restarted_router.waiting_writers().ListSupersededProcesses();
  for (uint64_t process_id = 1; process_id <= clients.size(); ++process_id)
    EXPECT_GT(std::ranges::count(superseded_ids, process_id) + std::ranges::count(revoked_ids, process_id),
              0);
}

// The source is process 1 on `peer`, and the destination is process 2 on `router`.
struct ResumedSourceTest : MigrationRouterTest {
  void SetUp() override {
    MigrationRouterTest::SetUp();
    client_kind = ClientKind::kIncomingVm;
    HandOver(peer);
    peer.RegisterClient(nullptr, 1, client_kind);
    WriteOnPeer();
    router.RegisterClient(nullptr, 2, client_kind);
  }
  void StartDestinationWrite() {
    router.WriteZeroes({kMiB, 512}, [this](const absl::Status& status) { write_status = status; });
  }
  // Both take the volume with a write.
  void RunDestination() {
    StartDestinationWrite();
    HandOver(router);
    local_device.CompleteRequests();
    scheduler.RunFor(10ms);
  }
  void RunSource() {
    WriteOnPeer();
    HandOver(peer);
    owner.CompleteRequests();
    scheduler.RunFor(10ms);
  }

  void BootSource() {
    peer.RemoveClient(nullptr);
    peer.RegisterClient(nullptr, 4, ClientKind::kBootedVm);
    WriteOnPeer();
  }

  absl::Status write_status;
};

TEST_F(ResumedSourceTest, WriteOfTheSourceRevokesADestinationThatHasWritten) {
  RunDestination();
  EXPECT_THAT(revoked_ids, ElementsAre());
  RunSource();
  EXPECT_THAT(revoked_ids, testing::AllOf(testing::Contains(2), testing::Each(2)));
  StartDestinationWrite();
  scheduler.RunFor(10ms);
  EXPECT_TRUE(absl::IsFailedPrecondition(write_status));
}

TEST_F(ResumedSourceTest, DestinationIsRevokedWhileItsFirstWriteWaitsForTheDisks) {
  HandOver(router);
  StartDestinationWrite();
  RunSource();
  EXPECT_THAT(revoked_ids, testing::Contains(2));
}

TEST_F(ResumedSourceTest, ResumeIsReportedUntilThePeerHasAnsweredEvenAfterRestarts) {
  is_partitioned = true;
  RunDestination();
  RunSource();
  scheduler.RunFor(5s);
  EXPECT_TRUE(peer.IsReportingResume());
  EXPECT_FALSE(router.IsReportingResume());
  MigrationRouter restarted_peer{loop, *this, peer_state_file, *this};
  MigrationRouter restarted_router{loop, *this, state_file, *this};
  restarted_peer.SetPeer("host1");
  restarted_router.SetPeer("host0");
  EXPECT_TRUE(restarted_peer.IsReportingResume());
  restarted_router.ServePeerExchange(restarted_peer.ServePeerExchange({}));
  EXPECT_THAT(revoked_ids, ElementsAre(2));
  restarted_peer.SetPeer("host2");
  EXPECT_FALSE(restarted_peer.IsReportingResume());
}

TEST_F(ResumedSourceTest, HandoversBeforeTheMigrationOrWithoutAWriteRevokeNobody) {
  HandOver(router);
  RunSource();
  RunDestination();
  HandOver(peer);
  RunDestination();
  scheduler.RunFor(2s);
  EXPECT_THAT(revoked_ids, ElementsAre());
  EXPECT_FALSE(peer.IsReportingResume() || router.IsReportingResume());
}

TEST_F(ResumedSourceTest, WriteRightAfterAVmsFirstWriteSupersedesOnlyADestination) {
  for (const ClientKind kind : {ClientKind::kBootedVm, ClientKind::kIncomingVm}) {
    client_kind = kind;
    router.CancelClientRequests(nullptr);
    router.RemoveClient(nullptr);
    router.RegisterClient(nullptr, 2, client_kind);
    StartDestinationWrite();
    scheduler.RunFor(10ms);
    WriteOnPeer();
    EXPECT_EQ(absl::IsFailedPrecondition(write_status), kind == ClientKind::kIncomingVm);
  }
}

TEST_F(ResumedSourceTest, FirstWriteOfABootedSourceRevokesItsDestination) {
  client_kind = ClientKind::kBootedVm;
  peer.RemoveClient(nullptr);
  peer.RegisterClient(nullptr, 3, client_kind);
  RunDestination();
  RunSource();
  EXPECT_THAT(revoked_ids, testing::AllOf(testing::Contains(2), testing::Each(2)));
}

TEST_F(ResumedSourceTest, SourceThatIsBusyAtTheHandoverRevokesItsDestinationAfterAPartition) {
  BootSource();
  is_partitioned = true;
  peer.WriteZeroes({0, 512}, [](auto) {});
  RunDestination();
  owner.CompleteRequests();
  RunSource();
  EXPECT_TRUE(peer.IsReportingResume());
  is_partitioned = false;
  scheduler.RunFor(2s);
  EXPECT_THAT(revoked_ids, testing::AllOf(testing::Contains(2), testing::Each(2)));
}

TEST_F(ResumedSourceTest, BusySourceThatHasMigratedAndReconnectedEarlierRevokesItsDestination) {
  peer.SetPeer("");
  peer.SetPeer("host1");
  peer.RemoveClient(nullptr);
  peer.RegisterClient(nullptr, 1, client_kind, /*is_reconnect=*/true);
  is_partitioned = true;
  peer.WriteZeroes({0, 512}, [](auto) {});
  RunDestination();
  owner.CompleteRequests();
  RunSource();
  is_partitioned = false;
  scheduler.RunFor(2s);
  EXPECT_THAT(revoked_ids, testing::AllOf(testing::Contains(2), testing::Each(2)));
}

TEST_F(ResumedSourceTest, SourceThatHasBootedOnTheStandbyAndReconnectedRevokesItsDestination) {
  HandOver(router);
  peer.RemoveClient(nullptr);
  peer.RegisterClient(nullptr, 3, ClientKind::kBootedVm);
  StartDestinationWrite();
  local_device.CompleteRequests();
  peer.RemoveClient(nullptr);
  peer.RegisterClient(nullptr, 3, ClientKind::kBootedVm, /*is_reconnect=*/true);
  RunSource();
  EXPECT_THAT(revoked_ids, testing::AllOf(testing::Contains(2), testing::Each(2)));
}

TEST_F(ResumedSourceTest, SourceResumesAfterAReconnect) {
  RunDestination();
  peer.RemoveClient(nullptr);
  peer.RegisterClient(nullptr, 1, client_kind, /*is_reconnect=*/true);
  RunSource();
  EXPECT_THAT(revoked_ids, testing::Contains(2));
}

TEST_F(ResumedSourceTest, HotPlugIsNoResume) {
  RunDestination();
  peer.RemoveClient(nullptr);
  peer.RegisterClient(nullptr, 1, client_kind);
  RunSource();
  EXPECT_THAT(revoked_ids, ElementsAre());
}

TEST_F(ResumedSourceTest, VmThatEmptiesItsQueueSparesTheDestinationOfItsSuccessor) {
  BootSource();
  peer.RegisterClient(this, 3, ClientKind::kBootedVm);
  peer.WriteZeroes({0, 512}, [](auto) {});
  RunDestination();
  peer.RemoveClient(this);
  owner.CompleteRequests();
  RunSource();
  EXPECT_THAT(revoked_ids, ElementsAre());
}

TEST_F(ResumedSourceTest, VmThatEmptiesItsQueueRevokesNobody) {
  peer.WriteZeroes({0, 512}, [](auto) {});
  RunDestination();
  owner.CompleteRequests();
  RunSource();
  EXPECT_THAT(revoked_ids, ElementsAre());
}

TEST_F(ResumedSourceTest, VmThatEmptiesItsQueueRevokesNoBootedSuccessor) {
  BootSource();
  router.RemoveClient(nullptr);
  router.RegisterClient(nullptr, 2, ClientKind::kBootedVm);
  peer.WriteZeroes({0, 512}, [](auto) {});
  RunDestination();
  owner.CompleteRequests();
  RunSource();
  EXPECT_THAT(revoked_ids, ElementsAre());
}

TEST_F(ResumedSourceTest, WriteThatWasHeldBeforeTheFirstWriteOfAVmDoesNotRevokeIt) {
  HandOver(router);
  WriteOnPeer();
  RunDestination();
  RunSource();
  EXPECT_THAT(revoked_ids, ElementsAre());
}

TEST_F(ResumedSourceTest, DestinationRevokesNoSourceButTheNextDestination) {
  RunDestination();
  HandOver(peer);
  RunDestination();
  peer.RemoveClient(nullptr);
  peer.RegisterClient(nullptr, 3, client_kind);
  RunSource();
  EXPECT_THAT(revoked_ids, ElementsAre());
  RunDestination();
  EXPECT_THAT(revoked_ids, testing::AllOf(testing::Contains(3), testing::Each(3)));
}

}  // namespace
}  // namespace sidewinder
