#include "controller/operations/repair_execution.h"
#include "controller/operations/volume_creation.h"
#include "store/layout.h"
#include "tests/simulation/world/managed_snapshot_tracker.h"
#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

class SnapshotScenario : public Scenario {
 protected:
  explicit SnapshotScenario(const WorldConfig& config = {.server_count = 4}) : Scenario(config) {}

  absl::StatusOr<pb::CreateSnapshotReply> FinishSnapshot(const SnapshotTracker::Request& request) {
    world_.WaitUntil([&] { return request.reply.has_value(); });
    return request.reply.value_or(absl::DeadlineExceededError("no reply"));
  }

  SnapshotId CreateSnapshot(int expected_copy_count = 2) {
    const SnapshotTracker::Request& request = tracker_.StartSnapshot();
    const auto reply = FinishSnapshot(request);
    EXPECT_EQ(reply.status(), absl::OkStatus());
    EXPECT_EQ(reply.value_or(pb::CreateSnapshotReply()).confirmed_replica_ids_size(), expected_copy_count);
    return request.GetSnapshotId();
  }

  // Every replica has the right copy of every snapshot, and nothing else.
  void ExpectCompleteCopies() {
    EXPECT_TRUE(world_.WaitUntil([&] {
      tracker_.RepeatDeletions();
      return world_.IsSettled(kVolumeId) && tracker_.AreCopiesComplete() && !GetStatus().has_snapshot_work();
    }));
    for (const SnapshotId snapshot_id : tracker_.ListSnapshots())
      EXPECT_EQ(tracker_.ListHolders(snapshot_id).size(), GetLayout().replicas_size());
    tracker_.CheckCopies();
  }

  const pb::VolumeLayout& GetLayout(VolumeId volume_id = kVolumeId) {
    return world_.GetVolumeRecord(volume_id).layout();
  }

  // Returns the new replica once it has replaced the first one.
  pb::ReplicaLocation MoveFirstReplica(VolumeId volume_id = kVolumeId) {
    world_.RunFor(2s);
    const ReplicaId replica_id = GetLayout(volume_id).replicas(0).replica_id();
    world_.controller().MoveReplica(volume_id, replica_id);
    EXPECT_TRUE(world_.WaitUntil([&] {
      return FindReplica(world_.GetVolumeRecord(volume_id), replica_id) == nullptr &&
             world_.IsSettled(volume_id);
    }));
    return *GetLayout(volume_id).replicas().rbegin();
  }

  void WriteMebibytes(uint64_t first_index, uint64_t count) {
    for (uint64_t index = first_index; index < first_index + count; ++index) Write({index * kMiB, kMiB});
  }

  static pb::DiskReport GetDiskReport(const SimulatedServer& server) { return server.GetReport().disks(0); }

  // Changes every stored instance of one sector, and restarts the server to empty its cache.
  void DamageSnapshot(SimulatedServer& server, SnapshotId snapshot_id, uint64_t offset) {
    world_.RunFor(60s);  // For a checkpoint.
    if (server.name() == "server0") tracker_.CheckCopies(snapshot_id);
    server.Crash();
    const StoreLayout layout = ChooseLayout(world_.config().medium.size);
    const uint64_t start = layout.GetExtentOffset(0);
    const Buffer data = server.medium(0).ReadBytes({start, 32 * kMiB});
    for (uint64_t position = 0; position < data.size(); position += kSectorSize) {
      LinearizabilityChecker::Contents contents;
      if (guest_.checker()
              .IdentifySectors(offset, data.span().subspan(position, kSectorSize), contents)
              .ok() &&
          contents.GetWriteId(offset) == tracker_.GetContents(snapshot_id).GetWriteId(offset))
        server.medium(0).WriteBytes(start + position, std::array<uint8_t, 2>{0xab, 0xcd});
    }
    server.Start();
    WaitUntilSettled();
  }

  pb::SnapshotScrubResult ScrubSnapshots() {
    std::optional<absl::StatusOr<ScrubResult>> result;
    world_.FindOwner(kVolumeId)->product().Scrub([&](auto reply) { result = std::move(reply); });
    world_.WaitUntil([&] { return result.has_value(); });
    return result.value().value().snapshots;
  }

  // Attaches the clone to host1. Requires a checked copy on each replica.
  void CreateClone(VolumeId clone_id, SnapshotId snapshot_id, uint64_t size_bytes) {
    pb::VolumeLayout layout = GetLayout();
    layout.set_volume_id(clone_id);
    layout.set_name("clone");
    layout.set_size_bytes(size_bytes);
    pb::ReplicaLabel label;
    label.set_size_bytes(size_bytes);
    for (pb::ReplicaLocation& replica : *layout.mutable_replicas()) {
      pb::ReplicaRequest request;
      request.set_parent_replica_id(replica.replica_id());
      request.set_parent_snapshot_id(snapshot_id);
      request.set_origin_snapshot_id(snapshot_id);
      replica.set_replica_id(world_.scheduler().random().DrawBits());
      request.set_replica_id(replica.replica_id());
      request.set_disk_id(replica.disk_id());
      request.set_volume_id(clone_id);
      request.set_label(label.SerializeAsString());
      world_.FindServer(replica.server()).CreateReplica(request, [](const absl::Status& status) {
        EXPECT_EQ(status, absl::OkStatus());
      });
    }
    world_.RunFor(10ms);
    world_.guest(clone_id).checker() = guest_.checker();
    world_.guest(clone_id).checker().ReplaceContents(tracker_.GetContents(snapshot_id));
    world_.controller().StartOperation("create a clone", [layout](const ControllerContext& context) {
      return CommitVolume(context, layout, /*request_id=*/0, {.kind = "volume_created"}).status();
    });
    ASSERT_TRUE(world_.WaitUntil([&] { return world_.controller().etcd().volumes.contains(clone_id); }));
    world_.AttachVolume(clone_id, host1_, AttachKind::kGuest);
    ASSERT_TRUE(world_.WaitUntil([&] { return world_.IsSettled(clone_id); }));
  }

