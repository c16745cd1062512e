#include "protocol/messages.h"
#include "store/layout.h"
#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

// The volume's first 256 KiB are in the first extent of both disks.
class DamageTest : public Scenario {
 protected:
  static constexpr ByteRange kData{0, 256 * kKiB};

  explicit DamageTest(const WorldConfig& config = {.server_count = 3}) : Scenario(config) {
    Write(kData);
    world_.RunFor(15s);
  }

  static uint64_t GetDiskOffset(uint64_t offset) { return ChooseLayout(kGiB).GetExtentOffset(0) + offset; }

  static void FlipBit(SimulatedServer& server, uint64_t offset) {
    const Buffer byte = server.medium(0).ReadBytes({GetDiskOffset(offset), 1});
    byte.data()[0] ^= 1;
    server.medium(0).WriteBytes(GetDiskOffset(offset), byte.span());
  }

  ScrubResult Scrub() {
    std::optional<ScrubResult> result;
    world_.FindOwner(kVolumeId)->product().Scrub(
        [&](absl::StatusOr<ScrubResult> value) { result = value.value(); });
    EXPECT_TRUE(world_.WaitUntil([&] { return result.has_value(); }));
    return result.value_or(ScrubResult());
  }

  void WaitUntilReplaced(const SimulatedServer& server) {
    EXPECT_TRUE(world_.WaitUntil(
        [&] {
          return world_.IsSettled(kVolumeId) &&
                 !HasReplicaOn(world_.GetVolumeRecord(kVolumeId), server.name());
        },
        10min));
  }

  void MoveReplica(int index) {
    world_.controller().MoveReplica(kVolumeId,
                                    world_.GetVolumeRecord(kVolumeId).layout().replicas(index).replica_id());
    world_.RunFor(2s);
    WaitUntilSettled();
  }
};

TEST_F(DamageTest, ReadCombinesAndRepairsReplicasWithDifferentDamage) {
  FlipBit(server0_, 600);
  FlipBit(server1_, 1100);
  server0_.defects(0).AddBadRange({GetDiskOffset(8192), kBlockSize}, OperationFilter::kReads);
  Read(kData);
  Scrub();
  EXPECT_EQ(GetStatus().mirror_counters().repaired_bytes(), kBlockSize + 2 * kSectorSize);
  EXPECT_GT(std::ranges::count(world_.mirror_events(), MirrorEvent::Kind::kRepaired, &MirrorEvent::kind), 0);
  EXPECT_THAT(ListEjections(), testing::IsEmpty());
  ExpectEqualReplicas();
}

// Seed 900032765. A rejoin that has started cannot be cancelled, and its source can never reconcile the
// block.
TEST_F(DamageTest, InterruptedRejoinEndsAlthoughTheSourceCannotReadAFailedWrite) {
  EjectServer1();
  world_.controller().Crash();
  server1_.ClearFaults();
  world_.RunFor(20s);
  server0_.defects(0).AddBadRange({GetDiskOffset(8192), kBlockSize}, OperationFilter::kReads);
  for (SimulatedServer* server : {&server0_, &server1_}) server->SetFault(ReadOnlyFault{});
  ASSERT_FALSE(KeepsWaiting(StartWrite({8192, kBlockSize}), 5s));
  for (SimulatedServer* server : {&server0_, &server1_}) {
    server->Crash();
    server->Start();
  }
  world_.RunFor(5s);

  server1_.SetFault(FreezeFault{});
  const Request write = StartWrite();
  world_.RunFor(world_.config().mirror.stall_timeout - 20ms);
  server1_.ClearFaults();
  FinishRequest(write);
  ASSERT_THAT(ListEjections(), testing::SizeIs(1));
  world_.controller().Start();
  WaitUntilSettled();
  Read(kData);
}

TEST_F(DamageTest, ScrubRepairsWhatItCanAndNamesTheRest) {
  FlipBit(server0_, 0);
  FlipBit(server0_, 512);
  FlipBit(server1_, 512);
  const ScrubResult result = Scrub();
  // Two corrupt sectors damage their whole block.
  EXPECT_EQ(result.repaired_bytes, kBlockSize - kSectorSize);
  EXPECT_THAT(result.unreadable_ranges, testing::ElementsAre(ByteRange{512, 512}));
  Write({512, 512});
  EXPECT_THAT(Scrub().unreadable_ranges, testing::IsEmpty());
  ExpectEqualReplicas();
}

TEST_F(DamageTest, MovesTakeEachSectorFromAnIntactSource) {
  FlipBit(server0_, 0);
  FlipBit(server1_, 512);
  MoveReplica(1);
  MoveReplica(0);
  ExpectEqualReplicas();
}

