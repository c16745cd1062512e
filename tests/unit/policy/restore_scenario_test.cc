#include "controller/operations/restore_operations.h"
#include "controller/operations/volume_creation.h"
#include "controller/operations/volume_operations.h"
#include "policy/layout_changes.h"
#include "protocol/messages.h"
#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

class RestoreScenarioTest : public Scenario {
 protected:
  RestoreScenarioTest() { Write(); }

  // Returns the write that waits for server1.
  Request PrepareEjectionOfServer1(Duration wait_time) {
    Request write = StartWrite();
    world_.RunFor(wait_time);
    EXPECT_EQ(GetStatus().mirror_counters().prepared_ejection_count(), 1);
    return write;
  }

  void RestoreEtcd() {
    world_.controller().RestoreEtcd(snapshot_);
    ASSERT_TRUE(world_.admin().FinishRestore());
  }

  uint64_t GetStoredEjectionCount() {
    return world_.GetVolumeRecord(kVolumeId).membership().ejection_count();
  }

  const EtcdContent snapshot_ = world_.controller().etcd();
};

TEST_F(RestoreScenarioTest, CreationThatOutlastsAReplicaIsNotCommitted) {
  pb::VolumeLayout layout = world_.GetVolumeRecord(kVolumeId).layout();
  layout.set_name("late");
  layout.set_volume_id(77);
  for (pb::ReplicaLocation& replica : *layout.mutable_replicas())
    replica.set_replica_id(~replica.replica_id());
  absl::Status status = absl::UnknownError("the creation has not ended");
  world_.controller().StartOperation("create a volume slowly", [&](const ControllerContext& context) {
    for (const pb::ReplicaLocation& replica : layout.replicas())
      EXPECT_TRUE(context.nodes.CreateReplica(layout, replica).ok());
    SleepFor(30s);
    return status = CommitVolume(context, layout, /*request_id=*/0, {.kind = "volume_created"}).status();
  });
  world_.RunFor(1s);
  ASSERT_EQ(server0_.ListReplicas().replicas_size(), 2);
  server0_.Crash();  // Causes an audit.
  server0_.Start();
  world_.RunFor(25s);
  ASSERT_EQ(server0_.ListReplicas().replicas_size(), 1);
  world_.RunFor(10s);
  EXPECT_TRUE(absl::IsUnavailable(status)) << status;
  EXPECT_EQ(world_.controller().etcd().volumes.size(), 1);
}

TEST_F(RestoreScenarioTest, TentativeEjectionIsNotCounted) {
  server1_.SetFault(FreezeFault{});
  PrepareEjectionOfServer1(MirrorConfig{}.stall_timeout - 20ms);
  host0_.LosePower();
  server1_.ClearFaults();
  RestoreEtcd();
  EXPECT_EQ(GetStoredEjectionCount(), 0);

  AttachToHost1(AttachKind::kTakeover);
  Write();
  WaitUntilSettled();
  EXPECT_THAT(ListEjections(), testing::IsEmpty());
  EXPECT_EQ(GetStoredEjectionCount(), 0);
}

TEST_F(RestoreScenarioTest, DetachReportKeepsARejoinThatOnlyTheReplicasHold) {
  EjectServer1();
  world_.RunFor(100ms);
  server1_.ClearFaults();
  const auto count_members = [&] {
    return world_.GetVolumeRecord(kVolumeId).membership().in_sync_replica_ids_size();
  };
  ASSERT_TRUE(world_.scheduler().RunUntil([&] { return count_members() == 2; }));
  server1_.SetFault(FreezeFault{});  // Only server0 stores the rejoin, so it is not committed.
  world_.RunFor(50ms);
  world_.SetBlocked(host0_, world_.controller(), true);
  world_.controller().UpdateVolume(kVolumeId, BeginDetach);
  world_.RunFor(1s);
  server1_.ClearFaults();

  world_.controller().RestoreEtcd(world_.controller().etcd());
  ASSERT_TRUE(world_.WaitUntil([&] { return world_.controller().AreVolumesVerified(); }));
  world_.SetBlocked(host0_, world_.controller(), false);
  ASSERT_TRUE(world_.scheduler().RunUntil([&] { return world_.GetVolumeRecord(kVolumeId).clean(); }));
  EXPECT_EQ(count_members(), 2);
}

TEST_F(RestoreScenarioTest, OnlyADetachThatTheRestoreLostExcusesADisconnectedGuest) {
  world_.RunFor(1s);
  world_.controller().RestoreEtcd(snapshot_);
  world_.RunFor(1ms);
  const auto is_service_owed_after_removal = [&](uint64_t sequence) {
    EXPECT_TRUE(host0_.FindAttachment(kVolumeId)->StartRemoval(sequence).ok());
    return world_.FindOwner(kVolumeId)->IsServiceOwed(world_.scheduler().GetTime());
  };
  const uint64_t restored_sequence = world_.GetVolumeRecord(kVolumeId).assignment_sequence();
  EXPECT_TRUE(is_service_owed_after_removal(restored_sequence));
  EXPECT_FALSE(is_service_owed_after_removal(restored_sequence + 1));
}

