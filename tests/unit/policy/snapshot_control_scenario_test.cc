#include "controller/operations/attachment_operations.h"
#include "controller/operations/revert_operations.h"
#include "controller/operations/snapshot_operations.h"
#include "controller/operations/volume_operations.h"
#include "policy/replica_labels.h"
#include "policy/snapshot_health.h"
#include "tests/simulation/world/stored_snapshots.h"
#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

// The shipped controller creates, maintains and reverts the snapshots.
class SnapshotControlScenario : public Scenario {
 protected:
  struct ExpectedSnapshot {
    LinearizabilityChecker history;  // As of the reply.
    LinearizabilityChecker::OperationId read_id = 0;
  };

  explicit SnapshotControlScenario(uint64_t seed = 1)
      : Scenario({.seed = seed,
                  .server_count = 4,
                  .uses_grants = seed % 2 == 0,
                  .controller_manages_snapshots = true,
                  .controller_count = 2,
                  .checks_timing = false}) {
    Write();
    world_.RunFor(2s);
  }

  const pb::VolumeRecord& GetVolume() { return world_.GetVolumeRecord(kVolumeId); }

  pb::admin::SnapshotRequest MakeRequest(const std::string& name) {
    pb::admin::SnapshotRequest request;
    request.set_name(GetVolume().layout().name());
    request.set_snapshot(name);
    request.set_request_id(world_.scheduler().random().DrawBits());
    return request;
  }

  // Repeats the call after an unknown outcome, as the command line does.
  template <typename Function, typename Message>
  absl::Status CallController(Function function, const Message& request) {
    for (int attempt_count = 0; attempt_count < 100; ++attempt_count, world_.RunFor(1s)) {
      const auto status = std::make_shared<absl::Status>(absl::UnavailableError("no reply"));
      world_.controller().StartOperation(request.ShortDebugString(), [=](const ControllerContext& context) {
        if constexpr (std::is_same_v<decltype(function(context, request)), absl::Status>) {
          return *status = function(context, request);
        } else {
          return *status = function(context, request).status();
        }
      });
      world_.WaitUntil([&] { return status.use_count() == 1; });
      if (!IsOutcomeUnknown(*status)) return *status;
    }
    return absl::DeadlineExceededError("the controller does not answer");
  }

  absl::Status TakeSnapshot(const std::string& name) {
    const auto read_id = guest_.checker().StartRead({0, kMaxVolumeSize});
    absl::Status status = CallController(CreateSnapshot, MakeRequest(name));
    if (status.ok()) expected_.insert_or_assign(name, ExpectedSnapshot{guest_.checker(), read_id});
    guest_.checker().CancelRead(read_id);
    return status;
  }

  void RemoveSnapshot(const std::string& name) {
    EXPECT_EQ(CallController(DeleteSnapshot, MakeRequest(name)), absl::OkStatus());
    expected_.erase(name);
  }

  void DetachGuest() {
    pb::admin::DetachVolumeRequest request;
    request.set_name(GetVolume().layout().name());
    ASSERT_EQ(CallController(DetachVolume, request), absl::OkStatus());
  }

  absl::Status AttachGuest() {
    pb::admin::AttachVolumeRequest request;
    request.set_name(GetVolume().layout().name());
    request.set_host("host1");
    request.set_request_id(world_.scheduler().random().DrawBits());
    return CallController(AttachVolume, request);
  }

  void RestoreEtcd(const EtcdContent& backup) {
    world_.controller().RestoreEtcd(backup);
    ASSERT_TRUE(world_.admin().FinishRestore());
  }

  // server0 stops before it has sent the snapshot "only" to server1, which has rejoined.
  void CrashOnlyHolder() {
    EjectServer1();
    ASSERT_EQ(TakeSnapshot("only"), absl::OkStatus());
    server1_.ClearFaults();
    ASSERT_TRUE(world_.scheduler().RunUntil(
        [&] { return world_.GetCommittedRecord(kVolumeId).in_sync_replica_ids_size() == 2; }));
    server0_.Crash();
    Write();
  }

