#include "policy/restore.h"

#include "policy/etcd_history.h"
#include "policy/etcd_restart.h"
#include "policy/restore_progress.h"
#include "policy/restored_layout.h"
#include "policy/server_record.h"
#include "protocol/messages.h"
#include "tests/unit/policy/test_fleet.h"

namespace sidewinder {
namespace {

using testing::ElementsAre;

class RestoreTest : public testing::Test {
 protected:
  RestoreTest() {
    topology_.cluster.set_restore_id(kTestTime);
    topology_.cluster.set_confirmed_restore_id(kTestTime);
    position_.set_term_id(7);
  }

  // `replica_id` 0 lists an empty server.
  void ListServer(int server_index, ReplicaId replica_id = 0, const pb::MembershipRecord& record = {},
                  uint64_t fence_generation = 0) {
    pb::ListReplicasReply listing;
    if (replica_id != 0) {
      pb::StoredReplica& stored = *listing.add_replicas();
      stored.set_disk_id(MakeTestLocation(replica_id, server_index).disk_id());
      stored.set_replica_id(replica_id);
      stored.set_is_clone(is_clone_);
      stored.set_volume_id(volume_.layout().volume_id());
      stored.set_label(MakeReplicaLabel(volume_.layout(), volume_, position_).SerializeAsString());
      *stored.mutable_grant() = grant_;
      stored.mutable_fence()->set_generation(std::max(record.generation(), fence_generation));
      *stored.mutable_record() = record;
    }
    const pb::ServerRecord& server = *topology_.FindServer(GetServerName(server_index));
    inventory_.AddServer(server.registration(), server.report(), listing);
  }

  // Leaves `volume_` detached, and returns the attachment of host0, whose grant both servers hold.
  pb::AttachmentStatus ListGrantedVolume() {
    pb::VolumeRecord attached = volume_;
    pb::AttachmentStatus attachment;
    attachment.set_generation(AttachTestHost(attached, "host0").generation());
    *attachment.mutable_assignment() = *MakeAssignment(attached, "host0");
    grant_ = MakeStoredGrant(MakeAccessGrant(attached));
    inventory_ = FleetInventory(/*uses_grants=*/true);
    ListServer(0, 1);
    ListServer(1, 2);
    return attachment;
  }

  void ListHost(const std::string& host, const pb::AttachmentStatus& attachment) {
    pb::HostStatus status;
    *status.add_attachments() = attachment;
    inventory_.AddHost(host, status);
  }

  absl::Status VerifyVolume() { return inventory_.VerifyVolume(volume_, topology_, kTestTime); }