  SnapshotTracker tracker_{world_, kVolumeId};
};

TEST_F(SnapshotScenario, CutsUnderLoadDelayNoWriteNoticeably) {
  std::optional<Workload> workload(
      std::in_place, world_.scheduler(), guest_,
      WorkloadConfig{.mean_interval = 1ms, .zeroes_fraction = 0.1, .unaligned_fraction = 0.3});
  world_.RunFor(1s);
  const Duration max_latency = guest_.statistics().max_latency;
  for (int index = 0; index < 8; ++index) CreateSnapshot();
  workload.reset();
  EXPECT_LT(guest_.statistics().max_latency, max_latency + 5ms);
  ExpectCompleteCopies();
  ExpectEqualReplicas();
}

TEST_F(SnapshotScenario, FrozenServerDelaysOnlyItsOwnCopy) {
  Write();
  server1_.SetFault(FreezeFault{});
  const MonotonicTime start_time = world_.scheduler().GetTime();
  CreateSnapshot(1);
  EXPECT_LT(world_.scheduler().GetTime() - start_time, 1100ms);
  EXPECT_LT(Write(), 2s);
  CreateSnapshot(1);
  EXPECT_EQ(GetStatus().replicas(1).missing_snapshot_count(), 2);
  Write();
  server1_.ClearFaults();
  ExpectCompleteCopies();
}

TEST_F(SnapshotScenario, HungSealEjectsLikeHungWrite) {
  Write();
  world_.RunFor(5s);
  HangNextWrite(server1_);
  const SnapshotTracker::Request& request = tracker_.StartSnapshot();
  world_.RunFor(10ms);
  EXPECT_LT(Write(), 2s);
  EXPECT_EQ(ListEjections().size(), 1);
  EXPECT_TRUE(FinishSnapshot(request).ok());
}

TEST_F(SnapshotScenario, IdleVolumeLeavesFrozenDisk) {
  Write();
  CreateSnapshot();
  server0_.SetFault(FreezeFault{});
  MoveFirstReplica();
  ExpectCompleteCopies();
}

TEST_F(SnapshotScenario, CopyThatLacksRefusedWriteIsNotConfirmed) {
  Write();
  server1_.FillDisk(0);
  world_.RunFor(30s);
  StartWrite({100 * kMiB, kBlockSize});
  world_.scheduler().RunFor(1ns);
  CreateSnapshot(1);
  server1_.ClearFaults();
  ExpectCompleteCopies();
}

// The store retries a failed seal, and may apply it after the next owner has opened the replica.
TEST_F(SnapshotScenario, SealThatIsAppliedAfterTheNextOpenIsDeleted) {
  Write();
  for (SimulatedServer* server : {&server0_, &server1_}) server->SetFault(FailFault{});
  EXPECT_FALSE(FinishSnapshot(tracker_.StartSnapshot()).ok());
  host0_.Crash();
  world_.RunFor(1s);
  for (SimulatedServer* server : {&server0_, &server1_}) server->ClearFaults();
  host0_.Start();
  world_.RunFor(5s);
  ExpectCompleteCopies();
}

TEST_F(SnapshotScenario, RepeatedRequestReturnsTheSameSnapshot) {
  const pb::CreateSnapshotRequest request =
      MakeOrderedRequest(world_.GetVolumeRecord(kVolumeId).layout(), 99);
  std::vector<SnapshotId> snapshot_ids;
  const auto send_request = [&] {
    world_.FindOwner(kVolumeId)->product().CreateSnapshot(request, [&](const auto& reply) {
      snapshot_ids.push_back(reply.value().description().snapshot_id());
    });
  };
  send_request();
  send_request();
  world_.RunFor(1s);
  send_request();
  world_.RunFor(1s);
  ASSERT_EQ(snapshot_ids.size(), 3);
  EXPECT_THAT(snapshot_ids, testing::Each(snapshot_ids[0]));
  EXPECT_EQ(GetDiskReport(server0_).snapshots().snapshot_count(), 1);
}

TEST_F(SnapshotScenario, ReplacingBothReplicasKeepsSnapshotsAndSharesTheirSpace) {
  WriteMebibytes(0, 16);
  for (uint64_t index = 0; index < 3; ++index) {
    CreateSnapshot();
    WriteMebibytes(index, 1);
    FinishRequest(StartRequest(GuestRequest::Kind::kWriteZeroes, {(8 + index) * kMiB + kSectorSize, kMiB}));
  }
  const uint64_t allocated_bytes = GetDiskReport(server0_).allocated_bytes();
  for (int index = 0; index < 2; ++index) {
    const pb::ReplicaLocation replica = MoveFirstReplica();
    ExpectCompleteCopies();
    EXPECT_LT(GetDiskReport(world_.FindServer(replica.server())).allocated_bytes(), allocated_bytes * 5 / 4);
  }
  for (const SnapshotId snapshot_id : tracker_.ListSnapshots()) tracker_.DeleteSnapshot(snapshot_id);
  ExpectCompleteCopies();
  EXPECT_TRUE(world_.WaitUntil([&] {
    return std::ranges::none_of(world_.servers(),
                                [](const auto& server) { return GetDiskReport(server).has_snapshots(); });
  }));
  ExpectEqualReplicas();
}