TEST_F(RestoreScenarioTest, SizeOfAnUnfinishedResizeSurvivesTheOnlyDiskThatStoredIt) {
  const uint64_t size_bytes = world_.config().volume_size + kMiB;
  pb::VolumeLayout layout = world_.GetVolumeRecord(kVolumeId).layout();
  layout.set_size_bytes(size_bytes);
  world_.controller().StartOperation("label server0", [layout](const ControllerContext& context) {
    return context.nodes.SetReplicaLabel(layout, layout.replicas(0));
  });
  world_.RunFor(100ms);
  RestoreEtcd();
  ASSERT_EQ(world_.GetVolumeRecord(kVolumeId).layout().size_bytes(), size_bytes);

  host0_.LosePower();
  server0_.LosePower();
  server0_.ReplaceDisk(0, {});
  server0_.Start();
  RestoreEtcd();
  EXPECT_EQ(world_.GetVolumeRecord(kVolumeId).layout().size_bytes(), size_bytes);
}

TEST_F(RestoreScenarioTest, ResizeThatARestoreInterruptsEndsOnEveryReplica) {
  const uint64_t size_bytes = world_.config().volume_size + kMiB;
  const auto has_size = [&](SimulatedServer& server) {
    pb::ReplicaLabel label;
    return label.ParseFromString(server.ListReplicas().replicas(0).label()) &&
           label.size_bytes() == size_bytes;
  };
  world_.controller().ResizeVolume(kVolumeId, size_bytes);
  ASSERT_TRUE(world_.scheduler().RunUntil([&] { return has_size(server0_) || has_size(server1_); }, 10s));
  ASSERT_LT(world_.GetVolumeRecord(kVolumeId).layout().size_bytes(), size_bytes);
  RestoreEtcd();
  EXPECT_EQ(world_.GetVolumeRecord(kVolumeId).layout().size_bytes(), size_bytes);
  EXPECT_TRUE(has_size(server0_) && has_size(server1_));
}

TEST_F(RestoreScenarioTest, ResizeNeedsEveryInSyncReplicaAndARejoinStoresTheSize) {
  const auto resize_volume = [&](uint64_t size_bytes) {
    world_.controller().ResizeVolume(kVolumeId, size_bytes);
    world_.RunFor(3s);
    return world_.GetVolumeRecord(kVolumeId).layout().size_bytes() == size_bytes;
  };
  const uint64_t size_bytes = world_.config().volume_size + kMiB;
  world_.SetBlocked(world_.controller(), server1_, true);
  EXPECT_FALSE(resize_volume(size_bytes));
  EjectServer1();
  ASSERT_TRUE(resize_volume(size_bytes));
  server1_.ClearFaults();
  WaitUntilSettled();

  host0_.LosePower();
  world_.ReplaceDisk(server0_, 0, {});
  server0_.Start();
  world_.SetBlocked(world_.controller(), server1_, false);
  RestoreEtcd();
  EXPECT_EQ(world_.GetVolumeRecord(kVolumeId).layout().size_bytes(), size_bytes);
}

TEST_F(RestoreScenarioTest, OwnerStoresASizeThatTheVerificationTookFromOneLabel) {
  const uint64_t size_bytes = world_.config().volume_size + kMiB;
  world_.controller().UpdateVolume(kVolumeId, [&](pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
    ASSERT_TRUE(GrowVolume(volume, size_bytes, unix_milliseconds).ok());
  });
  world_.RunFor(50ms);
  world_.SetBlocked(world_.controller(), server1_, true);
  Write({size_bytes - kBlockSize, kBlockSize});

  host0_.LosePower();
  world_.ReplaceDisk(server0_, 0, {});
  server0_.Start();
  world_.SetBlocked(world_.controller(), server1_, false);
  RestoreEtcd();
  EXPECT_EQ(world_.GetVolumeRecord(kVolumeId).layout().size_bytes(), size_bytes);
}