TEST_F(DamageTest, RebuildPassesAnUnreadableBlockAndKeepsItUnreadable) {
  server0_.defects(0).AddBadRange({GetDiskOffset(kBlockSize), kBlockSize}, OperationFilter::kReads);
  world_.ReplaceDisk(server1_, 0, {});
  server1_.Start();
  world_.RunFor(5s);
  WaitUntilSettled();
  MoveReplica(0);
  EXPECT_EQ(DescribeRanges(world_.GetVolumeRecord(kVolumeId).unreadable()), "4096 bytes at 4096+4096");
  EXPECT_THAT(Scrub().unreadable_ranges, testing::ElementsAre(ByteRange{kBlockSize, kBlockSize}));
  Read();
  Read({2 * kBlockSize, kData.length - 2 * kBlockSize});
  Write({kBlockSize, kBlockSize});
  ExpectEqualReplicas();
}

TEST_F(DamageTest, ResyncKeepsASectorBesideAMissedWrite) {
  FlipBit(server0_, kSectorSize);
  server1_.SetFault(FreezeFault{});
  Write({0, kSectorSize});
  Write({2 * kSectorSize, kBlockSize});
  server1_.ClearFaults();
  WaitUntilSettled();
  world_.RunFor(1s);
  ExpectEqualReplicas();
}

TEST_F(DamageTest, ResyncAfterAHostRestartKeepsASectorNearAMissedWrite) {
  FlipBit(server0_, 32 * kKiB);
  EjectServer1();
  RestartHost();
  world_.RunFor(3s);
  server1_.ClearFaults();
  WaitUntilSettled();
  EXPECT_THAT(Scrub().unreadable_ranges, testing::IsEmpty());
  ExpectEqualReplicas();
}

// The source's restart leaves only its coarse intent bitmap, as a list that is widened for its length does.
TEST_F(DamageTest, SectorInACoarseIntentIsKeptIfItHasTheSourcesChecksum) {
  world_.corruption().SetCorruptDisk(MakeDiskSubject(server0_.name(), 0));
  FlipBit(server0_, 32 * kKiB);
  server0_.defects(0).AddBadRange({GetDiskOffset(48 * kKiB), kBlockSize}, OperationFilter::kReads);
  EjectServer1();
  server0_.Crash();
  server0_.Start();
  RestartHost();
  world_.RunFor(3s);
  server1_.ClearFaults();
  WaitUntilSettled();
  EXPECT_THAT(Scrub().unreadable_ranges, testing::IsEmpty());
  Read(kData);
}

// The target has missed a write to the sector, but after the restarts nothing proves that.
TEST_F(DamageTest, SectorThatMayBeCurrentIsNeitherServedNorOverwritten) {
  const ByteRange sector{32 * kKiB, kSectorSize};
  const auto read_target = [&] {
    const Buffer data = server1_.medium(0).ReadBytes({GetDiskOffset(sector.offset), sector.length});
    return std::vector(data.span().begin(), data.span().end());
  };
  const auto expected = read_target();
  world_.corruption().SetCorruptDisk(MakeDiskSubject(server0_.name(), 0));
  EjectServer1();
  Write(sector);
  world_.RunFor(15s);
  FlipBit(server0_, sector.offset);
  server0_.Crash();
  server0_.Start();
  RestartHost();
  world_.RunFor(3s);
  server1_.ClearFaults();
  world_.RunFor(20s);

  EXPECT_EQ(read_target(), expected);
  const Request read = StartRead(sector);
  ASSERT_FALSE(KeepsWaiting(read));
  EXPECT_FALSE(read->status->ok());
  Write(sector);
  ExpectEqualReplicas();
}

class DamageBesideRestartedPeerTest : public DamageTest {
 protected:
  // The host and server0 lose power after a write at `write_offset`. The first sector of server1 is damaged.
  void ExpectReadAfterPowerLoss(uint64_t write_offset) {
    world_.corruption().SetCorruptDisk(MakeDiskSubject(server1_.name(), 0));
    FlipBit(server1_, 0);
    Write({write_offset, kBlockSize});
    for (SimulatedNode* node : std::initializer_list<SimulatedNode*>{&host0_, &server0_}) {
      node->LosePower();
      node->Start();
    }
    world_.RunFor(25s);
    Read({0, kSectorSize});
  }
};

TEST_F(DamageBesideRestartedPeerTest, SectorFarFromAWriteIsRepaired) { ExpectReadAfterPowerLoss(8 * kMiB); }

TEST_F(DamageBesideRestartedPeerTest, SectorNearAWriteIsRepaired) { ExpectReadAfterPowerLoss(32 * kKiB); }

TEST_F(DamageTest, WrittenZeroesOnTheTargetCountAsData) {
  const ByteRange sector{kSectorSize, kSectorSize};
  FinishRequest(StartRequest(GuestRequest::Kind::kWriteZeroes, sector));
  world_.RunFor(15s);
  FlipBit(server0_, sector.offset);
  server1_.SetFault(FreezeFault{});
  Write({0, kSectorSize});
  RestartHost();
  world_.RunFor(3s);
  server1_.ClearFaults();
  world_.RunFor(20s);

  const Buffer data = server1_.medium(0).ReadBytes({GetDiskOffset(sector.offset), sector.length});
  EXPECT_EQ(std::ranges::count(data.span(), 0), kSectorSize);
}