  Topology topology_ = MakeTestFleet(3).topology;
  pb::VolumeRecord volume_ = MakeTestVolume();
  FleetInventory inventory_;
  pb::EtcdPosition position_;
  pb::StoredGrant grant_;
  bool is_clone_ = false;
};

TEST_F(RestoreTest, WaitsOnlyForItsOwnServersAndDistrustsCleanFlag) {
  ListServer(0, 1);
  EXPECT_TRUE(absl::IsUnavailable(VerifyVolume()));
  EXPECT_FALSE(topology_.IsVerified(volume_));

  ListServer(1, 2, MakeMembership(9, 1, {2}));
  ASSERT_TRUE(VerifyVolume().ok());
  EXPECT_TRUE(topology_.IsVerified(volume_));
  EXPECT_FALSE(volume_.clean());
  EXPECT_EQ(volume_.generation(), 9);
  EXPECT_EQ(volume_.membership().generation(), 0);
  EXPECT_THAT(volume_.membership().in_sync_replica_ids(), ElementsAre(1, 2));
}

TEST_F(RestoreTest, WaitsForAReplicaThatOnlyOneLabelNames) {
  ListServer(0, 1);
  *volume_.mutable_layout()->add_replicas() = MakeTestLocation(3, 2);
  ListServer(1, 2);
  volume_ = MakeTestVolume();
  EXPECT_TRUE(absl::IsUnavailable(VerifyVolume()));
  auto server = topology_.servers.extract("server2");
  EXPECT_TRUE(absl::IsUnavailable(VerifyVolume())) << "server2 is newer than the snapshot";
  topology_.servers.insert(std::move(server));
  ListServer(2);
  EXPECT_TRUE(VerifyVolume().ok());
}

TEST_F(RestoreTest, KeepsTheMarksOfTheLastDetach) {
  pb::ReplicaMark& entry = *volume_.mutable_membership()->add_marks();
  entry.set_replica_id(2);
  entry.mutable_mark()->set_sequence(182);
  ListServer(0, 1);
  ListServer(1, 2, MakeMembership(9, 1, {2}));
  ASSERT_TRUE(VerifyVolume().ok());
  ASSERT_EQ(volume_.membership().marks_size(), 1);
  EXPECT_EQ(volume_.membership().marks(0).mark().sequence(), 182);
}

TEST_F(RestoreTest, FollowsMoveAfterSnapshot) {
  ListServer(0);
  ListServer(1, 2, MakeMembership(9, 3, {2, 3}));
  EXPECT_TRUE(absl::IsUnavailable(VerifyVolume()));
  ListServer(2, 3, MakeMembership(9, 4, {3}));
  ASSERT_TRUE(VerifyVolume().ok());
  EXPECT_THAT(volume_.membership().in_sync_replica_ids(), ElementsAre(2, 3));
  EXPECT_EQ(volume_.layout().replicas(1).server(), "server2");
}

TEST_F(RestoreTest, AdoptsSuccessorThatPreparedEjectionOmits) {
  ListServer(0);
  ListServer(1, 2, MakeMembership(9, 4, {2}));
  ListServer(2, 3, MakeMembership(9, 3, {2, 3}));
  ASSERT_TRUE(VerifyVolume().ok());
  EXPECT_THAT(volume_.membership().in_sync_replica_ids(), ElementsAre(2, 3));
}

TEST_F(RestoreTest, OwnerCorrectsTheCountOfAFinalRecordThatItWithdrew) {
  const uint64_t generation = AttachTestHost(volume_, "host0").generation();
  pb::MembershipRecord final_record = MakeMembership(generation, 2, {1});
  final_record.set_ejection_count(1);
  ListServer(0, 1, final_record);
  ListServer(1, 2, MakeMembership(generation, 1, {1, 2}));
  ListServer(2);
  ASSERT_TRUE(VerifyVolume().ok());

  ASSERT_TRUE(StoreMembership(volume_, "host0", MakeMembership(generation, 3, {1, 2})).ok());
  EXPECT_EQ(volume_.membership().ejection_count(), 0);
}

TEST_F(RestoreTest, AdoptsReplicaThatTheLatestOwnerMayBeRejoining) {
  ListServer(0, 1, MakeMembership(9, 1, {1, 2}));
  ListServer(1, 2, MakeMembership(9, 1, {1, 2}));
  ListServer(2, 3, {}, /*fence_generation=*/8);
  ListServer(2, 4, {}, /*fence_generation=*/9);
  ASSERT_TRUE(VerifyVolume().ok());
  EXPECT_THAT(volume_.membership().in_sync_replica_ids(), ElementsAre(1, 2, 4));
}

TEST_F(RestoreTest, OldDisksDoNotOutrankTheRecordInTheSnapshot) {
  *volume_.mutable_membership() = MakeMembership(9, 7, {2});
  ListServer(0, 1, MakeMembership(8, 1, {1, 3}));
  ListServer(1);
  ListServer(2, 3, MakeMembership(8, 1, {1, 3}));
  for (const char* restore : {"first restore", "second restore"}) {
    ASSERT_TRUE(VerifyVolume().ok());
    EXPECT_TRUE(IsInSync(volume_.membership(), 2)) << restore;
  }
}

TEST_F(RestoreTest, DeclarationInTheSnapshotDoesNotEndTheWaitForAServer) {
  const auto server = std::make_shared<pb::ServerRecord>(*topology_.FindServer("server2"));
  topology_.servers["server2"] = server;
  server->set_lost(true);
  ListServer(0);
  ListServer(1, 2, MakeMembership(9, 1, {1, 2}));
  EXPECT_TRUE(absl::IsUnavailable(VerifyVolume()));
  server->set_lost_restore_id(topology_.cluster.restore_id());
  EXPECT_TRUE(absl::IsUnavailable(VerifyVolume())) << "that declaration did not list the volume";
  EXPECT_FALSE(MayAwaitServer(volume_, topology_, "server1"));
  ASSERT_TRUE(MayAwaitServer(volume_, topology_, "server2"));
  AbandonServer(volume_, "server2", kTestTime);
  EXPECT_TRUE(VerifyVolume().ok());
}

TEST_F(RestoreTest, DeclarationInTheSnapshotDoesNotHideTheSurvivorOfALaterOwner) {
  volume_.set_generation(8);
  volume_.mutable_layout()->add_lost_replica_ids(2);
  ListServer(0, 1, MakeMembership(8, 1, {1, 2}));
  ListServer(1, 2, MakeMembership(9, 1, {2}));
  ASSERT_TRUE(VerifyVolume().ok());
  EXPECT_THAT(volume_.layout().lost_replica_ids(), testing::IsEmpty());
}

TEST_F(RestoreTest, AttachNeedNotFenceADeletedMemberOfAnOlderRecord) {
  ListServer(0);
  ListServer(1, 2, MakeMembership(9, 3, {2, 3}));
  ListServer(2, 3, MakeMembership(9, 2, {1, 2, 3}));
  ASSERT_TRUE(VerifyVolume().ok());
  EXPECT_THAT(volume_.layout().lost_replica_ids(), ElementsAre(1));
}

TEST_F(RestoreTest, PredecessorOnAnOldDiskDoesNotReplaceAVanishedMember) {
  *volume_.mutable_membership() = MakeMembership(9, 7, {1, 2});
  ListServer(0, 1, MakeMembership(9, 8, {1}));
  ListServer(1, 3, MakeMembership(9, 3, {3}));
  ListServer(2);
  ASSERT_TRUE(VerifyVolume().ok());
  EXPECT_TRUE(IsInSync(volume_.membership(), 2));
}

TEST_F(RestoreTest, VanishedMemberStaysInSet) {
  ListServer(0);
  ListServer(1, 2, MakeMembership(9, 1, {1, 2}));
  ListServer(2);
  ASSERT_TRUE(VerifyVolume().ok());
  EXPECT_THAT(volume_.membership().in_sync_replica_ids(), ElementsAre(1, 2))
      << "it may have ejected replica 2";
}

TEST_F(RestoreTest, AdoptsAReplicaThatAnOwnerBeforeTheLatestMayStillJoin) {
  ListServer(0, 1, MakeMembership(9, 1, {1, 2}));
  ListServer(1, 2, MakeMembership(9, 1, {1, 2}), /*fence_generation=*/10);
  ListServer(2, 3, {}, /*fence_generation=*/9);
  ASSERT_TRUE(VerifyVolume().ok());
  EXPECT_TRUE(IsInSync(volume_.membership(), 3));
}

TEST_F(RestoreTest, SizeFromOneLabelWaitsOnlyForWorkingDisks) {
  volume_.mutable_layout()->set_size_bytes(200 * kGiB);
  ListServer(0, 1);
  volume_ = MakeTestVolume();
  ListServer(1, 2);
  ListServer(2);
  EXPECT_TRUE(absl::IsUnavailable(VerifyVolume()));
  const LabelUpdate update = inventory_.PlanLabelUpdate(volume_);
  EXPECT_EQ(update.layout.size_bytes(), 200 * kGiB);
  EXPECT_THAT(update.replicas, ElementsAre(testing::Property(&pb::ReplicaLocation::replica_id, 2)));

  const auto server = std::make_shared<pb::ServerRecord>(*topology_.FindServer("server1"));
  server->mutable_report()->mutable_disks(0)->set_state(pb::DiskReport::STALLED);
  topology_.servers["server1"] = server;
  ListServer(1, 2);
  ASSERT_TRUE(VerifyVolume().ok());
  EXPECT_EQ(volume_.layout().size_bytes(), 200 * kGiB);
}

TEST_F(RestoreTest, RecoversVolumeFromLabels) {
  ListServer(0, 1);
  ListServer(1, 2);
  ListServer(2);
  EXPECT_THAT(inventory_.ListUnknownVolumes({500}, topology_), testing::IsEmpty());
  volume_ = inventory_.ListUnknownVolumes({}, topology_).at(0);
  ASSERT_TRUE(VerifyVolume().ok());
  EXPECT_EQ(volume_.layout().name(), "vol0");
  EXPECT_EQ(volume_.layout().size_bytes(), 100 * kGiB);
}

TEST_F(RestoreTest, RecoversAnUnopenedVolumeOnlyIfItsCreationWasCommitted) {
  const pb::EtcdPosition commit_position = std::exchange(position_, {});
  ListServer(0, 1);
  ListServer(1, 2);
  EXPECT_THAT(inventory_.ListUnknownVolumes({}, topology_), testing::IsEmpty());
  inventory_ = FleetInventory();
  position_ = commit_position;
  ListServer(0, 1);
  ListServer(2);
  EXPECT_THAT(inventory_.ListUnknownVolumes({}, topology_), testing::SizeIs(1));
  ListServer(1);
  EXPECT_THAT(inventory_.ListUnknownVolumes({}, topology_), testing::SizeIs(1)) << "that disk may be old";
}

TEST_F(RestoreTest, RecoversACloneWhoseCommitMayBeOnAReplicaThatWasNotFound) {
  is_clone_ = true;
  position_.Clear();
  ListServer(1, 2);
  EXPECT_EQ(inventory_.ListUnknownVolumes({}, topology_).size(), 1);
  ListServer(0, 1);
  EXPECT_THAT(inventory_.ListUnknownVolumes({}, topology_), testing::IsEmpty());
}

TEST_F(RestoreTest, ServingOwnerNeedsItsOtherServerOrProofThatNoneWasSkipped) {
  AttachTestHost(volume_, "host0");
  pb::AttachmentStatus owner = MakeServingStatus(volume_);
  *owner.mutable_assignment() = *MakeAssignment(volume_, "host0");
  ListServer(0, 1, MakeMembership(volume_.generation(), 1, {1}));
  ListHost("host0", owner);
  topology_.cluster.set_has_lost_history(true);
  EXPECT_TRUE(absl::IsUnavailable(VerifyVolume()));

  FleetSnapshot fleet{.topology = topology_};
  for (const int server_index : {0, 2}) EditServer(fleet, server_index).set_witness_restore_id(kTestTime);
  topology_ = fleet.topology;
  AddSkippedServer(topology_.cluster, MakeSkippedServer("server0", volume_.generation()));
  EXPECT_TRUE(absl::IsUnavailable(VerifyVolume()));

  topology_ = fleet.topology;
  AddSkippedServer(topology_.cluster, MakeSkippedServer("server1", volume_.generation()));
  AddSkippedServer(topology_.cluster, MakeSkippedServer("server0", volume_.generation() - 1));
  EXPECT_TRUE(VerifyVolume().ok());
}

TEST_F(RestoreTest, LossThatAnEarlierReleaseAcceptedIsListedOnce) {
  KeepLostReplica(volume_, MakeTestLocation(3, 2));
  FleetSnapshot fleet = MakeTestFleet(3, 1, {volume_});
  for (const pb::SkippedServer& entry : FindUnlistedSkippedServers(fleet, kTestTime))
    AddSkippedServer(fleet.topology.cluster, entry);
  EXPECT_TRUE(IsServerListedAsSkipped(fleet.topology.cluster, MakeSkippedServer("server2", kTestTime)));
  EXPECT_THAT(FindUnlistedSkippedServers(fleet, kTestTime + 1), testing::IsEmpty());
}

TEST_F(RestoreTest, RestartOfEtcdMakesAServerAWitnessOfLaterRestoresOnly) {
  pb::ServerList held_list;
  held_list.set_is_complete(true);
  position_.set_term_id(kTestTime + 1);
  topology_.cluster.set_restart_term_id(kTestTime + 2);
  const pb::ServerList list = MakeServerList(topology_, held_list, position_, /*is_position_lost=*/false);
  pb::ServerRecord server;
  ApplyHeartbeatToSearch(server, {}, list, topology_.cluster);
  EXPECT_EQ(server.witness_restore_id(), 0);
  topology_.cluster.set_restore_id(kTestTime + 3);
  ApplyHeartbeatToSearch(server, {}, list, topology_.cluster);
  EXPECT_EQ(server.witness_restore_id(), kTestTime + 3);
}

TEST_F(RestoreTest, ServerThatRegistersWhileTheSearchEndsIsSearched) {
  pb::ServerRecord server = *topology_.FindServer("server2");
  server.mutable_report()->mutable_disks(0)->set_replica_count(1);
  ApplyHeartbeatToSearch(server, server.report(), {}, topology_.cluster);
  topology_.servers["server2"] = std::make_shared<pb::ServerRecord>(server);
  topology_.cluster.set_searched_restore_id(kTestTime);
  EXPECT_THAT(ListUnsearchedServers(topology_), ElementsAre("server2"));
}

TEST_F(RestoreTest, ReplacedReplicaIsKeptWhateverTheAgeOfItsLabel) {
  position_.set_term_id(0);  // Every history includes that position.
  ListServer(0, 1, MakeMembership(5, 1, {1, 2}));
  *volume_.mutable_layout()->mutable_replicas(0) = MakeTestLocation(3, 2);
  const std::vector<LateReplica> replicas = inventory_.ListLateReplicas(volume_, topology_);
  ASSERT_EQ(replicas.size(), 1);
  EXPECT_EQ(replicas.front().location.replica_id(), 1);
  EXPECT_FALSE(replicas.front().is_lost);
}

TEST_F(RestoreTest, ReplacedSurvivorIsKeptAsLostAlthoughNoLabelSaysSo) {
  ListServer(0, 1, MakeMembership(5, 2, {1}));
  *volume_.mutable_layout()->mutable_replicas(0) = MakeTestLocation(3, 2);
  volume_.mutable_layout()->set_revision(volume_.layout().revision() + 1);
  ListServer(1, 2, MakeMembership(6, 2, {2, 3}));
  ListServer(2, 3, MakeMembership(6, 2, {2, 3}));
  ASSERT_TRUE(VerifyVolume().ok());
  EXPECT_THAT(volume_.layout().lost_replica_ids(), ElementsAre(1));
  EXPECT_THAT(volume_.removed_stale_replicas(), testing::IsEmpty());
}

TEST_F(RestoreTest, LateLostReplicaThatTheSnapshotLacksIsKept) {
  volume_.mutable_layout()->add_lost_replica_ids(3);
  ListServer(0, 1, MakeMembership(6, 2, {1, 2}));
  ListServer(1, 2, MakeMembership(6, 2, {1, 2}));
  volume_.mutable_layout()->clear_lost_replica_ids();
  volume_.mutable_layout()->clear_replicas();
  ASSERT_TRUE(VerifyVolume().ok());
  EXPECT_NE(MakeReplicaLabel(volume_.layout(), volume_).lost_mask(), 0);
  ListServer(2, 3, MakeMembership(5, 1, {2, 3}));
  const std::vector<LateReplica> replicas = inventory_.ListLateReplicas(volume_, topology_);
  ASSERT_EQ(replicas.size(), 1);
  EXPECT_TRUE(replicas.front().is_lost);
}

TEST_F(RestoreTest, LaterGenerationWithoutAGrantRefusesEveryFormerClient) {
  AttachTestHost(volume_, "host0");
  ListServer(0, 1, MakeMembership(volume_.generation() + 1, 1, {1, 2}));
  ListServer(1, 2);
  ASSERT_TRUE(VerifyVolume().ok());
  AttachTestHost(volume_, "host0");
  EXPECT_EQ(MakeAssignment(volume_, "host0")->min_client_sequence(), volume_.assignment_sequence());
}

TEST_F(RestoreTest, OwnerCannotClaimASizeWithoutALabelOrAGrant) {
  pb::AttachmentStatus attachment = ListGrantedVolume();
  const uint64_t size_bytes = volume_.layout().size_bytes();
  attachment.mutable_assignment()->mutable_layout()->set_size_bytes(2 * size_bytes);
  ListHost("host0", attachment);
  pb::MembershipRecord record = MakeMembership(attachment.generation(), 1, {1, 2});
  record.set_size_bytes(3 * size_bytes);
  ListServer(0, 1, record);
  ASSERT_TRUE(VerifyVolume().ok());
  EXPECT_EQ(volume_.layout().size_bytes(), size_bytes);

  ASSERT_TRUE(StoreMembership(volume_, "host0", record).ok());
  EXPECT_FALSE(AdoptClaimedSize(volume_, size_bytes));
  EXPECT_TRUE(AdoptClaimedSize(volume_, 2 * size_bytes));
  EXPECT_EQ(volume_.layout().size_bytes(), 2 * size_bytes);
}

TEST_F(RestoreTest, RecoveredVolumeIsNotDeletedWhileADiskIsUnmounted) {
  volume_.mutable_layout()->clear_replicas();
  ListServer(1);
  ListServer(2);
  pb::ServerReport report;
  report.add_disks()->set_state(pb::DiskReport::FAILED);
  inventory_.AddServer(topology_.FindServer("server0")->registration(), report, {});
  EXPECT_FALSE(inventory_.WasDeleted(volume_, topology_));
  ListServer(0);
  EXPECT_TRUE(inventory_.WasDeleted(volume_, topology_));
}

TEST_F(RestoreTest, OwnerCannotClaimAGenerationWithoutAGrant) {
  for (const uint64_t generation : {2 * kTestTime, UINT64_MAX}) {
    volume_ = MakeTestVolume();
    pb::AttachmentStatus attachment = ListGrantedVolume();
    ASSERT_TRUE(AssignHost(volume_, "host0", AttachKind::kGuest, kTestTime).ok());
    attachment.set_generation(generation);
    ListHost("host0", attachment);
    ASSERT_TRUE(VerifyVolume().ok());
    EXPECT_EQ(volume_.generation(), grant_.generation());
  }
}

TEST_F(RestoreTest, OwnerInTheSnapshotCannotDisplaceTheHolderOfALaterGrant) {
  pb::AttachmentStatus attachment = ListGrantedVolume();
  ASSERT_TRUE(AssignHost(volume_, "former", AttachKind::kGuest, /*unix_milliseconds=*/1).ok());
  attachment.clear_generation();
  attachment.mutable_assignment()->set_sequence(2 * kTestTime);
  ListHost("former", attachment);
  ASSERT_TRUE(VerifyVolume().ok());
  EXPECT_EQ(volume_.owner_host(), "host0");
}

TEST_F(RestoreTest, OwnerCannotClaimTheReplicaOfAnotherVolume) {
  pb::AttachmentStatus attachment = ListGrantedVolume();
  volume_ = MakeTestVolume(1, 2, 0);
  ListServer(2, 11);
  volume_ = MakeTestVolume();
  pb::VolumeLayout& layout = *attachment.mutable_assignment()->mutable_layout();
  *layout.add_replicas() = MakeTestLocation(11, 2);
  ListHost("host0", attachment);
  ASSERT_TRUE(VerifyVolume().ok());
  EXPECT_EQ(FindReplica(volume_, 11), nullptr);
}

TEST_F(RestoreTest, ServerListNeedsAMajorityOfWitnesses) {
  FleetSnapshot fleet = MakeTestFleet(4);
  fleet.topology.cluster.set_restore_id(kTestTime);
  for (const int server_index : {0, 1, 2}) {
    EXPECT_FALSE(AreAllServersKnown(fleet.topology));
    EditServer(fleet, server_index).set_witness_restore_id(kTestTime);
  }
  EXPECT_TRUE(AreAllServersKnown(fleet.topology));
}

TEST_F(RestoreTest, NodesThatStartedAfterAnUnconfirmedRestartDoNotConfirmTheNext) {
  pb::ClusterRecord cluster;
  const auto restart_etcd = [&] {
    pb::EtcdPosition position = MakeEtcdPosition(cluster, /*revision=*/1);
    RecordRaftTerm(cluster, BeginTerm(cluster, /*is_restore=*/false, 0), cluster.raft_term() + 1);
    return position;
  };
  restart_etcd();
  EXPECT_FALSE(cluster.has_unconfirmed_restart()) << "a new cluster has no history";
  EXPECT_TRUE(IsRestartWitness(restart_etcd(), cluster));
  EXPECT_FALSE(IsRestartWitness(restart_etcd(), cluster));
}

// The servers of earlier releases have the same limit.
TEST_F(RestoreTest, LargestLabelFits) {
  pb::VolumeLayout layout = volume_.layout();
  layout.set_name(std::string(63, 'n'));
  layout.set_size_bytes(kMaxVolumeSize);
  layout.set_revision(UINT64_MAX >> 8);
  layout.set_iops_limit(UINT64_MAX);
  layout.set_bytes_per_second_limit(UINT64_MAX);
  layout.add_lost_replica_ids(9);
  layout.set_replica_count(3);
  for (const int index : {2, 3})
    (*layout.add_replicas() = MakeTestLocation(index + 1, index)).set_retiring(true);
  position_.set_revision(INT64_MAX);
  EXPECT_LE(MakeReplicaLabel(layout, volume_, position_).ByteSizeLong(), 200);
  layout.set_disk_serial(std::string(20, 's'));
  layout.set_is_disk_serial_explicit(true);
  layout.set_revert_snapshot_id(1);
  layout.set_revert_sequence(UINT64_MAX);
  EXPECT_LE(MakeReplicaLabel(layout, volume_, position_).ByteSizeLong(), 256);
}

TEST_F(RestoreTest, ReplicaOfARebootedServerIsUnreachableUntilItsVolumeIsVerified) {
  const auto server = std::make_shared<pb::ServerRecord>(*topology_.FindServer("server0"));
  topology_.servers["server0"] = server;
  pb::ServerHeartbeat heartbeat;
  *heartbeat.mutable_registration() = server->registration();
  *heartbeat.mutable_report() = server->report();
  heartbeat.mutable_report()->mutable_disks(0)->add_unconfirmed_volume_ids(volume_.layout().volume_id());
  ApplyServerHeartbeat(*server, heartbeat);
  EXPECT_EQ(topology_.GetReplicaCondition(volume_, volume_.layout().replicas(0)),
            ReplicaCondition::kUnreachable);
  const auto find_volume = [this](VolumeId) { return &volume_; };
  EXPECT_TRUE(FindUnconfirmedGenerations(heartbeat.report(), kTestTime, find_volume).empty());
  volume_.set_restore_id(kTestTime);
  EXPECT_EQ(FindUnconfirmedGenerations(heartbeat.report(), kTestTime, find_volume).size(), 1);
}

}  // namespace
}  // namespace sidewinder