TEST_F(SnapshotScenario, BackfillResumesAfterHostCrash) {
  EjectServer1();
  WriteMebibytes(0, 100);
  CreateSnapshot(1);
  FinishRequest(StartRequest(GuestRequest::Kind::kWriteZeroes, {0, 100 * kMiB}));
  server1_.ClearFaults();
  const auto get_fill_offset = [&] {
    const pb::StoredReplica replica = server1_.ListReplicas().replicas(0);
    const auto copy =
        std::ranges::find(replica.snapshots(), pb::SnapshotCopy::FILLING, &pb::SnapshotCopy::state);
    return copy == replica.snapshots().end() ? 0 : copy->fill_offset();
  };
  ASSERT_TRUE(world_.WaitUntil([&] { return get_fill_offset() > 0; }));
  const uint64_t remaining_bytes = 100 * kMiB - get_fill_offset();
  RestartHost();
  const uint64_t read_bytes = GetDiskReport(server0_).resync_bytes_total();
  ExpectCompleteCopies();
  EXPECT_LT(GetDiskReport(server0_).resync_bytes_total() - read_bytes, remaining_bytes + 4 * kMiB);
}

TEST_F(SnapshotScenario, ScrubReadsSharedDataOnceAndRepairsDamage) {
  WriteMebibytes(0, 4);
  const SnapshotId snapshot_id = CreateSnapshot();
  Write({8 * kMiB, kMiB});
  CreateSnapshot();
  WriteMebibytes(0, 4);
  DamageSnapshot(server0_, snapshot_id, 0);
  DamageSnapshot(server1_, snapshot_id, kMiB);
  pb::SnapshotScrubResult result = ScrubSnapshots();
  EXPECT_EQ(result.read_bytes() / kMiB, 5);
  EXPECT_EQ(result.damaged_bytes(), 2 * kSectorSize);
  EXPECT_EQ(result.unreadable_bytes(), 0);
  ExpectCompleteCopies();
  EXPECT_EQ(ScrubSnapshots().damaged_bytes(), 0);
}

TEST_F(SnapshotScenario, BackfillKeepsSectorUnreadableThatNoCopyHas) {
  WriteMebibytes(0, 1);
  const SnapshotId snapshot_id = CreateSnapshot();
  WriteMebibytes(0, 1);
  world_.corruption().SetCorruptDisk(MakeDiskSubject("server1", 0));
  DamageSnapshot(server0_, snapshot_id, kBlockSize);
  DamageSnapshot(server1_, snapshot_id, kBlockSize);
  MoveFirstReplica();
  ExpectCompleteCopies();
  EXPECT_EQ(ScrubSnapshots().unreadable_bytes(), kSectorSize);
}

TEST_F(SnapshotScenario, RevertSurvivesHostPowerLossAndKeepsLaterSnapshots) {
  WriteMebibytes(0, 16);
  const SnapshotId snapshot_id = CreateSnapshot();
  WriteMebibytes(4, 16);
  FinishRequest(StartRequest(GuestRequest::Kind::kWriteZeroes, {0, kMiB + kSectorSize}));
  CreateSnapshot();
  ExpectCompleteCopies();
  bool has_lost_power = false;
  tracker_.RevertVolume(snapshot_id, [&] {
    SimulatedAttachment* owner = world_.FindOwner(kVolumeId);
    if (owner == nullptr || owner->product().GetStatus().revert_offset() < 6 * kMiB ||
        std::exchange(has_lost_power, true))
      return;
    SimulatedHost& host = owner->host();
    host.LosePower();
    host.Start();
  });
  EXPECT_TRUE(has_lost_power);
  ExpectCompleteCopies();
  ExpectEqualReplicas();
}

class OrderedSnapshotScenario : public SnapshotScenario {
 protected:
  OrderedSnapshotScenario() : SnapshotScenario({.uses_grants = true}) {}
};

TEST_F(OrderedSnapshotScenario, OneOrderPermitsEightSeals) {
  Write();
  Attachment& attachment = world_.FindOwner(kVolumeId)->product();
  const pb::CreateSnapshotRequest request = MakeOrderedRequest(attachment.assignment().layout(), 7);
  for (int count = 0; count < 20; ++count) {
    ASSERT_EQ(attachment.StartTentativeCut(request, 4ms, [](auto) {}), absl::OkStatus());
    attachment.ReleaseCompletions();
  }
  world_.RunFor(3s);
  EXPECT_EQ(GetDiskReport(world_.FindServer("server0")).snapshots().snapshot_count(), 8);
}