TEST_F(DamageTest, SupersededSectorBecomesUnreadableOnTheTarget) {
  const ByteRange sector{32 * kKiB, kSectorSize};
  EjectServer1();
  Write(sector);
  world_.RunFor(15s);
  FlipBit(server0_, sector.offset);
  server1_.ClearFaults();
  WaitUntilSettled();
  EXPECT_THAT(Scrub().unreadable_ranges, testing::ElementsAre(sector));
}

TEST_F(DamageTest, OracleExcusesOnlyTheLostSectorUntilItIsOverwritten) {
  CorruptionTracker& corruption = world_.corruption();
  const auto is_excused = [&](ByteRange range) {
    return corruption.HasLostSector(kVolumeId, range, world_.scheduler().GetTime());
  };
  corruption.SetCorruptDisk(MakeDiskSubject(server0_.name(), 0));
  FlipBit(server0_, 8192);
  Scrub();
  EXPECT_FALSE(is_excused(kData));
  EjectServer1();
  FlipBit(server0_, 16384);
  EXPECT_FALSE(KeepsWaiting(StartRead(kData)));
  EXPECT_TRUE(is_excused({16384, kSectorSize}));
  EXPECT_FALSE(is_excused({0, 16384}) || is_excused({16384 + kSectorSize, kData.length}));
  Write({16384, kSectorSize});
  world_.RunFor(10ms);
  EXPECT_FALSE(is_excused(kData));
}

TEST_F(DamageTest, ReconciliationPassesAnUnreadableSector) {
  FlipBit(server0_, 8192);
  FlipBit(server1_, 8192);
  Write();
  RestartHost();
  WaitUntilSettled();
}

class NewestWriteDamageTest : public DamageTest, public testing::WithParamInterface<int> {
 protected:
  explicit NewestWriteDamageTest(const WorldConfig& config = {.server_count = 3}) : DamageTest(config) {}

  static constexpr ByteRange kDirectRange{kData.end(), 64 * kKiB};

  void DamageWrite(ByteRange direct_range) {
    world_.corruption().SetCorruptDisk(MakeDiskSubject(server_.name(), 0));
    FlipBit(server_, direct_range.offset);
  }

  void ExpectWriteToSurviveDamageAndPowerLoss(ByteRange direct_range) {
    DamageWrite(direct_range);
    for (SimulatedNode* node : std::initializer_list<SimulatedNode*>{&host0_, &server0_, &server1_}) {
      node->LosePower();
      node->Start();
    }
    WaitUntilSettled();
    Read(direct_range);
    ExpectEqualReplicas();
  }

  void StartWriteThatPeerLacks() {
    HangNextWrite(peer_);
    StartWrite();
    world_.RunFor(2ms);
  }

  // The host starts once the disks are mounted, and `faulty_server` has `fault`.
  void LosePowerAndSetFault(SimulatedServer& faulty_server, const DiskFault& fault) {
    host0_.LosePower();
    for (SimulatedServer* server : {&server0_, &server1_}) {
      server->LosePower();
      server->Start();
    }
    world_.RunFor(3s);
    faulty_server.SetFault(fault);
    host0_.Start();
    ASSERT_TRUE(world_.WaitUntil([&] { return world_.FindOwner(kVolumeId) != nullptr; }));
  }

  // Afterwards, peer_ has a higher write sequence than server_, its source.
  void ResyncPeerWithUnacknowledgedWrite() {
    server_.SetFault(FreezeFault{});
    StartWrite();
    world_.RunFor(10ms);
    host0_.Crash();
    server_.Crash();
    peer_.Crash();
    server_.Start();
    host0_.Start();
    world_.RunFor(5s);
    Read();
    peer_.Start();
    WaitUntilSettled();
    world_.RunFor(15s);
  }

  // Every node loses power, and server_ returns unreadable.
  void ExpectNoEjectionWhileReadsFail() {
    LosePowerAndSetFault(server_, FailFault{OperationFilter::kReads});
    ExpectReadToWaitForServer();
  }

  void ExpectReadToWaitForServer() {
    const Request read = StartRead(kData);
    EXPECT_TRUE(KeepsWaiting(read, 5s));
    EXPECT_THAT(ListEjections(), testing::IsEmpty());
    server_.ClearFaults();
    FinishRequest(read);
    ExpectEqualReplicas();
  }

  SimulatedServer& server_ = world_.servers()[GetParam()];
  SimulatedServer& peer_ = world_.servers()[1 - GetParam()];
};