  bool IsCatalogSettled() {
    const pb::VolumeRecord& volume = GetVolume();
    const auto is_on_each_replica = [&](const pb::SnapshotRecord& snapshot) {
      return std::ranges::all_of(volume.layout().replicas(), [&](const pb::ReplicaLocation& replica) {
        return std::ranges::count(snapshot.holder_ids(), static_cast<uint32_t>(replica.replica_id())) == 1;
      });
    };
    return volume.layout().replicas_size() == 2 && volume.removed_stale_replicas().empty() &&
           !volume.is_repair() && volume.layout().deleted_snapshot_ids().empty() &&
           std::ranges::all_of(volume.catalog().snapshots(), is_on_each_replica);
  }

  // Each replica has each expected snapshot, with the contents of one instant during its
  // call.
  void ExpectSnapshots() {
    ASSERT_TRUE(world_.WaitUntil([&] { return IsCatalogSettled(); }, 300s)) << GetVolume().ShortDebugString();
    for (const pb::ReplicaLocation& replica : GetVolume().layout().replicas()) {
      const auto copies = ReadStoredSnapshots(world_, kVolumeId, replica, /*snapshot_id=*/0);
      ASSERT_EQ(copies.status(), absl::OkStatus());
      for (const auto& [name, expected] : expected_) {
        const auto snapshot = FindSnapshotByName(GetVolume(), name);
        ASSERT_EQ(snapshot.status(), absl::OkStatus());
        const auto copy =
            std::ranges::find(*copies, (*snapshot)->snapshot_id(), &StoredSnapshot::snapshot_id);
        ASSERT_NE(copy, copies->end()) << name;
        EXPECT_EQ(expected.history.CheckAtomicRead(expected.read_id, copy->contents), absl::OkStatus())
            << name;
        const auto& first_contents = contents_.try_emplace(name, copy->contents).first->second;
        EXPECT_EQ(CompareContents(first_contents, copy->contents), absl::OkStatus()) << name;
      }
    }
  }

  void FinishRevert(const std::string& name) {
    ASSERT_TRUE(world_.WaitUntil([&] { return !IsBeingReverted(GetVolume()); }, 120s))
        << GetVolume().ShortDebugString();
    guest_.checker().ReplaceContents(contents_.at(name));
    ASSERT_EQ(AttachGuest(), absl::OkStatus());
    WaitUntilSettled();
    ReadBackVolume(world_, kVolumeId);
  }

  std::map<std::string, ExpectedSnapshot> expected_;
  std::map<std::string, LinearizabilityChecker::Contents> contents_;
};

TEST_F(SnapshotControlScenario, RepeatedRequestsTakeEffectOnce) {
  const pb::admin::SnapshotRequest creation = MakeRequest("first");
  const pb::admin::SnapshotRequest deletion = MakeRequest("first");
  for (int count = 0; count < 2; ++count)
    EXPECT_EQ(CallController(CreateSnapshot, creation), absl::OkStatus());
  EXPECT_TRUE(absl::IsAlreadyExists(TakeSnapshot("first")));
  EXPECT_EQ(CallController(DeleteSnapshot, deletion), absl::OkStatus());
  EXPECT_TRUE(absl::IsAborted(CallController(CreateSnapshot, creation)));
  EXPECT_EQ(TakeSnapshot("first"), absl::OkStatus());
  EXPECT_EQ(CallController(DeleteSnapshot, deletion), absl::OkStatus());
  ExpectSnapshots();
  EXPECT_EQ(GetVolume().catalog().snapshots_size(), 1);
}