TEST_F(SnapshotScenario, TentativeCutHoldsRepliesAndIsDeletedIfRejected) {
  Write();
  Attachment& attachment = world_.FindOwner(kVolumeId)->product();
  ASSERT_EQ(attachment.StartTentativeCut(MakeOrderedRequest(attachment.assignment().layout(), 7), 64ms,
                                         [](auto) { ADD_FAILURE(); }),
            absl::OkStatus());
  const MonotonicTime start_time = world_.scheduler().GetTime();
  Write();
  EXPECT_GE(world_.scheduler().GetTime() - start_time, 64ms);
  world_.RunFor(3s);
  EXPECT_FALSE(attachment.ReleaseCompletions());
  const auto get_summary = [&] { return GetDiskReport(world_.FindServer("server0")).snapshots(); };
  ASSERT_EQ(get_summary().snapshot_count(), 1);
  EXPECT_EQ(get_summary().incomplete_counts(0), 1);
  attachment.DecideCut(7, /*is_accepted=*/false);
  EXPECT_TRUE(world_.WaitUntil([&] { return get_summary().snapshot_count() == 0; }));
  ExpectCompleteCopies();
  ExpectEqualReplicas();
}

TEST_F(SnapshotScenario, FinishedRevertRepeatsItsResultWithoutACopy) {
  WriteMebibytes(0, 4);
  pb::RevertAttachmentRequest request;
  request.set_snapshot_id(CreateSnapshot());
  WriteMebibytes(0, 4);
  world_.admin().DetachVolume(kVolumeId, /*is_forced=*/false);
  ASSERT_TRUE(world_.WaitUntil([&] { return world_.GetVolumeRecord(kVolumeId).owner_host().empty(); }));
  world_.controller().UpdateVolume(kVolumeId, [&](pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
    volume.mutable_layout()->set_revert_snapshot_id(request.snapshot_id());
    RaiseLayoutRevision(volume, unix_milliseconds);
  });
  world_.RunFor(5s);
  const auto count_bytes_of_call = [&] {
    const uint64_t initial_bytes = server0_.GetReport().disks(0).guest_bytes_total();
    bool is_reverted = false;
    world_.FindOwner(kVolumeId)->product().RevertToSnapshot(
        request, [&](const auto& reply) { is_reverted = reply.ok(); });
    EXPECT_TRUE(world_.WaitUntil([&] { return is_reverted; }));
    return server0_.GetReport().disks(0).guest_bytes_total() - initial_bytes;
  };
  EXPECT_GE(count_bytes_of_call(), 4 * kMiB);
  EXPECT_EQ(count_bytes_of_call(), 0);
}

TEST_F(SnapshotScenario, VolumeWithGuestIsNotReverted) {
  pb::RevertAttachmentRequest request;
  request.set_snapshot_id(CreateSnapshot());
  Write();
  world_.controller().UpdateVolume(kVolumeId, [&](pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
    volume.mutable_layout()->set_revert_snapshot_id(request.snapshot_id());
    RaiseLayoutRevision(volume, unix_milliseconds);
  });
  world_.RunFor(1s);
  absl::Status status;
  world_.FindOwner(kVolumeId)->product().RevertToSnapshot(
      request, [&](const auto& reply) { status = reply.status(); });
  EXPECT_TRUE(absl::IsFailedPrecondition(status));
  Read();
}

TEST_F(SnapshotScenario, RebuiltReplicasOfCloneAreIndependentAndComplete) {
  constexpr VolumeId kCloneId = 2;
  WriteMebibytes(0, 4);
  const SnapshotId snapshot_id = CreateSnapshot();
  WriteMebibytes(2, 4);
  ExpectCompleteCopies();
  CreateClone(kCloneId, snapshot_id, 512 * kMiB);
  FinishRequest(world_.guest(kCloneId).SubmitRequest(*world_.FindOwner(kCloneId), GuestRequest::Kind::kWrite,
                                                     {kMiB + kSectorSize, kBlockSize}));
  ReadBackVolume(world_, kCloneId);
  for (int index = 0; index < 2; ++index) MoveFirstReplica(kCloneId);
  ExpectCompleteCopies();
  CheckStoredReplicas(world_, {kVolumeId, kCloneId});
}

// Replaces a replica of a clone with one that inherits from a snapshot on the same disk.
class InheritingReplacementScenario : public testing::WithParamInterface<int>, public SnapshotScenario {
 protected:
  static constexpr VolumeId kCloneId = 2;
  static constexpr uint64_t kImageMebibytes = 16;

  InheritingReplacementScenario()
      : SnapshotScenario(
            {.seed = static_cast<uint64_t>(GetParam()), .server_count = 4, .checks_timing = false}) {
    WriteMebibytes(0, kImageMebibytes);
    snapshot_id_ = CreateSnapshot();
    ExpectCompleteCopies();
    CreateClone(kCloneId, snapshot_id_, GetLayout().size_bytes());
    for (const ByteRange range : {ByteRange{kSectorSize, kSectorSize}, {2 * kMiB - kSectorSize, 2 * kMiB}}) {
      const auto kind =
          range.length == kSectorSize ? GuestRequest::Kind::kWrite : GuestRequest::Kind::kWriteZeroes;
      FinishRequest(world_.guest(kCloneId).SubmitRequest(*world_.FindOwner(kCloneId), kind, range));
    }
  }