// The mount takes the damaged write for a torn one, and the marks are lost with the host.
TEST_P(NewestWriteDamageTest, AttachKeepsTheReplicaThatHasTheWrite) {
  const ByteRange direct_range{kData.end(), 64 * kKiB};
  const Request direct_write = StartWrite(direct_range);
  Write();
  FinishRequest(direct_write);
  ExpectWriteToSurviveDamageAndPowerLoss(direct_range);
}

// The peer lacks an earlier write that was never acknowledged, so neither journal is complete.
TEST_P(NewestWriteDamageTest, AttachTakesTheWriteFromAPeerWithAJournalHole) {
  HangNextWrite(world_.servers()[1 - GetParam()]);
  StartWrite();
  world_.RunFor(2ms);
  const ByteRange direct_range{kData.end(), 64 * kKiB};
  Write(direct_range);
  ExpectWriteToSurviveDamageAndPowerLoss(direct_range);
}

TEST_F(DamageTest, LastCopyIsWholeOnceItsOverwrittenSuperblockIsRestored) {
  EjectServer1();
  world_.corruption().SetCorruptDisk(MakeDiskSubject(server0_.name(), 0));
  world_.corruption().RecordMetadataDamage();
  server0_.Crash();
  server0_.medium(0).WriteBytes(0, std::vector<uint8_t>(kBlockSize, 0x55));
  server0_.Start();
  Read(kData);
}

class InterruptedMergeTest : public NewestWriteDamageTest {
 protected:
  // server_ has silently lost an acknowledged write, and peer_ lacks an earlier one.
  void LoseWriteAndPower() {
    StartWriteThatPeerLacks();
    Write(kDirectRange);
    DamageWrite(kDirectRange);
    LosePowerAndSetFault(peer_, FreezeFault{OperationFilter::kReads});
  }

  // Leaves the attach waiting for a bad block of peer_.
  void MakeTheOnlyCopyOfAWriteUnreadable() {
    LoseWriteAndPower();
    host0_.LosePower();
    peer_.ClearFaults();
    peer_.defects(0).AddBadRange({GetDiskOffset(kDirectRange.offset), kBlockSize}, OperationFilter::kReads);
    host0_.Start();
    ASSERT_TRUE(world_.WaitUntil([&] { return world_.FindOwner(kVolumeId) != nullptr; }));
  }

  // The copy of a discard needs no read, so it reaches server_ while the lost write cannot.
  void StartMergeThatCopiesOnlyADiscard() {
    StartWriteThatPeerLacks();
    Write(kDirectRange);
    HangNextWrite(server_);
    StartRequest(GuestRequest::Kind::kWriteZeroes, {8 * kBlockSize, kBlockSize});
    world_.RunFor(2ms);
    DamageWrite(kDirectRange);
    LosePowerAndSetFault(peer_, FreezeFault{OperationFilter::kReads});
  }

  void ExpectWriteAfterPowerLoss(std::initializer_list<SimulatedNode*> nodes) {
    world_.RunFor(1s);
    ASSERT_THAT(GetStatus().wait_reason(), testing::HasSubstr("exchange their last writes"));
    host0_.LosePower();
    peer_.ClearFaults();
    for (SimulatedNode* node : nodes) {
      node->LosePower();
      node->Start();
    }
    world_.RunFor(3s);
    host0_.Start();
    WaitUntilSettled();
    Read(kDirectRange);
    ExpectEqualReplicas();
  }
};

TEST_P(InterruptedMergeTest, WriteSurvivesTheLossOfTheHost) {
  StartMergeThatCopiesOnlyADiscard();
  ExpectWriteAfterPowerLoss({});
}

TEST_P(InterruptedMergeTest, WriteSurvivesTheLossOfTheHostAndTheTarget) {
  StartMergeThatCopiesOnlyADiscard();
  ExpectWriteAfterPowerLoss({&server_});
}

TEST_P(InterruptedMergeTest, WriteSurvivesASecondPowerLossOfEveryNode) {
  StartMergeThatCopiesOnlyADiscard();
  ExpectWriteAfterPowerLoss({&server_, &peer_});
}

TEST_P(InterruptedMergeTest, WriteSurvivesASecondMountBeforeAnyCopy) {
  LoseWriteAndPower();
  ExpectWriteAfterPowerLoss({&server_, &peer_});
}

TEST_P(InterruptedMergeTest, AttachWaitsForTheEndOfAReadError) {
  MakeTheOnlyCopyOfAWriteUnreadable();
  const Request read = StartRead(kDirectRange);
  EXPECT_TRUE(KeepsWaiting(read, 5s));
  EXPECT_THAT(GetStatus().wait_reason(), testing::HasSubstr(peer_.name() + " fails reads"));
  peer_.defects(0).Clear();
  FinishRequest(read);
  ExpectEqualReplicas();
}