TEST_F(RestoreScenarioTest, HostThatMissesTheVerificationGetsALayoutWithANewRevision) {
  const auto raise_revision = [&] {
    world_.controller().UpdateVolume(kVolumeId, RaiseLayoutRevision);
    world_.RunFor(100ms);
  };
  // Puts the revision ahead of the clock, so that each change adds 1.
  world_.controller().SetClockOffset(24h);
  raise_revision();
  world_.controller().SetClockOffset(0s);
  const EtcdContent snapshot = world_.controller().etcd();
  raise_revision();
  world_.SetBlocked(host0_, world_.controller(), true);
  world_.controller().RestoreEtcd(snapshot);
  ASSERT_TRUE(world_.WaitUntil([&] { return world_.controller().AreVolumesVerified(); }));
  world_.SetBlocked(host0_, world_.controller(), false);
  EXPECT_TRUE(
      world_.WaitUntil([&] { return IsFromOwner(world_.GetVolumeRecord(kVolumeId).membership()); }, 10s));
}

// Seeds 903004858 and 912038812, with the recovery faults forced.
TEST_F(RestoreScenarioTest, RemovalFromALostHistorySparesTheNextAttachment) {
  const pb::Assignment assignment = GetStatus().assignment();
  pb::RemoveAssignmentRequest request;
  request.set_volume_id(kVolumeId);
  request.set_sequence(assignment.sequence() + 1);
  host0_.ServeRemoval(request, [](const absl::Status&) {});
  ASSERT_TRUE(world_.scheduler().RunUntil([&] { return host0_.FindAttachment(kVolumeId) == nullptr; }, 1s));
  ASSERT_TRUE(host0_.ApplyAssignment(assignment).ok());
  EXPECT_FALSE(world_.scheduler().RunUntil([&] { return host0_.FindAttachment(kVolumeId) == nullptr; }, 10s));
}

TEST_F(RestoreScenarioTest, OwnerThatAcceptsNoAssignmentIsStoredAsWaiting) {
  world_.RunFor(3s);
  const auto get_stored_state = [&] { return world_.GetVolumeRecord(kVolumeId).status().state(); };
  ASSERT_EQ(get_stored_state(), pb::AttachmentStatus::HEALTHY);
  host0_.LosePower();
  pb::HostHeartbeat heartbeat;  // Without attachments.
  heartbeat.mutable_registration()->set_name(host0_.name());
  heartbeat.mutable_registration()->set_control_address(host0_.GetAddress());
  world_.controller().ReceiveCall(server0_, &NodeRequestHandler::HandleHostHeartbeat, heartbeat,
                                  [](const auto& reply) { EXPECT_TRUE(reply.ok()); });
  world_.RunFor(10s);
  EXPECT_THAT(world_.GetVolumeRecord(kVolumeId).status().wait_reason(),
              testing::HasSubstr("has not accepted"));
  EXPECT_EQ(get_stored_state(), pb::AttachmentStatus::OPENING);
  host0_.Start();
  world_.RunFor(3s);
  EXPECT_EQ(get_stored_state(), pb::AttachmentStatus::HEALTHY);
}

TEST_F(RestoreScenarioTest, RebuiltSetExposesAnOldStateFile) {
  const SimulatedHost::StateFiles old_state_files = host0_.state_files();
  server1_.SetFault(FreezeFault{});
  Write();
  world_.RunFor(1s);
  // What a verification stores once both of the state file's replicas have been replaced.
  host0_.Crash();
  world_.controller().UpdateVolume(kVolumeId, [](pb::VolumeRecord& volume, uint64_t) {
    volume.clear_membership();
    volume.mutable_membership()->add_in_sync_replica_ids(1);
  });
  server0_.Crash();
  server1_.ClearFaults();
  host0_.state_files() = old_state_files;
  host0_.Start();
  const Request read = StartRead();
  // The refuted file ends the attachment at once, and the controller attaches the volume again.
  ASSERT_FALSE(KeepsWaiting(read, 100ms));
  EXPECT_EQ(*read->status, absl::CancelledError("the guest was disconnected"));
  world_.RunFor(5s);
  EXPECT_GT(GetStatus().generation(), old_state_files.at(kVolumeId).content().mirror_state().generation());
  EXPECT_TRUE(KeepsWaiting(StartRead(), 5s));
  EXPECT_EQ(GetStatus().state(), pb::AttachmentStatus::OPENING);
}

TEST_F(RestoreScenarioTest, RestartAsksEveryReplicaWhileEtcdHasARebuiltRecord) {
  EjectServer1();
  const SimulatedHost::StateFiles old_state_files = host0_.state_files();
  server1_.ClearFaults();
  // The rejoin's record never reaches the disk of server0.
  ASSERT_TRUE(world_.scheduler().RunUntil(
      [&] { return GetStatus().replicas(1).state() == pb::AttachmentStatus::Replica::RESYNCING; }, 10s));
  server0_.SetFault(ReadOnlyFault{});
  ASSERT_TRUE(world_.WaitUntil([&] { return ListEjections().size() == 2; }));
  Write();
  host0_.Crash();
  server0_.LosePower();
  server0_.Start();
  RestoreEtcd();

  world_.SetBlocked(host0_, server1_, true);
  world_.scheduler().Schedule(100ms, [&] { world_.SetBlocked(host0_, server1_, false); });
  host0_.state_files() = old_state_files;
  host0_.Start();
  Read();
}