  // Returns the id of the old replica.
  ReplicaId StartReplacement(SnapshotId snapshot_id) {
    world_.RunFor(2s);
    const auto volume = std::make_shared<pb::VolumeRecord>(world_.GetVolumeRecord(kCloneId));
    RepairStep step{.kind = RepairStep::Kind::kReplace,
                    .volume = volume,
                    .replica = GetLayout().replicas(0),
                    .old_replica_id = volume->layout().replicas(0).replica_id(),
                    .parent = {GetLayout().replicas(0), snapshot_id, snapshot_id}};
    step.replica.set_replica_id(world_.scheduler().random().DrawBits());
    world_.controller().StartOperation("replace a replica", [step](const ControllerContext& context) {
      return ExecuteRepairStep(context, step).status();
    });
    EXPECT_TRUE(world_.WaitUntil(
        [&] { return FindReplica(world_.GetVolumeRecord(kCloneId), step.replica.replica_id()) != nullptr; }));
    return step.old_replica_id;
  }

  void FinishReplacement(ReplicaId old_replica_id) {
    ASSERT_TRUE(world_.WaitUntil([&] {
      return FindReplica(world_.GetVolumeRecord(kCloneId), old_replica_id) == nullptr &&
             world_.IsSettled(kCloneId);
    }));
  }

  SnapshotId snapshot_id_ = 0;
};

TEST_P(InheritingReplacementScenario, CopiesOnlyTheChangesOfTheClone) {
  const uint64_t previous_bytes = GetDiskReport(server1_).resync_bytes_total();
  FinishReplacement(StartReplacement(snapshot_id_));
  EXPECT_LT(GetDiskReport(server1_).resync_bytes_total() - previous_bytes, kImageMebibytes * kMiB / 4);
  CheckStoredReplicas(world_, {kVolumeId, kCloneId});
}

TEST_P(InheritingReplacementScenario, ComparesEverythingIfTheOriginsDiffer) {
  WriteMebibytes(8, 2);
  const SnapshotId other_snapshot_id = CreateSnapshot();
  ExpectCompleteCopies();
  FinishReplacement(StartReplacement(other_snapshot_id));
  CheckStoredReplicas(world_, {kVolumeId, kCloneId});
}

TEST_P(InheritingReplacementScenario, EndsEqualUnderLoadAndCrashes) {
  std::optional<Workload> workload(std::in_place, world_.scheduler(), world_.guest(kCloneId),
                                   WorkloadConfig{.mean_interval = 5ms,
                                                  .zeroes_fraction = 0.3,
                                                  .unaligned_fraction = 0.3,
                                                  .large_fraction = 0.02,
                                                  .cold_fraction = 0.5});
  const ReplicaId old_replica_id = StartReplacement(snapshot_id_);
  SeededRandom& random = world_.scheduler().random();
  for (int count = 0; count < 2; ++count) {
    world_.RunFor(random.DrawBits() % 200 * 1ms);
    const auto restart = [](auto& node) {
      node.Crash();
      node.Start();
    };
    random.DrawBool(0.4) ? restart(host1_) : restart(random.DrawBool(0.5) ? server0_ : server1_);
  }
  world_.RunFor(1s);
  workload.reset();
  world_.RunFor(5s);  // The final check cuts the power, so no write may be outstanding.
  FinishReplacement(old_replica_id);
  CheckStoredReplicas(world_, {kVolumeId, kCloneId});
}

INSTANTIATE_TEST_SUITE_P(Seeds, InheritingReplacementScenario, testing::Range(1, 7));

class SmallDiskSnapshotScenario : public SnapshotScenario {
 protected:
  SmallDiskSnapshotScenario() : SnapshotScenario({.medium = {.size = 64 * kMiB, .garbage_offset = kMiB}}) {}
};

// The filler raises the disk's mark. The refused seal causes a list, whose reply is the first to carry it.
TEST_F(SmallDiskSnapshotScenario, ListOfFrozenDiskDelaysNoEjection) {
  Write();
  server0_.FillDisk(0);
  world_.RunFor(3s);
  server0_.SetFault(FreezeFault{});
  const Request write = StartWrite();
  world_.RunFor(400ms);
  const SnapshotTracker::Request& snapshot = tracker_.StartSnapshot();
  EXPECT_LT(FinishRequest(write), 700ms);
  EXPECT_TRUE(FinishSnapshot(snapshot).ok());
}

// A disk of this size has units of 16 KiB.
class DeepSnapshotScenario : public SnapshotScenario {
 protected:
  DeepSnapshotScenario()
      : SnapshotScenario(
            {.disk_bytes_per_second = 100 * kMiB, .medium = {.size = 2560 * kGiB, .garbage_offset = kMiB}}) {}

  // Each layer has every unit, and inherits three of its four blocks. The world checks the background limit.
  void ScrubLayers(int layer_count) {
    WriteMebibytes(0, 1);
    for (int layer_index = 0; layer_index < layer_count; ++layer_index) {
      CreateSnapshot();
      for (uint64_t offset = 0; offset < kMiB; offset += 16 * kKiB) Write({offset, kBlockSize});
    }
    world_.RunFor(60s);  // For a checkpoint.
    server0_.Crash();
    server0_.Start();
    WaitUntilSettled();
    EXPECT_EQ(ScrubSnapshots().skipped_count(), 0);
  }
};

TEST_F(DeepSnapshotScenario, ReadsThroughEveryLayerStayWithinBackgroundLimit) { ScrubLayers(32); }

TEST_F(DeepSnapshotScenario, DISABLED_ReadsThroughManyLayersStayWithinBackgroundLimit) { ScrubLayers(120); }