TEST_P(InterruptedMergeTest, DeclarationOfLossEndsTheWaitForABadBlock) {
  MakeTheOnlyCopyOfAWriteUnreadable();
  const Request read = StartRead();
  EXPECT_TRUE(KeepsWaiting(read, 5s));
  peer_.Crash();
  world_.RunFor(15s);
  world_.admin().DeclareServerLost(peer_.name(), /*allows_data_loss=*/true);
  FinishRequest(read);
}

// Seed 9111777. An open bug. tests/integration/mirroring/test_attach_after_power_loss.py expects it to fail.
TEST_P(InterruptedMergeTest, DISABLED_BadBlockDelaysNoOtherSector) {
  MakeTheOnlyCopyOfAWriteUnreadable();
  EXPECT_FALSE(KeepsWaiting(StartRead(), 60s));
}

// With server0, the power loss happens to keep the peer's hung write, so no merge is needed.
INSTANTIATE_TEST_SUITE_P(Server1, InterruptedMergeTest, testing::Values(1));

// server2 has silently lost an acknowledged write, and both of its peers lack an earlier one.
class ThreeReplicaMergeTest : public DamageTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr ByteRange kLostRange{kData.end(), 64 * kKiB};

  ThreeReplicaMergeTest() : DamageTest({.server_count = 3, .three_replica_volume_count = 1}) {
    std::array<ByteRange, 2> hung_ranges;
    for (const int index : {0, 1}) {
      world_.servers()[index].SetExtraLatency(0, [&, index](const SimulatedDiskOperation& operation) {
        if (operation.kind != SimulatedDiskOperation::Kind::kWrite || hung_ranges[index].length > 0)
          return Duration();
        hung_ranges[index] = operation.range;
        return Duration(1h);
      });
    }
    StartWrite();
    world_.RunFor(2ms);
    Write(kLostRange);
    host0_.LosePower();
    for (const int index : {0, 1, 2}) {
      SimulatedServer& server = world_.servers()[index];
      world_.corruption().SetCorruptDisk(MakeDiskSubject(server.name(), 0));
      server.LosePower();
      server.ClearFaults();
      if (index == 2) {
        FlipBit(server, kLostRange.offset);
      } else {  // The power loss may have kept the hung write.
        server.medium(0).WriteBytes(hung_ranges[index].offset,
                                    std::vector<uint8_t>(hung_ranges[index].length));
      }
      server.Start();
    }
    world_.RunFor(3s);
  }

  void ExpectLostWriteAfterAttach() {
    host0_.Start();
    ASSERT_TRUE(world_.WaitUntil([&] { return world_.FindOwner(kVolumeId) != nullptr; }));
    EXPECT_LT(Read(kLostRange), 3s);
    WaitUntilSettled();
    EXPECT_THAT(Scrub().unreadable_ranges, testing::IsEmpty());
    Read(kLostRange);
  }

  SimulatedServer& holder_ = world_.servers()[GetParam()];
  SimulatedServer& other_holder_ = world_.servers()[1 - GetParam()];
};

TEST_P(ThreeReplicaMergeTest, DamagedSectorsComeFromTheOtherHolder) {
  FlipBit(holder_, kLostRange.offset + 2 * kBlockSize);
  FlipBit(other_holder_, kLostRange.offset + 5 * kBlockSize);
  ExpectLostWriteAfterAttach();
}

TEST_P(ThreeReplicaMergeTest, BadBlockComesFromTheOtherHolder) {
  holder_.defects(0).AddBadRange({GetDiskOffset(kLostRange.offset), kBlockSize}, OperationFilter::kReads);
  ExpectLostWriteAfterAttach();
}

TEST_P(ThreeReplicaMergeTest, BadBlocksOfBothHoldersAreCombined) {
  holder_.defects(0).AddBadRange({GetDiskOffset(kLostRange.offset), kBlockSize}, OperationFilter::kReads);
  other_holder_.defects(0).AddBadRange({GetDiskOffset(kLostRange.offset + 4 * kBlockSize), kBlockSize},
                                       OperationFilter::kReads);
  ExpectLostWriteAfterAttach();
}

INSTANTIATE_TEST_SUITE_P(EachHolder, ThreeReplicaMergeTest, testing::Values(0, 1));

TEST_P(NewestWriteDamageTest, AttachCompletesThePeerOfAReadOnlyReplica) {
  StartWriteThatPeerLacks();
  Write(kDirectRange);
  DamageWrite(kDirectRange);
  LosePowerAndSetFault(server_, ReadOnlyFault{});
  EXPECT_LT(Read(kDirectRange), 3s);
  server_.ClearFaults();
  ExpectEqualReplicas();
}