TEST_F(RestoreScenarioTest, ResizeThatReachesTheHostAfterTheVerificationIsKept) {
  pb::VolumeRecord resized = world_.GetVolumeRecord(kVolumeId);
  const uint64_t size_bytes = world_.config().volume_size + kMiB;
  ASSERT_TRUE(GrowVolume(resized, size_bytes, /*unix_milliseconds=*/0).ok());
  RestoreEtcd();
  ASSERT_TRUE(host0_.ApplyAssignment(*MakeAssignment(resized, host0_.name())).ok());
  Write({size_bytes - kBlockSize, kBlockSize});
  world_.RunFor(3s);
  EXPECT_EQ(world_.FindOwner(kVolumeId)->device().GetSize(), size_bytes);
  EXPECT_EQ(world_.GetVolumeRecord(kVolumeId).layout().size_bytes(), size_bytes);
}

TEST_F(RestoreScenarioTest, ServingOwnerDoesNotProveTheSize) {
  const uint64_t size_bytes = world_.config().volume_size + kMiB;
  world_.RunFor(2s);
  world_.controller().ResizeVolume(kVolumeId, size_bytes);
  // The owner answers at the start of the resize, and then misses it.
  const auto has_grown_label = [&] {
    pb::ReplicaLabel label;
    return label.ParseFromString(server0_.ListReplicas().replicas(0).label()) &&
           label.size_bytes() == size_bytes;
  };
  ASSERT_TRUE(world_.scheduler().RunUntil(has_grown_label, 1s));
  world_.SetBlocked(world_.controller(), host0_, true);
  world_.RunFor(100ms);
  world_.controller().Crash();
  world_.RunFor(10s);
  ASSERT_EQ(GetStatus().assignment().layout().size_bytes(), world_.config().volume_size);
  const auto set_servers_blocked = [&](bool is_blocked) {
    for (SimulatedServer& server : world_.servers())
      world_.SetBlocked(world_.controller(), server, is_blocked);
  };
  set_servers_blocked(true);
  world_.SetBlocked(world_.controller(), host0_, false);
  world_.scheduler().Schedule(2s, [&] { set_servers_blocked(false); });
  RestoreEtcd();
  EXPECT_EQ(world_.GetVolumeRecord(kVolumeId).layout().size_bytes(), size_bytes);
}

TEST_F(RestoreScenarioTest, SizeThatNoDiskHasStoredIsNotAdopted) {
  world_.RunFor(2s);
  for (SimulatedServer* server : {&server0_, &server1_}) server->SetFault(FreezeFault{});
  world_.controller().ResizeVolume(kVolumeId, world_.config().volume_size + kMiB);
  world_.RunFor(100ms);
  RestoreEtcd();
  EXPECT_EQ(world_.GetVolumeRecord(kVolumeId).layout().size_bytes(), world_.config().volume_size);
}

TEST_F(RestoreScenarioTest, CommittedEjectionIsCounted) {
  EjectServer1();
  host0_.LosePower();
  server1_.ClearFaults();
  RestoreEtcd();
  EXPECT_EQ(GetStoredEjectionCount(), 1);
}

// The server's restart hides whether the tentative record was committed, until the next owner decides.
TEST_F(RestoreScenarioTest, EjectionWhoseFinalRecordWasLostIsCountedAtTheNextAttach) {
  server1_.SetFault(FreezeFault{});
  const Request write = PrepareEjectionOfServer1(MirrorConfig{}.stall_timeout - 20ms);
  server0_.SetFault(FreezeFault{});
  FinishRequest(write);
  host0_.LosePower();
  server0_.LosePower();
  server0_.Start();
  server1_.ClearFaults();
  RestoreEtcd();
  AttachToHost1(AttachKind::kTakeover);
  WaitUntilSettled();
  EXPECT_EQ(GetStoredEjectionCount(), 1);
}

// The parameter says whether the owner committed the ejection before it lost power. The nodes hold the same
// records in both cases, so the ejected replica must not serve in either.
class FoundEjectionTest : public RestoreScenarioTest, public testing::WithParamInterface<bool> {};