class FullDiskSnapshotScenario : public SnapshotScenario, public testing::WithParamInterface<int> {
 protected:
  FullDiskSnapshotScenario()
      : SnapshotScenario({.seed = static_cast<uint64_t>(GetParam()),
                          .medium = {.size = 64 * kMiB, .garbage_offset = kMiB}}) {}
};

// The parameter selects the order of the deletions.
TEST_P(FullDiskSnapshotScenario, DeletionsInAnyOrderReturnAllSpace) {
  SeededRandom& random = world_.scheduler().random();
  WriteMebibytes(0, 8);
  const uint64_t head_bytes = GetDiskReport(server0_).allocated_bytes();
  std::vector<SnapshotId> snapshot_ids;
  for (int index = 0; index < 3; ++index) {
    snapshot_ids.push_back(CreateSnapshot());
    for (int count = 0; count < 12; ++count)
      Write({random.DrawIndex(7 * kMiB / kSectorSize) * kSectorSize, 9 * kSectorSize});
  }
  ExpectCompleteCopies();
  for (int index = 0; index < GetParam(); ++index) std::ranges::next_permutation(snapshot_ids);
  for (const SnapshotId snapshot_id : snapshot_ids) {
    server0_.FillDisk(0);
    const uint64_t capacity_bytes = GetDiskReport(server0_).capacity_bytes();
    ASSERT_TRUE(
        world_.WaitUntil([&] { return GetDiskReport(server0_).allocated_bytes() == capacity_bytes; }));
    tracker_.DeleteSnapshot(snapshot_id);
    ExpectCompleteCopies();
    EXPECT_TRUE(world_.WaitUntil([&] {
      const pb::DiskReport report = GetDiskReport(server0_);
      return report.snapshots().deleted_layer_count() == 0 && report.allocated_bytes() < capacity_bytes;
    }));
    server0_.LosePower();
    server0_.Start();  // Also deletes the filler.
    WaitUntilSettled();
    world_.RunFor(10s);
    tracker_.CheckCopies();
  }
  EXPECT_EQ(GetDiskReport(server0_).allocated_bytes(), head_bytes);
  ExpectEqualReplicas();
}

INSTANTIATE_TEST_SUITE_P(EachOrder, FullDiskSnapshotScenario, testing::Range(0, 6));

class ThreeReplicaSnapshotScenario : public SnapshotScenario {
 protected:
  ThreeReplicaSnapshotScenario() : SnapshotScenario({.server_count = 4, .three_replica_volume_count = 1}) {}
};

TEST_F(ThreeReplicaSnapshotScenario, EachReplicaGetsTheSnapshotsThatItMissed) {
  const Workload workload(world_.scheduler(), guest_);
  world_.RunFor(1s);
  CreateSnapshot(3);
  EjectServer1();
  CreateSnapshot(2);
  server0_.Crash();
  Write();
  CreateSnapshot(1);
  server0_.Start();
  server1_.ClearFaults();
  ExpectCompleteCopies();
}

TEST_F(ThreeReplicaSnapshotScenario, FrozenTargetOfIdleVolumeBlocksNoOtherBackfill) {
  SimulatedServer& server2 = world_.servers()[2];
  server1_.Crash();
  server2.Crash();
  WriteMebibytes(0, 16);
  const SnapshotId snapshot_id = CreateSnapshot(1);
  FinishRequest(StartRequest(GuestRequest::Kind::kWriteZeroes, {0, 16 * kMiB}));
  server1_.Start();
  server2.Start();
  WaitUntilSettled();
  world_.controller().Crash();
  const auto is_filling = [](const SimulatedServer& server) {
    return std::ranges::count(server.ListReplicas().replicas(0).snapshots(), pb::SnapshotCopy::FILLING,
                              &pb::SnapshotCopy::state) > 0;
  };
  ASSERT_TRUE(world_.WaitUntil([&] { return is_filling(server1_) || is_filling(server2); }));
  ASSERT_EQ(tracker_.ListHolders(snapshot_id).size(), 1);
  (is_filling(server1_) ? server1_ : server2).SetFault(FreezeFault{OperationFilter::kWrites});
  EXPECT_TRUE(world_.WaitUntil([&] { return tracker_.ListHolders(snapshot_id).size() == 2; }, 120s));
}

class ManagedSnapshotScenario : public SnapshotScenario {
 protected:
  ManagedSnapshotScenario() : SnapshotScenario({.server_count = 3, .controller_manages_snapshots = true}) {}
};

TEST_F(ManagedSnapshotScenario, LastCopyLeavesReadOnlyDisk) {
  ManagedSnapshotTracker tracker(world_, kVolumeId);
  world_.RunFor(2s);
  EjectServer1();
  WriteMebibytes(0, 16);
  const SnapshotTracker::Request& request = tracker.StartSnapshot();
  ASSERT_EQ(FinishSnapshot(request).status(), absl::OkStatus());
  FinishRequest(StartRequest(GuestRequest::Kind::kWriteZeroes, {0, 16 * kMiB}));
  server1_.ClearFaults();
  WaitUntilSettled();
  server0_.SetFault(ReadOnlyFault{});
  Write();
  ASSERT_EQ(tracker.ListHolders(request.GetSnapshotId()).size(), 1);
  const ReplicaId replica_id = GetLayout().replicas(0).replica_id();
  EXPECT_TRUE(world_.WaitUntil(
      [&] { return FindReplica(world_.GetVolumeRecord(kVolumeId), replica_id) == nullptr; }, 600s));
  EXPECT_EQ(tracker.ListHolders(request.GetSnapshotId()).size(), 2);
  tracker.CheckCopies();
}