TEST_F(SnapshotControlScenario, PagesListEachSnapshotOnce) {
  for (const char* name : {"c", "a", "b"}) ASSERT_EQ(TakeSnapshot(name), absl::OkStatus());
  std::vector<std::string> names;
  pb::admin::ListSnapshotsRequest request;
  request.set_page_size(1);
  const auto list_page = [&](const ControllerContext& context, const pb::admin::ListSnapshotsRequest& page) {
    const auto reply = ListSnapshots(context, page);
    for (const auto& snapshot : reply->snapshots()) names.push_back(snapshot.name());
    request.set_page_token(reply->next_page_token());
    return absl::OkStatus();
  };
  do {
    ASSERT_EQ(CallController(list_page, request), absl::OkStatus());
    RemoveSnapshot(names.back());
  } while (!request.page_token().empty());
  EXPECT_THAT(names, testing::ElementsAre("c", "a", "b"));
}

TEST_F(SnapshotControlScenario, OnlyCopyOnAReplacedReplicaIsBackfilledWhenItsServerReturns) {
  ASSERT_NO_FATAL_FAILURE(CrashOnlyHolder());
  world_.RunFor(world_.config().control.rebuild_delay + 60s);
  ASSERT_EQ(GetVolume().layout().replicas_size(), 3);
  ASSERT_EQ(GetVolume().catalog().snapshots(0).holder_ids_size(), 1);
  DetachGuest();
  server0_.Start();
  ExpectSnapshots();
}

TEST_F(SnapshotControlScenario, OnlyCopyOutsideTheLayoutIsBackfilledWhenItsServerReturns) {
  ASSERT_NO_FATAL_FAILURE(CrashOnlyHolder());
  world_.RunFor(world_.config().control.rebuild_delay + 60s);
  DetachGuest();
  world_.ReplaceDisk(server1_, 0, {});  // Its rebuild needs the slot of server0's replica.
  server1_.Start();
  ASSERT_TRUE(world_.WaitUntil([&] { return !GetVolume().removed_stale_replicas().empty(); }, 600s));
  ASSERT_EQ(GetVolume().removed_stale_replicas(0).server(), "server0");
  world_.RunFor(60s);
  server0_.Start();
  ExpectSnapshots();
}

TEST_F(SnapshotControlScenario, OnlyCopyThatARestoreDoesNotListIsFoundWhenItsServerReturns) {
  const EtcdContent backup = world_.controller().etcd();
  ASSERT_NO_FATAL_FAILURE(CrashOnlyHolder());
  world_.controller().RestoreEtcd(backup);
  ASSERT_TRUE(world_.WaitUntil([&] { return !GetVolume().removed_stale_replicas().empty(); }, 600s));
  ASSERT_FALSE(UsesSnapshots(GetVolume()));
  server0_.Start();
  ExpectSnapshots();
}

// Release 3.0.0 forgot such a replica if its server started once without the disk.
TEST_F(SnapshotControlScenario, OrphanWithTheOnlyCopyReturnsToItsVolume) {
  ASSERT_NO_FATAL_FAILURE(CrashOnlyHolder());
  world_.RunFor(world_.config().control.rebuild_delay + 60s);
  world_.controller().UpdateVolume(kVolumeId, [](pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
    RemoveStaleReplica(volume, volume.layout().replicas(0).replica_id(), unix_milliseconds);
    volume.clear_removed_stale_replicas();
    volume.mutable_catalog()->mutable_snapshots(0)->clear_holder_ids();
  });
  world_.RunFor(10s);
  server0_.Start();
  ExpectSnapshots();
}

TEST_F(SnapshotControlScenario, FailedCreationLeavesNothing) {
  for (SimulatedServer* server : {&server0_, &server1_}) server->SetFault(FreezeFault{});
  EXPECT_TRUE(absl::IsFailedPrecondition(TakeSnapshot("failed")));
  for (SimulatedServer* server : {&server0_, &server1_}) server->ClearFaults();
  world_.RunFor(10s);
  ExpectSnapshots();
  EXPECT_THAT(GetVolume().catalog().snapshots(), testing::IsEmpty());
  EXPECT_THAT(server0_.ListReplicas().replicas(0).snapshots(), testing::IsEmpty());
}