TEST_P(FoundEjectionTest, EjectedReplicaNeedsASalvageOnceTheSurvivorIsDestroyed) {
  world_.controller().Crash();
  server1_.SetFault(FreezeFault{});
  const Request write = PrepareEjectionOfServer1(MirrorConfig{}.stall_timeout - 20ms);
  world_.SetBlocked(server0_, host0_, !GetParam());
  world_.RunFor(200ms);
  ASSERT_EQ(write->status.has_value(), GetParam());
  host0_.LosePower();
  server1_.ClearFaults();
  RestoreEtcd();
  const pb::VolumeRecord& volume = world_.GetVolumeRecord(kVolumeId);
  const ReplicaId ejected_id = server1_.ListReplicas().replicas(0).replica_id();
  EXPECT_TRUE(IsStaleBeforeRestore(volume, ejected_id));

  server0_.LosePower();
  world_.ReplaceDisk(server0_, 0, {});
  world_.RunFor(6s);
  world_.admin().DeclareServerLost(server0_.name(), /*allows_data_loss=*/true);
  world_.RunFor(6s);
  AttachToHost1(AttachKind::kTakeover);
  EXPECT_TRUE(KeepsWaiting(StartRead()));
  absl::Status status = absl::UnknownError("the salvage has not ended");
  world_.controller().StartOperation("plan a salvage", [&](const ControllerContext& context) {
    pb::admin::SalvageVolumeRequest request;
    request.set_name(volume.layout().name());
    request.set_new_name("salvaged");
    return status = SalvageVolume(context, request).status();
  });
  world_.RunFor(5s);
  EXPECT_THAT(std::string(status.message()), testing::HasSubstr("the source is the replica on server1"));
}

INSTANTIATE_TEST_SUITE_P(Commit, FoundEjectionTest, testing::Bool());

TEST_F(RestoreScenarioTest, AuditFindsTheWithdrawalOfAFoundEjection) {
  world_.SetBlocked(host0_, world_.controller(), true);
  server1_.SetFault(FreezeFault{});
  const Request write = PrepareEjectionOfServer1(MirrorConfig{}.stall_timeout - 20ms);
  world_.SetBlocked(server0_, host0_, true);
  world_.RunFor(200ms);
  world_.SetBlocked(host0_, server0_, true);
  world_.SetBlocked(host0_, server1_, true);
  server1_.ClearFaults();
  RestoreEtcd();
  const ReplicaId ejected_id = server1_.ListReplicas().replicas(0).replica_id();
  ASSERT_TRUE(IsStaleBeforeRestore(world_.GetVolumeRecord(kVolumeId), ejected_id));

  world_.SetBlocked(host0_, server1_, false);
  FinishRequest(write);
  Write();
  host0_.LosePower();
  server0_.LosePower();
  world_.ReplaceDisk(server0_, 0, {});
  server1_.Crash();  // Causes an audit.
  server1_.Start();
  world_.RunFor(10s);
  world_.admin().DeclareServerLost(server0_.name(), /*allows_data_loss=*/true);
  world_.RunFor(6s);
  AttachToHost1(AttachKind::kTakeover);
  Read();
}

// The snapshot closely follows an earlier restore, and no node has seen a later revision.
class RepeatedRestoreTest : public RestoreScenarioTest {
 protected:
  // `entry_count` entries without a revision enter the new Raft log before a controller checks it.
  bool IsRestoreDetected(int entry_count) {
    world_.controller().RestoreEtcd(world_.controller().etcd());
    world_.RunFor(1s);
    EtcdContent snapshot = world_.controller().etcd();
    const uint64_t restore_id = snapshot.cluster.restore_id();
    snapshot.raft_index = EtcdContent::kInitialRaftIndex + entry_count;
    world_.controller().RollBackEtcd(snapshot);
    world_.RunFor(5s);
    return world_.controller().etcd().cluster.restore_id() > restore_id;
  }
};

TEST_F(RepeatedRestoreTest, RestoreIsDetectedAfterFailedStarts) { EXPECT_TRUE(IsRestoreDetected(24)); }

TEST_F(RepeatedRestoreTest, DISABLED_RestoreIsDetectedAfterManyFailedStarts) {
  EXPECT_TRUE(IsRestoreDetected(200));
}

// The survivor of an ejection that the snapshot lacks is down, so only its stalled owner knows of it.
class StalledOwnerTest : public RestoreScenarioTest {
 protected:
  void RestoreEtcdWithoutTheSurvivor(const EtcdContent& snapshot) {
    EjectServer1();
    server0_.Crash();
    server1_.Crash();
    server1_.ClearFaults();
    server1_.Start();
    read_ = StartRead();
    world_.RunFor(3s);
    ASSERT_EQ(GetStatus().state(), pb::AttachmentStatus::STALLED);
    world_.controller().RestoreEtcd(snapshot);
    world_.RunFor(8s);
  }

  void ExpectTakeoverToWait() {
    host0_.LosePower();
    world_.controller().StartOperation("confirm the servers", ConfirmServers);
    // The second round meets a verified volume.
    for (int round = 0; round < 2; ++round) {
      world_.admin().DeclareServerLost(server0_.name(), /*allows_data_loss=*/true);
      world_.RunFor(6s);
      world_.admin().AttachVolume(kVolumeId, host1_.name(), AttachKind::kTakeover);
      world_.RunFor(10s);
    }
    ASSERT_NE(host1_.FindAttachment(kVolumeId), nullptr);
    EXPECT_TRUE(KeepsWaiting(StartRead()));
  }