// The volume shares kBlock with its snapshot, and the first sector of that is damaged on server0.
class SharedDamageScenario : public SnapshotScenario {
 protected:
  explicit SharedDamageScenario(const WorldConfig& config = {.server_count = 3}) : SnapshotScenario(config) {
    WriteMebibytes(0, 1);
    snapshot_id_ = CreateSnapshot();
    world_.corruption().SetCorruptDisk(MakeDiskSubject("server0", 0));
    DamageSnapshot(server0_, snapshot_id_, 0);
    world_.RunFor(2s);
  }

  static bool ReportsSnapshotDamage(const SimulatedServer& server) {
    return !GetDiskReport(server).snapshots().damaged_replica_ids().empty();
  }

  void ReadFromServer0(VolumeId volume_id = kVolumeId) {
    server1_.SetFault(FreezeFault{OperationFilter::kReads});
    const Request read = world_.guest(volume_id).SubmitRequest(*world_.FindOwner(volume_id),
                                                               GuestRequest::Kind::kRead, kBlock);
    world_.RunFor(200ms);
    server1_.ClearFaults();
    FinishRequest(read);
  }

  void ExpectIntactSnapshot() {
    world_.RunFor(30s);
    ExpectCompleteCopies();
    for (const SimulatedServer& server : world_.servers()) EXPECT_FALSE(ReportsSnapshotDamage(server));
    EXPECT_EQ(ScrubSnapshots().damaged_bytes(), 0);
  }

  SnapshotId snapshot_id_ = 0;
};

TEST_F(SharedDamageScenario, GuestReadRepairsTheSnapshot) {
  server1_.Crash();  // Empties its cache.
  server1_.Start();
  WaitUntilSettled();
  ReadFromServer0();
  ExpectIntactSnapshot();
}

TEST_F(SharedDamageScenario, ReadOfACloneRepairsItsSource) {
  CreateClone(2, snapshot_id_, GetLayout().size_bytes());
  server1_.Crash();
  server1_.Start();
  ASSERT_TRUE(world_.WaitUntil([&] { return world_.IsSettled(2); }));
  ReadFromServer0(2);
  ExpectIntactSnapshot();
}

TEST_F(SharedDamageScenario, KnownDamageSurvivesAnOverwriteAndARestart) {
  server1_.Crash();
  Write({8 * kMiB, kBlockSize});
  ASSERT_FALSE(KeepsWaiting(StartRead(), 5s));
  Write();
  world_.RunFor(1s);
  server0_.LosePower();
  server0_.Start();
  world_.RunFor(10s);
  EXPECT_TRUE(ReportsSnapshotDamage(server0_));
  server1_.Start();
  ExpectIntactSnapshot();
}

TEST_F(SharedDamageScenario, CopyReportsTheSectorThatItInheritsAsUnreadable) {
  SimulatedServer& server2 = world_.servers()[2];
  world_.SetBlocked(host0_, server1_, true);
  Write({8 * kMiB, kBlockSize});
  world_.controller().MoveReplica(kVolumeId, GetLayout().replicas(1).replica_id());
  ASSERT_TRUE(world_.WaitUntil([&] {
    const pb::ListReplicasReply listing = server2.ListReplicas();
    return !listing.replicas().empty() &&
           std::ranges::any_of(listing.replicas(0).snapshots(), IsCompleteCopy);
  }));
  Write();
  world_.RunFor(10s);
  EXPECT_TRUE(ReportsSnapshotDamage(server2));
}

class FullDiskDamageScenario : public SharedDamageScenario {
 protected:
  FullDiskDamageScenario() : SharedDamageScenario({.medium = {.size = 64 * kMiB, .garbage_offset = kMiB}}) {}
};

TEST_F(FullDiskDamageScenario, RepairEjectsNoReplicaForLackOfSpace) {
  server1_.FillDisk(0);
  ASSERT_TRUE(world_.WaitUntil(
      [&] { return GetDiskReport(server1_).allocated_bytes() == GetDiskReport(server1_).capacity_bytes(); }));
  world_.FindOwner(kVolumeId)->product().Scrub([](const auto&) {});
  world_.RunFor(30s);
  EXPECT_GT(GetStatus().mirror_counters().repaired_bytes(), 0);
  EXPECT_THAT(ListEjections(), testing::IsEmpty());
  Read();
  server1_.ClearFaults();
  ExpectEqualReplicas();
}

// The first snapshot cannot merge into the second, which has two children, and no repair reaches either.
TEST_F(SnapshotScenario, DamageOfADeletedLayerEndsWithTheRepairOfItsDescendants) {
  WriteMebibytes(0, 1);
  const SnapshotId first_id = CreateSnapshot();
  Write({512 * kKiB, kBlockSize});
  const SnapshotId second_id = CreateSnapshot();
  ExpectCompleteCopies();
  CreateClone(2, second_id, GetLayout().size_bytes());
  tracker_.DeleteSnapshot(second_id);
  ExpectCompleteCopies();
  world_.RunFor(60s);  // For a checkpoint.
  world_.corruption().SetCorruptDisk(MakeDiskSubject("server0", 0));
  const uint64_t start_offset = ChooseLayout(world_.config().medium.size).GetExtentOffset(0);
  server0_.defects(0).AddBadRange({start_offset, 4 * kMiB}, OperationFilter::kReads);
  tracker_.DeleteSnapshot(first_id);
  const auto reports_damage = [&] {
    tracker_.RepeatDeletions();
    return !GetDiskReport(server0_).damaged_replica_ids().empty();
  };
  ASSERT_TRUE(world_.WaitUntil(reports_damage));
  world_.RunFor(300s);
  EXPECT_FALSE(reports_damage());
}