TEST_F(SnapshotControlScenario, RestoreAdoptsAnUnfinishedRevert) {
  const EtcdContent backup = world_.controller().etcd();
  ASSERT_EQ(TakeSnapshot("target"), absl::OkStatus());
  ExpectSnapshots();
  Write();
  DetachGuest();
  for (SimulatedHost* host : {&host0_, &host1_}) world_.SetBlocked(*host, server0_, true);
  for (SimulatedHost* host : {&host0_, &host1_}) world_.SetBlocked(*host, server1_, true);
  ASSERT_EQ(CallController(RevertSnapshot, MakeRequest("target")), absl::OkStatus());
  RestoreEtcd(backup);
  EXPECT_THAT(AttachGuest().ToString(), testing::HasSubstr("is being reverted"));
  for (SimulatedHost* host : {&host0_, &host1_}) world_.SetBlocked(*host, server0_, false);
  for (SimulatedHost* host : {&host0_, &host1_}) world_.SetBlocked(*host, server1_, false);
  FinishRevert("target");
}

TEST_F(SnapshotControlScenario, RestoreDoesNotRepeatAFinishedRevert) {
  ASSERT_EQ(TakeSnapshot("target"), absl::OkStatus());
  ExpectSnapshots();
  Write();
  DetachGuest();
  ASSERT_EQ(CallController(RevertSnapshot, MakeRequest("target")), absl::OkStatus());
  const EtcdContent backup = world_.controller().etcd();
  ASSERT_NE(GetVolume().layout().revert_snapshot_id(), 0);
  FinishRevert("target");
  Write();
  DetachGuest();
  RestoreEtcd(backup);
  world_.RunFor(10s);
  ASSERT_EQ(AttachGuest(), absl::OkStatus());
  Read();
}

// The seed selects grants.
class RevertScenario : public SnapshotControlScenario {
 protected:
  RevertScenario() : SnapshotControlScenario(/*seed=*/2) {
    EXPECT_EQ(TakeSnapshot("target"), absl::OkStatus());
    ExpectSnapshots();
    Write();
    DetachGuest();
  }

  void StartRevert() { ASSERT_EQ(CallController(RevertSnapshot, MakeRequest("target")), absl::OkStatus()); }

  absl::Status StoreLabel(const pb::VolumeLayout& layout) {
    const auto store_label = [](const ControllerContext& context, const pb::VolumeLayout& request) {
      return context.nodes.SetReplicaLabel(request, request.replicas(0));
    };
    return CallController(store_label, layout);
  }

  void ExpectWriteSurvivesRestore(const EtcdContent& backup) {
    RestoreEtcd(backup);
    world_.RunFor(10s);
    ASSERT_EQ(AttachGuest(), absl::OkStatus());
    Read();
  }
};

TEST_F(RevertScenario, LateAnnouncementDoesNotBringBackAFinishedRevert) {
  const EtcdContent backup = world_.controller().etcd();
  StartRevert();
  pb::VolumeLayout announcement = GetVolume().layout();
  announcement.add_replicas()->set_replica_id(1);
  FinishRevert("target");
  Write();
  DetachGuest();
  EXPECT_TRUE(absl::IsAborted(StoreLabel(announcement)));
  ExpectWriteSurvivesRestore(backup);
}

// Release 3.0.0 can leave such a label.
TEST_F(RevertScenario, LatestLabelDoesNotRepeatARevertAfterAGuestsAttach) {
  const EtcdContent backup = world_.controller().etcd();
  StartRevert();
  pb::VolumeLayout layout = GetVolume().layout();
  ASSERT_TRUE(world_.WaitUntil([&] { return !IsBeingReverted(GetVolume()); }));
  layout.set_revision(GetVolume().layout().revision() + 1);
  layout.clear_revert_sequence();
  world_.RunFor(5s);
  FinishRevert("target");
  Write();
  DetachGuest();
  ASSERT_EQ(StoreLabel(layout), absl::OkStatus());
  ExpectWriteSurvivesRestore(backup);
}