TEST_P(NewestWriteDamageTest, AttachWaitsForTheOnlyCopyOfAWrite) {
  StartWriteThatPeerLacks();
  Write(kDirectRange);
  DamageWrite(kDirectRange);
  LosePowerAndSetFault(peer_, FreezeFault{OperationFilter::kReads});
  const Request read = StartRead(kDirectRange);
  EXPECT_TRUE(KeepsWaiting(read, 5s));
  peer_.ClearFaults();
  FinishRequest(read);
  ExpectEqualReplicas();
}

TEST_P(NewestWriteDamageTest, ReplicaThatFailsReadsDoesNotDisplaceItsPeer) {
  peer_.SetFault(FreezeFault{});
  StartWrite();
  world_.RunFor(10ms);
  ExpectNoEjectionWhileReadsFail();
}

// server_ stores a checkpoint while the host is down, so its journal is empty at the power loss.
TEST_P(NewestWriteDamageTest, UnreadableReplicaWithoutListedWritesDoesNotDisplaceItsPeer) {
  peer_.SetFault(FreezeFault{});
  StartWrite();
  world_.RunFor(10ms);
  host0_.LosePower();
  world_.RunFor(60s);
  ExpectNoEjectionWhileReadsFail();
}

// The only listed write of server_ is a discard, which holds no data for a test read.
TEST_P(NewestWriteDamageTest, UnreadableReplicaThatListsOnlyADiscardDoesNotDisplaceItsPeer) {
  peer_.SetFault(FreezeFault{});
  StartRequest(GuestRequest::Kind::kWriteZeroes, {kMiB, kBlockSize});
  world_.RunFor(10ms);
  ExpectNoEjectionWhileReadsFail();
}

// server_ keeps running, and has the volume's first block in its cache.
TEST_P(NewestWriteDamageTest, UnreadableReplicaThatWasNotRemountedDoesNotDisplaceItsPeer) {
  Write();
  host0_.LosePower();
  peer_.LosePower();
  peer_.Start();
  server_.SetFault(FailFault{OperationFilter::kReads});
  host0_.Start();
  world_.RunFor(3s);
  EXPECT_THAT(GetStatus().wait_reason(), testing::HasSubstr(server_.name() + " fails reads"));
  ExpectReadToWaitForServer();
}

TEST_P(NewestWriteDamageTest, IdleResyncDoesNotMakeItsTargetLookNewer) {
  peer_.Crash();
  Write();
  RestartHost();
  world_.RunFor(5s);
  peer_.Start();
  WaitUntilSettled();
  world_.RunFor(15s);
  LosePowerAndSetFault(peer_, FreezeFault{});
  EXPECT_LT(Read(), 2s);
  peer_.ClearFaults();
  ExpectEqualReplicas();
}

TEST_P(NewestWriteDamageTest, UnacknowledgedWriteDoesNotMakeAResyncTargetLookNewer) {
  ResyncPeerWithUnacknowledgedWrite();
  LosePowerAndSetFault(peer_, FreezeFault{});
  EXPECT_FALSE(KeepsWaiting(StartRead(), 2s));
}

TEST_P(NewestWriteDamageTest, ResyncSourceStaysInSyncThroughLaterAttaches) {
  ResyncPeerWithUnacknowledgedWrite();
  const std::vector<std::string> ejections = ListEjections();
  for (int power_loss_count = 0; power_loss_count < 2; ++power_loss_count) {
    LosePowerAndSetFault(peer_, SlowFault{.median = 1ms, .p99 = 1ms});
    Read();
    world_.RunFor(15s);
  }
  EXPECT_EQ(ListEjections(), ejections);
  ExpectEqualReplicas();
}

TEST_P(NewestWriteDamageTest, RejoinDoesNotHideTheLossOfALaterOwnersWrite) {
  ResyncPeerWithUnacknowledgedWrite();
  peer_.Crash();
  RestartHost();
  world_.RunFor(5s);
  peer_.Start();
  WaitUntilSettled();
  RestartHost();
  WaitUntilSettled();
  Write(kDirectRange);
  ExpectWriteToSurviveDamageAndPowerLoss(kDirectRange);
}

TEST_P(NewestWriteDamageTest, MergeDoesNotRepeatADiscardThatAResyncHasUndone) {
  constexpr ByteRange kRange{16 * kKiB, 8 * kKiB};
  server_.SetFault(FreezeFault{});
  StartRequest(GuestRequest::Kind::kWriteZeroes, kRange);
  world_.RunFor(10ms);
  host0_.Crash();
  server_.Crash();
  peer_.Crash();
  server_.Start();
  host0_.Start();
  ASSERT_TRUE(world_.WaitUntil([&] { return world_.FindOwner(kVolumeId) != nullptr; }));
  Read(kRange);
  Write();  // The resync's copies get its sequence.
  peer_.Start();
  ASSERT_TRUE(world_.WaitUntil([&] { return GetStatus().state() == pb::AttachmentStatus::HEALTHY; }));
  Write();
  LosePowerAndSetFault(peer_, SlowFault{.median = 1ms, .p99 = 1ms});
  Read(kRange);
  ExpectEqualReplicas();
}