class TwoServerSnapshotScenario : public SnapshotScenario {
 protected:
  TwoServerSnapshotScenario() : SnapshotScenario({.server_count = 2}) {}

  // Only server0 has it, and server1 is about to rejoin.
  SnapshotId CreateSingleCopy() {
    EjectServer1();
    WriteMebibytes(0, 16);
    const SnapshotId snapshot_id = CreateSnapshot(1);
    FinishRequest(StartRequest(GuestRequest::Kind::kWriteZeroes, {0, 16 * kMiB}));
    world_.RunFor(60s);  // For a checkpoint.
    return snapshot_id;
  }
};

TEST_F(TwoServerSnapshotScenario, StaleReplicaOnAReadOnlyDiskSendsItsSnapshotAndRejoinsLater) {
  const SnapshotId snapshot_id = CreateSingleCopy();
  server1_.ClearFaults();
  WaitUntilSettled();
  server0_.SetFault(ReadOnlyFault{});
  Write();
  ASSERT_EQ(tracker_.ListHolders(snapshot_id).size(), 1);
  EXPECT_TRUE(world_.WaitUntil([&] { return tracker_.ListHolders(snapshot_id).size() == 2; }));
  server0_.ClearFaults();
  ExpectCompleteCopies();
  ExpectEqualReplicas();
}

// The parameter selects one error that outlasts kReadErrorTimeout, instead of two that do so only together.
class BackfillReadErrorScenario : public TwoServerSnapshotScenario,
                                  public testing::WithParamInterface<bool> {};

TEST_P(BackfillReadErrorScenario, NewCopyGetsTheSectorsOnceTheErrorHasEnded) {
  CreateSingleCopy();
  world_.corruption().SetCorruptDisk(MakeDiskSubject("server0", 0));
  server0_.Crash();  // Empties its cache.
  server0_.Start();
  const uint64_t start_offset = ChooseLayout(world_.config().medium.size).GetExtentOffset(0);
  const auto fail_reads = [&](uint64_t offset, Duration duration) {
    server0_.defects(0).Clear();
    server0_.defects(0).AddBadRange({start_offset + offset, 64 * kKiB}, OperationFilter::kReads);
    world_.RunFor(duration);
  };
  server1_.ClearFaults();
  fail_reads(4 * kMiB, GetParam() ? 100s : 40s);
  ASSERT_EQ(GetStatus().snapshot_error().empty(), GetParam());
  if (!GetParam()) fail_reads(12 * kMiB, 40s);
  EXPECT_EQ(GetDiskReport(server1_).snapshots().damaged_replica_ids().empty(), !GetParam());
  server0_.defects(0).Clear();
  world_.RunFor(30s);
  ExpectCompleteCopies();
  EXPECT_EQ(ScrubSnapshots().damaged_bytes(), 0);
}

INSTANTIATE_TEST_SUITE_P(Durations, BackfillReadErrorScenario, testing::Bool());

class ManyVolumeSnapshotScenario : public SnapshotScenario {
 protected:
  ManyVolumeSnapshotScenario()
      : SnapshotScenario({.server_count = 5,
                          .disks_per_server = 2,
                          .host_count = 4,
                          .volume_count = 40,
                          .has_common_server = true,
                          .medium = {.size = 8 * kGiB}}) {}
};

// The world checks the 2 s, the 20% and each ejection.
TEST_F(ManyVolumeSnapshotScenario, FreezeEjectsOnlyItsServerWhileSnapshotsComeAndGo) {
  std::deque<Workload> workloads;
  std::deque<SnapshotTracker> trackers;
  for (Guest& guest : world_.guests()) {
    workloads.emplace_back(world_.scheduler(), guest,
                           WorkloadConfig{.mean_interval = 100ms, .unaligned_fraction = 0.2});
    trackers.emplace_back(world_, guest.volume_id());
  }
  for (int round = 0; round < 24; ++round) {
    if (round == 12) server0_.SetFault(FreezeFault{});
    if (round == 20) server0_.ClearFaults();
    for (SnapshotTracker& tracker : trackers) {
      if (tracker.ListSnapshots().size() >= 10) tracker.DeleteSnapshot(tracker.ListSnapshots().front());
      tracker.StartSnapshot();
      world_.RunFor(500ms / trackers.size());
    }
  }
  EXPECT_THAT(ListEjections(), testing::AllOf(testing::SizeIs(trackers.size()),
                                              testing::Each(testing::StartsWith("server0"))));
  for (SnapshotTracker& tracker : trackers) {
    EXPECT_TRUE(world_.WaitUntil(
        [&] {
          world_.RunFor(100ms);
          tracker.RepeatDeletions();
          return tracker.AreCopiesComplete();
        },
        300s));
  }
  trackers.back().CheckCopies();
}

}  // namespace
}  // namespace sidewinder