TEST_F(RevertScenario, AuditSkipsTheLostRevisionOfALabel) {
  pb::VolumeLayout layout = GetVolume().layout();
  layout.set_revision(layout.revision() + (1 << 30));
  layout.set_iops_limit(1000);
  const auto store_lost_label = [&](const absl::Status& status) { EXPECT_EQ(status, absl::OkStatus()); };
  pb::ReplicaRequest request;
  request.set_disk_id(layout.replicas(0).disk_id());
  request.set_replica_id(layout.replicas(0).replica_id());
  request.set_volume_id(kVolumeId);
  request.set_label(MakeReplicaLabel(layout, GetVolume()).SerializeAsString());
  server0_.SetReplicaLabel(request, store_lost_label);
  world_.RunFor(1s);
  server0_.Crash();
  server0_.Start();
  world_.RunFor(30s);
  EXPECT_EQ(StoreLabel(GetVolume().layout()), absl::OkStatus());
}

TEST_F(RevertScenario, RevertRevokesTheClientsOfEarlierAttaches) {
  ASSERT_EQ(AttachGuest(), absl::OkStatus());
  const uint64_t earlier_sequence = GetVolume().assignment_sequence();
  DetachGuest();
  StartRevert();
  FinishRevert("target");
  EXPECT_GT(MakeAssignment(GetVolume(), "host1")->min_client_sequence(), earlier_sequence);
}

TEST_F(RevertScenario, RevertEndsIfAServerDiesAfterItsLastWrite) {
  for (const int index : {2, 3}) world_.servers()[index].Crash();  // No rebuild is possible.
  StartRevert();
  ASSERT_TRUE(world_.scheduler().RunUntil([&] { return GetVolume().layout().revert_snapshot_id() == 0; }));
  server1_.Crash();
  EXPECT_TRUE(world_.WaitUntil([&] { return !IsBeingReverted(GetVolume()); }, 90s));
}

TEST_F(RevertScenario, RevertIsRefusedIfItIsKnownToFail) {
  world_.controller().UpdateVolume(
      kVolumeId, [](pb::VolumeRecord& volume, uint64_t) { volume.mutable_layout()->set_has_mismatch(true); });
  EXPECT_THAT(CallController(RevertSnapshot, MakeRequest("target")).ToString(), testing::HasSubstr("differ"));
  EXPECT_FALSE(IsBeingReverted(GetVolume()));
}

TEST_F(SnapshotControlScenario, RevertWithoutACopyFailsAndCanBeAbandoned) {
  EjectServer1();
  ASSERT_EQ(TakeSnapshot("only"), absl::OkStatus());
  server1_.ClearFaults();
  ASSERT_TRUE(world_.scheduler().RunUntil(
      [&] { return world_.GetCommittedRecord(kVolumeId).in_sync_replica_ids_size() == 2; }));
  for (SimulatedHost* host : {&host0_, &host1_}) world_.SetBlocked(*host, server0_, true);
  DetachGuest();
  ASSERT_EQ(CallController(RevertSnapshot, MakeRequest("only")), absl::OkStatus());
  EXPECT_TRUE(absl::IsFailedPrecondition(CallController(AbandonRevert, MakeRequest("only"))));
  world_.ReplaceDisk(server0_, 0, {});
  server0_.Start();
  for (SimulatedHost* host : {&host0_, &host1_}) world_.SetBlocked(*host, server0_, false);
  ASSERT_TRUE(world_.WaitUntil([&] { return !GetVolume().catalog().revert_error().empty(); }, 300s))
      << GetVolume().ShortDebugString();
  EXPECT_THAT(AttachGuest().ToString(), testing::HasSubstr("--abandon"));
  ASSERT_EQ(CallController(AbandonRevert, MakeRequest("only")), absl::OkStatus());
  ASSERT_TRUE(world_.WaitUntil([&] { return !IsBeingReverted(GetVolume()); }));
  ASSERT_EQ(AttachGuest(), absl::OkStatus());
  Read();
}