TEST_P(NewestWriteDamageTest, AttachCopiesWritesConcurrently) {
  constexpr uint64_t kWriteCount = 100;
  StartWriteThatPeerLacks();
  server_.SetFault(FreezeFault{});
  for (uint64_t index = 1; index <= kWriteCount; ++index) StartWrite({2 * index * kBlockSize, kBlockSize});
  world_.RunFor(10ms);
  LosePowerAndSetFault(server_, SlowFault{.median = 50ms, .p99 = 50ms});
  EXPECT_LT(Read(), 2s);
  server_.ClearFaults();
  ExpectEqualReplicas();
}

INSTANTIATE_TEST_SUITE_P(EachServer, NewestWriteDamageTest, testing::Values(0, 1));

// Each disk holds max_replica_count replicas, which minimizes each one's share of the checkpoint.
class FullCheckpointMergeTest : public Scenario {
 protected:
  static constexpr ByteRange kLostRange{256 * kKiB, 64 * kKiB};

  explicit FullCheckpointMergeTest(uint64_t disk_size = 64 * kMiB)
      : Scenario({.volume_count = static_cast<int>(ChooseLayout(disk_size).max_replica_count),
                  .volume_size = kMiB,
                  .medium{.size = disk_size, .garbage_offset = kMiB}}),
        layout_(ChooseLayout(disk_size)) {}

  // server1 silently loses an acknowledged write. server0 lacks an earlier write, and alone stores
  // `later_write_count` later ones. Both disks are then mounted twice.
  void LoseWriteAndMountTwice(uint64_t later_write_count) {
    Write({0, kLostRange.offset});
    world_.RunFor(15s);
    ByteRange hung_range;
    server0_.SetExtraLatency(0, [&](const SimulatedDiskOperation& operation) -> Duration {
      if (operation.kind != SimulatedDiskOperation::Kind::kWrite || hung_range.length > 0) return {};
      hung_range = operation.range;
      return 1h;
    });
    StartWrite();
    world_.RunFor(2ms);
    Write(kLostRange);
    server1_.SetFault(FreezeFault{});
    for (uint64_t index = 1; index <= later_write_count; ++index) StartLaterWrite(index);
    world_.RunFor(later_write_duration_);
    world_.corruption().SetCorruptDisk(MakeDiskSubject(server1_.name(), 0));
    server1_.medium(0).WriteBytes(layout_.GetExtentOffset(0) + kLostRange.offset,
                                  std::vector<uint8_t>(kSectorSize, 0x55));
    host0_.LosePower();
    for (int mount_count = 0; mount_count < 2; ++mount_count) {
      for (SimulatedServer& server : world_.servers()) {
        server.LosePower();
        server.ClearFaults();
        // The power loss may have kept the hung write.
        if (&server == &server0_ && mount_count == 0)
          server.medium(0).WriteBytes(hung_range.offset, std::vector<uint8_t>(hung_range.length));
        server.Start();
      }
      world_.RunFor(3s);
    }
    host0_.Start();
  }

  virtual void StartLaterWrite(uint64_t index) { StartWrite({2 * index * kBlockSize, kBlockSize}); }

  void ExpectWriteAfterTwoMounts(uint64_t later_write_count) {
    LoseWriteAndMountTwice(later_write_count);
    WaitUntilSettled();
    Read(kLostRange);
  }

  const StoreLayout layout_;
  Duration later_write_duration_ = 10ms;
};

TEST_F(FullCheckpointMergeTest, ListedWriteSurvivesTwoMounts) { ExpectWriteAfterTwoMounts(5); }

TEST_F(FullCheckpointMergeTest, ListMayExceedTheShareOfItsReplica) { ExpectWriteAfterTwoMounts(25); }

// Discards take so little of the journal that their list can exceed the whole checkpoint of a small disk.
class OverflowingCheckpointMergeTest : public FullCheckpointMergeTest {
 protected:
  OverflowingCheckpointMergeTest() : FullCheckpointMergeTest(kMinDiskSize) { later_write_duration_ = 200ms; }

  void StartLaterWrite(uint64_t index) override {
    StartRequest(GuestRequest::Kind::kWriteZeroes, {512 * kKiB + index % 1024 * kSectorSize, kSectorSize});
  }
};

TEST_F(OverflowingCheckpointMergeTest, LongListSurvivesTwoMounts) { ExpectWriteAfterTwoMounts(1000); }