  Request read_;
};

TEST_F(StalledOwnerTest, EjectedReplicaDoesNotServeAfterTheOwnerIsGone) {
  RestoreEtcdWithoutTheSurvivor(snapshot_);
  ExpectTakeoverToWait();
}

TEST_F(StalledOwnerTest, EjectedReplicaDoesNotServeWithoutASnapshot) {
  RestoreEtcdWithoutTheSurvivor({});
  ExpectTakeoverToWait();
}

TEST_F(StalledOwnerTest, GuestResumesIfTheSurvivorReturnsAfterItsDeclarationOfLoss) {
  RestoreEtcdWithoutTheSurvivor(snapshot_);
  ASSERT_TRUE(world_.admin().FinishRestore(server0_.name()));
  world_.RunFor(3s);
  server0_.Start();
  FinishRequest(read_);
}

// etcd's data directory is copied back, and nobody declares that.
class UndeclaredRestoreTest : public Scenario {
 protected:
  UndeclaredRestoreTest() : Scenario({.control = {.overcommit_ratio = 1e9}}) {
    world_.RunFor(3s);
    Write();
  }

  // Leaves no node with a position.
  void CutPowerAndRollBackEtcd(const EtcdContent& copy) {
    const std::vector<SimulatedNode*> nodes = {&host0_, &host1_, &server0_, &server1_};
    for (SimulatedNode* node : nodes) node->LosePower();
    world_.controller().RollBackEtcd(copy);
    for (SimulatedNode* node : nodes) node->Start();
    world_.RunFor(10s);
    world_.controller().StartOperation("confirm the servers", ConfirmServers);
    world_.RunFor(5s);
  }

  const pb::VolumeLayout& GetLayout() { return world_.controller().etcd().volumes.at(kVolumeId).layout(); }

  const uint64_t grown_size_bytes_ = world_.config().volume_size + kMiB;
};

TEST_F(UndeclaredRestoreTest, ConfirmedResizeOfADetachedVolumeIsKept) {
  world_.controller().UpdateVolume(kVolumeId, BeginDetach);
  world_.RunFor(3s);
  const EtcdContent copy = world_.controller().etcd();
  pb::admin::ResizeVolumeRequest request;
  request.set_name(GetLayout().name());
  request.set_size_bytes(grown_size_bytes_);
  bool is_confirmed = false;
  world_.controller().StartAdminCall(ResizeVolume, request, [&] { is_confirmed = true; });
  ASSERT_TRUE(world_.scheduler().RunUntil([&] { return is_confirmed; }, 10s));
  CutPowerAndRollBackEtcd(copy);
  EXPECT_EQ(GetLayout().size_bytes(), grown_size_bytes_);
}

TEST_F(UndeclaredRestoreTest, UnconfirmedResizeThatAGuestHasUsedIsKept) {
  const EtcdContent copy = world_.controller().etcd();
  world_.controller().ResizeVolume(kVolumeId, grown_size_bytes_);
  ASSERT_TRUE(
      world_.scheduler().RunUntil([&] { return GetLayout().size_bytes() == grown_size_bytes_; }, 10s));
  for (SimulatedServer& server : world_.servers()) world_.SetBlocked(world_.controller(), server, true);
  world_.RunFor(100ms);
  Write({grown_size_bytes_ - kBlockSize, kBlockSize});
  world_.controller().Crash();
  world_.RunFor(10s);
  for (SimulatedServer& server : world_.servers()) world_.SetBlocked(world_.controller(), server, false);
  CutPowerAndRollBackEtcd(copy);
  ASSERT_EQ(GetLayout().size_bytes(), grown_size_bytes_);
  AttachToHost1(AttachKind::kTakeover);  // Without grants, a rebooted host does not get its volume back.
  Read({grown_size_bytes_ - kBlockSize, kBlockSize});
}

// The parameter says whether the servers return only after the change.
class ChangeAfterUndeclaredRestoreTest : public UndeclaredRestoreTest,
                                         public testing::WithParamInterface<bool> {};