class SeededSnapshotControlScenario : public testing::WithParamInterface<int>,
                                      public SnapshotControlScenario {
 protected:
  SeededSnapshotControlScenario() : SnapshotControlScenario(GetParam()) {}

  // The fault begins during the next call, and ends by itself.
  void ScheduleFault() {
    const pb::VolumeLayout& layout = GetVolume().layout();
    const pb::ReplicaLocation replica = layout.replicas(random_.DrawIndex(layout.replicas_size()));
    SimulatedServer& server = world_.FindServer(replica.server());
    SimulatedHost& host = world_.hosts()[random_.DrawIndex(2)];
    const Duration delay = random_.DrawElement<Duration>({0ms, 1ms, 3ms, 10ms, 50ms, 500ms});
    const auto schedule = [&](auto begin, auto end) {
      world_.scheduler().Schedule(delay, begin);
      world_.scheduler().Schedule(delay + 3s, end);
    };
    const auto restart = [&](SimulatedNode& node) {
      schedule([&node] { node.Crash(); }, [&node] { node.Start(); });
    };
    switch (random_.DrawIndex(6)) {
      case 0:
        return restart(server);
      case 1:
        return restart(host);
      case 2:
        return restart(world_.controller());
      case 3:
        return schedule([&server] { server.SetFault(FreezeFault{}); }, [&server] { server.ClearFaults(); });
      case 4:
        return schedule([this, replica] { world_.controller().MoveReplica(kVolumeId, replica.replica_id()); },
                        [] {});
      default:
        if (IsBeingReverted(GetVolume()) || GetVolume().is_repair() || GetVolume().owner_host().empty())
          return;
        schedule(
            [this, &host] { world_.admin().AttachVolume(kVolumeId, host.name(), AttachKind::kTakeover); },
            [] {});
    }
  }

  SeededRandom& random_ = world_.scheduler().random();
};

TEST_P(SeededSnapshotControlScenario, SnapshotsSurviveFaultsMovesAndARestore) {
  std::vector<EtcdContent> backups = {world_.controller().etcd()};
  std::optional<Workload> workload(std::in_place, world_.scheduler(), guest_);
  for (int index = 0; index < 8; ++index) {
    if (index == 6 && random_.DrawBool()) DetachGuest();
    ScheduleFault();
    if (expected_.size() > 1 && random_.DrawBool(0.3)) {
      RemoveSnapshot(std::string(expected_.begin()->first));
    } else {
      ASSERT_EQ(TakeSnapshot("s" + std::to_string(index)), absl::OkStatus());
    }
    backups.push_back(world_.controller().etcd());
    world_.RunFor(4s);
  }
  workload.reset();
  RestoreEtcd(backups[random_.DrawIndex(backups.size())]);
  ASSERT_NO_FATAL_FAILURE(ExpectSnapshots());
  DetachGuest();
  const std::string target = expected_.begin()->first;
  ScheduleFault();
  ASSERT_EQ(CallController(RevertSnapshot, MakeRequest(target)), absl::OkStatus());
  world_.RunFor(4s);
  FinishRevert(target);
  ExpectSnapshots();
}

// SNAPSHOT_SEED_COUNT selects a longer run.
int GetSnapshotSeedCount() {
  const char* count = std::getenv("SNAPSHOT_SEED_COUNT");
  return count != nullptr ? std::stoi(count) : 20;
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeededSnapshotControlScenario, testing::Range(0, GetSnapshotSeedCount()));

}  // namespace
}  // namespace sidewinder