TEST_F(OverflowingCheckpointMergeTest, AttachWaitsIfTheListIsTruncated) {
  LoseWriteAndMountTwice(2000);
  ASSERT_TRUE(world_.WaitUntil([&] { return world_.FindOwner(kVolumeId) != nullptr; }));
  const Request read = StartRead(kLostRange);
  ASSERT_TRUE(KeepsWaiting(read));
  EXPECT_THAT(GetStatus().wait_reason(), testing::HasSubstr("no checkpoint had room"));
  server1_.Crash();
  world_.RunFor(30s);
  world_.admin().DeclareServerLost(server1_.name(), /*allows_data_loss=*/true);
  FinishRequest(read);
}

class LowBandwidthMergeTest : public NewestWriteDamageTest {
 protected:
  LowBandwidthMergeTest() : NewestWriteDamageTest({.disk_bytes_per_second = 8 * kMiB}) {}
};

TEST_P(LowBandwidthMergeTest, AttachDoesNotWaitForTheBackgroundLimit) {
  StartWriteThatPeerLacks();
  server_.SetFault(FreezeFault{});
  StartWrite({kMiB, 8 * kMiB});
  world_.RunFor(100ms);
  LosePowerAndSetFault(server_, SlowFault{.median = 1ms, .p99 = 1ms});
  EXPECT_LT(Read(), 2s);
}

INSTANTIATE_TEST_SUITE_P(EachServer, LowBandwidthMergeTest, testing::Values(0, 1));

TEST_F(DamageTest, IdleVolumeLeavesADeadDisk) {
  server0_.SetFault(FailFault{});
  server0_.ProbeDisks();
  WaitUntilReplaced(server0_);
  ExpectEqualReplicas();
}

class FrozenSourceTest : public DamageTest,
                         public testing::WithParamInterface<std::tuple<int, OperationFilter>> {};

TEST_P(FrozenSourceTest, IdleVolumeLeavesAFrozenDisk) {
  SimulatedServer& server = world_.servers()[std::get<0>(GetParam())];
  server.SetFault(FreezeFault{std::get<1>(GetParam())});
  server.ProbeDisks();
  world_.RunFor(world_.config().control.rebuild_delay);
  WaitUntilReplaced(server);
  server.ClearFaults();
  ExpectEqualReplicas();
}

class UnalignedSizeTest : public DamageTest {
 protected:
  UnalignedSizeTest() : DamageTest({.volume_size = kData.end() + kSectorSize}) {}
};

TEST_F(UnalignedSizeTest, DamageBeyondTheVolumeIsRepairedWithoutAPeer) {
  Write({kData.end(), kSectorSize});
  world_.RunFor(15s);
  for (SimulatedServer* server : {&server0_, &server1_}) FlipBit(*server, kData.end() + 2 * kSectorSize);
  Scrub();
  world_.RunFor(1s);
  EXPECT_THAT(Scrub().unreadable_ranges, testing::IsEmpty());
}

class ShortRebuildDelayTest : public DamageTest {
 protected:
  ShortRebuildDelayTest() : DamageTest({.server_count = 4, .control{.rebuild_delay = 1s}}) {}
};

// Each window of copies waits for the frozen source, so the rebuild outlasts the watchdog's period.
TEST_F(ShortRebuildDelayTest, TargetIsNotBlamedForAFrozenSource) {
  Write({kData.end(), 8 * kMiB});
  world_.RunFor(15s);
  for (uint64_t offset = 0; offset < 8 * kMiB; offset += kData.length) FlipBit(server0_, offset);
  server1_.SetFault(FreezeFault{OperationFilter::kReads});
  server1_.ProbeDisks();
  ASSERT_TRUE(
      world_.WaitUntil([&] { return world_.GetVolumeRecord(kVolumeId).layout().replicas_size() == 3; }));
  const ReplicaId target_id = world_.GetVolumeRecord(kVolumeId).layout().replicas(2).replica_id();
  WaitUntilReplaced(server1_);
  EXPECT_NE(FindReplica(world_.GetVolumeRecord(kVolumeId), target_id), nullptr);
}

TEST_F(DamageTest, RebuildPassesASectorThatOnlyAFrozenSourceHas) {
  FlipBit(server0_, 0);
  server1_.SetFault(FreezeFault{OperationFilter::kReads});
  server1_.ProbeDisks();
  world_.RunFor(world_.config().control.rebuild_delay);
  WaitUntilReplaced(server1_);
  EXPECT_EQ(DescribeRanges(world_.GetVolumeRecord(kVolumeId).unreadable()), "512 bytes at 0+512");
}

INSTANTIATE_TEST_SUITE_P(EachServer, FrozenSourceTest,
                         testing::Combine(testing::Values(0, 1),
                                          testing::Values(OperationFilter::kAll, OperationFilter::kReads,
                                                          OperationFilter::kWrites)));

TEST_F(DamageTest, ReplicaThatOnlyItsHostCannotReachIsReplaced) {
  world_.SetBlocked(host0_, server1_, true);
  Write();
  WaitUntilReplaced(server1_);
  ExpectEqualReplicas();
}

}  // namespace
}  // namespace sidewinder