TEST_P(ChangeAfterUndeclaredRestoreTest, NewLimitsDoNotHideALostResize) {
  world_.controller().UpdateVolume(kVolumeId, BeginDetach);
  world_.RunFor(3s);
  const EtcdContent copy = world_.controller().etcd();
  world_.controller().ResizeVolume(kVolumeId, grown_size_bytes_);
  world_.RunFor(1s);
  for (SimulatedHost& host : world_.hosts()) host.LosePower();
  world_.controller().Crash();
  for (SimulatedServer& server : world_.servers()) {
    server.LosePower();
    if (!GetParam()) server.Start();
  }
  world_.RunFor(100ms);
  world_.controller().RollBackEtcd(copy);
  world_.RunFor(50ms);
  pb::admin::SetVolumeLimitsRequest request;
  request.set_name(GetLayout().name());
  request.set_iops_limit(7777);
  world_.controller().StartAdminCall(SetVolumeLimits, request);
  world_.RunFor(15s);
  for (SimulatedServer& server : world_.servers()) {
    if (GetParam()) server.Start();
  }
  world_.RunFor(5s);
  world_.controller().StartOperation("confirm the servers", ConfirmServers);
  world_.RunFor(5s);
  EXPECT_EQ(GetLayout().size_bytes(), grown_size_bytes_);
}

INSTANTIATE_TEST_SUITE_P(LateServers, ChangeAfterUndeclaredRestoreTest, testing::Bool());

TEST_F(UndeclaredRestoreTest, LimitsAreKept) {
  const EtcdContent copy = world_.controller().etcd();
  pb::admin::SetVolumeLimitsRequest request;
  request.set_name(GetLayout().name());
  request.set_iops_limit(7777);
  world_.controller().StartAdminCall(SetVolumeLimits, request);
  world_.RunFor(100ms);
  CutPowerAndRollBackEtcd(copy);
  EXPECT_EQ(GetLayout().iops_limit(), 7777);
}

TEST_F(UndeclaredRestoreTest, NameOfALostVolumeIsNotReusedBeforeTheNodesHaveReported) {
  const auto create_volume = [&] {
    pb::admin::CreateVolumeRequest request;
    request.set_name("data");
    request.set_size_bytes(kMiB);
    bool is_created = false;
    const auto call = world_.controller().StartAdminCall(CreateVolume, request, [&] { is_created = true; });
    EXPECT_TRUE(world_.WaitUntil([&] { return call.expired(); }));
    return is_created;
  };
  const EtcdContent copy = world_.controller().etcd();
  ASSERT_TRUE(create_volume());
  world_.controller().RollBackEtcd(copy);
  for (int attempt = 0; attempt < 50; ++attempt) {
    world_.RunFor(10ms * attempt);
    ASSERT_FALSE(create_volume());
  }
  EXPECT_EQ(world_.controller().etcd().volumes.size(), 2);
}

class UnconfirmedRestartTest : public Scenario {
 protected:
  UnconfirmedRestartTest() : Scenario({.disks_per_server = 2}) {}
};

TEST_F(UnconfirmedRestartTest, HungMountDoesNotBlockTheLabelsOfAnotherDisk) {
  Write();
  world_.controller().UpdateVolume(kVolumeId, BeginDetach);
  world_.RunFor(3s);
  const pb::VolumeLayout layout = world_.GetVolumeRecord(kVolumeId).layout();
  ASSERT_EQ(layout.replicas(0).server(), server0_.name());
  const uint32_t hung_disk_index = 1 - layout.replicas(0).disk_index();
  const std::vector<SimulatedNode*> nodes = {&host0_, &host1_, &server0_, &server1_};
  for (SimulatedNode* node : nodes) node->LosePower();
  world_.controller().RollBackEtcd(EtcdContent(world_.controller().etcd()));
  for (SimulatedNode* node : nodes) node->Start();
  server0_.SetDiskFault(hung_disk_index, FreezeFault{});
  world_.RunFor(10s);
  ASSERT_EQ(server0_.GetReport().disks(hung_disk_index).state(), pb::DiskReport::MOUNTING);

  world_.controller().ResizeVolume(kVolumeId, layout.size_bytes() + kMiB);
  world_.RunFor(2s);
  EXPECT_EQ(world_.GetVolumeRecord(kVolumeId).layout().size_bytes(), layout.size_bytes() + kMiB);
  EXPECT_TRUE(world_.controller().etcd().cluster.has_unconfirmed_restart());
}

// The wait for the audit of a disk that hangs in its mount costs a rebooted host nothing.
TEST_F(UnconfirmedRestartTest, RebootedHostNeedsAHungMountEvenIfEtcdIsConfirmed) {
  world_.RunFor(3s);
  Write();
  const uint32_t disk_index = world_.GetVolumeRecord(kVolumeId).layout().replicas(0).disk_index();
  const std::vector<SimulatedNode*> nodes = {&host0_, &host1_, &server0_, &server1_};
  for (SimulatedNode* node : nodes) node->LosePower();
  world_.controller().RollBackEtcd(EtcdContent(world_.controller().etcd()));
  for (SimulatedNode* node : nodes) node->Start();
  server0_.SetDiskFault(disk_index, FreezeFault{});
  world_.RunFor(10s);
  EXPECT_EQ(host0_.FindAttachment(kVolumeId), nullptr);
  EXPECT_THAT(world_.GetVolumeRecord(kVolumeId).status().wait_reason(), testing::HasSubstr("on server0"));

  world_.controller().StartOperation("confirm etcd", ConfirmEtcd);
  world_.RunFor(3s);
  ASSERT_NE(host0_.FindAttachment(kVolumeId), nullptr);
  const Request read = StartRead();
  EXPECT_TRUE(KeepsWaiting(read));
  server0_.ClearFaults();
  FinishRequest(read);
}

class GrantRestoreTest : public Scenario {
 protected:
  GrantRestoreTest() : Scenario({.uses_grants = true}) {}

  void RestoreEtcd() {
    world_.controller().RestoreEtcd(snapshot_);
    ASSERT_TRUE(world_.WaitUntil([&] { return world_.controller().AreVolumesVerified(); }));
  }

  const EtcdContent snapshot_ = world_.controller().etcd();
};

TEST_F(GrantRestoreTest, OwnerThatLostPowerGetsItsVolumeBack) {
  AttachToHost1(AttachKind::kTakeover);
  Write();
  host1_.LosePower();
  RestoreEtcd();
  host1_.Start();
  WaitUntilSettled();
  EXPECT_EQ(world_.GetVolumeRecord(kVolumeId).owner_host(), host1_.name());
}

TEST_F(GrantRestoreTest, GrantThatNoHostUsedDoesNotOutrankLaterOnes) {
  world_.controller().SetClockOffset(24h);
  for (SimulatedServer& server : world_.servers()) world_.SetBlocked(host1_, server, true);
  AttachToHost1(AttachKind::kTakeover);
  world_.RunFor(3s);
  host1_.LosePower();
  world_.controller().SetClockOffset(0s);
  RestoreEtcd();
  world_.AttachVolume(kVolumeId, host0_, AttachKind::kTakeover);
  WaitUntilSettled();
}

TEST_F(RestoreScenarioTest, PredecessorIsRenamedInTheTransactionThatStoresItsSuccessor) {
  const auto& volumes = world_.controller().etcd().volumes;
  pb::admin::CreateVolumeRequest request;
  request.set_name("data");
  request.set_size_bytes(kMiB);
  world_.controller().StartAdminCall(CreateVolume, request);
  ASSERT_TRUE(world_.WaitUntil([&] { return volumes.size() == 2; }));
  const VolumeId successor_id = volumes.rbegin()->first;

  pb::StoredValue predecessor;
  *predecessor.mutable_volume() = volumes.at(successor_id);
  predecessor.mutable_volume()->mutable_layout()->set_volume_id(0xab);
  SimulatedEtcd old_etcd([](const auto&) {});
  old_etcd.Restart(snapshot_);
  old_etcd.ApplyOperation(MakePutOperation(MakeVolumeKey("data"), predecessor));
  world_.controller().RestoreEtcd(old_etcd.content());

  ASSERT_TRUE(world_.scheduler().RunUntil([&] { return volumes.contains(successor_id); }, 30s));
  EXPECT_TRUE(world_.controller().etcd().entries.contains(MakeVolumeKey("data-00000000000000ab")));
}

class QuorumRestoreTest : public Scenario {
 protected:
  QuorumRestoreTest() : Scenario({.quorum_volume_count = 1}) {}
};

TEST_F(QuorumRestoreTest, ReportIsRepeatedIfTheRestoreOvertakesItsAcknowledgement) {
  Write();
  server1_.Crash();
  RestartHost();
  const pb::VolumeRecord& volume = world_.GetVolumeRecord(kVolumeId);
  pb::MembershipRecord rebuilt_record;
  *rebuilt_record.mutable_in_sync_replica_ids() = volume.membership().in_sync_replica_ids();
  ASSERT_TRUE(
      world_.scheduler().RunUntil([&] { return volume.membership().in_sync_replica_ids_size() == 1; }, 10s));
  ASSERT_EQ(GetStatus().state(), pb::AttachmentStatus::OPENING);

  // What the verification stores and sends.
  pb::VolumeRecord rebuilt_volume = volume;
  *rebuilt_volume.mutable_membership() = rebuilt_record;
  RaiseLayoutRevision(rebuilt_volume, /*unix_milliseconds=*/0);
  world_.controller().StoreVolume(rebuilt_volume);
  ASSERT_TRUE(host0_.ApplyAssignment(*MakeAssignment(volume, host0_.name())).ok());
  EXPECT_TRUE(world_.WaitUntil([&] { return IsFromOwner(volume.membership()); }, 10s));
}

}  // namespace
}  // namespace sidewinder
