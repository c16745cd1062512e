#include "controller/storage/stored_format.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "absl/strings/escaping.h"
#include "controller/storage/fleet_index.h"
#include "policy/grants.h"
#include "policy/guest_hosts.h"
#include "policy/ownership.h"
#include "policy/restore_progress.h"
#include "policy/volume_health.h"
#include "tests/support/fixture.h"

namespace sidewinder {
namespace {

using pb::admin::Replica;
using pb::admin::Volume;

// The fixture is the output of `etcdctl get --prefix /sidewinder/ -w json` on release 1.0, after server0 was
// killed. Never regenerate it: every later release must read it.
class StoredFormatTest : public testing::Test {
 protected:
  explicit StoredFormatTest(const std::string& fixture_name = "etcd-v1.json") {
    const auto fixture = nlohmann::json::parse(ReadFixture(fixture_name));
    for (const auto& item : fixture["kvs"]) {
      etcdserverpb::KeyValue& entry = entries_.emplace_back();
      absl::Base64Unescape(item["key"].get<std::string>(), entry.mutable_key());
      absl::Base64Unescape(item["value"].get<std::string>(), entry.mutable_value());
      entry.set_create_revision(item["create_revision"]);
      entry.set_mod_revision(item["mod_revision"]);
      index_.PutEntry(entry);
    }
  }

  bool HasKey(const std::string& key) const { return index_.GetEntry(key).mod_revision() != 0; }

  std::vector<etcdserverpb::KeyValue> entries_;
  FleetIndex index_;
};

TEST_F(StoredFormatTest, KeysAndValuesAreUnchanged) {
  ASSERT_TRUE(index_.CheckFormat().ok());
  for (const auto& entry : entries_) EXPECT_EQ(index_.GetEntry(entry.key()).value(), entry.value());
  for (const std::string& key :
       {MakeVolumeKey("healthy"), MakeServerKey("server0"), MakeHostKey("host0"),
        MakeControllerKey("controller0"), MakePresenceKey({"host0", Role::kHost}, "controller0")}) {
    EXPECT_TRUE(HasKey(key)) << key;
  }
  ASSERT_EQ(index_.tombstones().size(), 1);
  EXPECT_TRUE(HasKey(MakeTombstoneKey(*index_.tombstones().begin()->second)));
  EXPECT_TRUE(HasKey(MakeEventKey(*index_.events().begin()->second)));
}

TEST_F(StoredFormatTest, HealthyVolumeGetsCleanGrant) {
  pb::VolumeRecord volume = *index_.FindVolumeByName("healthy");
  EXPECT_EQ(DescribeVolume(volume, index_.topology()).state(), Volume::HEALTHY);
  ASSERT_TRUE(AssignHost(volume, "host0", AttachKind::kGuest, 0).ok());
  pb::AcquireVolumeRequest request;
  request.mutable_caller()->set_host("host0");
  request.set_expected_generation(volume.generation());
  const pb::Grant grant = GrantVolume(volume, request, 0).value();
  EXPECT_TRUE(grant.clean());
  EXPECT_EQ(grant.layout().size_bytes(), 50 * kGiB);
  EXPECT_EQ(grant.record().marks_size(), 2);
}

TEST_F(StoredFormatTest, DegradedVolumeKeepsItsState) {
  const Volume volume = DescribeVolume(*index_.FindVolumeByName("degraded"), index_.topology());
  EXPECT_EQ(volume.state(), Volume::DEGRADED);
  EXPECT_EQ(volume.attachment().host(), "host0");
  EXPECT_EQ(volume.ejection_count(), 1);
  EXPECT_EQ(volume.iops_limit(), 1000);
  EXPECT_EQ(volume.replicas(0).server(), "server0");
  EXPECT_EQ(volume.replicas(0).state(), Replica::STALE);
  EXPECT_EQ(volume.replicas(1).state(), Replica::IN_SYNC);
}

TEST_F(StoredFormatTest, DeletingEveryEntryEmptiesIndexes) {
  EXPECT_EQ(index_.topology().GetServerProvisioning("server1").bytes, 550 * kGiB);
  EXPECT_TRUE(index_.topology().IsServerUp("server1"));
  for (const auto& entry : entries_) index_.DeleteEntry(entry.key());
  EXPECT_EQ(index_.topology().GetServerProvisioning("server1").bytes, 0);
  EXPECT_FALSE(index_.topology().IsServerUp("server1"));
  EXPECT_THAT(index_.ListHostVolumes("host0"), testing::IsEmpty());
  EXPECT_EQ(index_.GetLeader(), "");
}

// The second recovery of a cluster: server3 was declared lost in the first, and server1 and server2 are down.
// The guest of "displaced" ran on host0, and host1 has the volume but has not written.
class RecoveryFormatTest : public StoredFormatTest {
 protected:
  RecoveryFormatTest() : StoredFormatTest("etcd-v1-recovery.json.gz") {}
};

TEST_F(RecoveryFormatTest, EveryFieldIsKnownAndUnchanged) {
  ASSERT_TRUE(index_.CheckFormat().ok());
  for (const auto& entry : entries_) {
    pb::StoredValue value = DecodeValue(entry.key(), entry.value()).value();
    value.DiscardUnknownFields();
    EXPECT_EQ(EncodeValue(value), entry.value()) << entry.key();
  }
  EXPECT_TRUE(HasKey(MakeDeletionLogKey("deleted")));
  EXPECT_TRUE(index_.tombstones().begin()->second->is_volume_deleted());
}

TEST_F(RecoveryFormatTest, RecoveryKeepsItsProgress) {
  const Topology& topology = index_.topology();
  EXPECT_THAT(ListUnsearchedServers(topology), testing::ElementsAre("server1", "server2", "server3"));
  EXPECT_TRUE(IsServerListedAsSkipped(topology.cluster, MakeSkippedServer("server3", 1)));
  const SharedVolume volume = index_.FindVolumeByName("waiting");
  EXPECT_TRUE(MayAwaitServer(*volume, topology, "server2"));
  EXPECT_FALSE(MayAwaitServer(*volume, topology, "server1"));
  EXPECT_THAT(DescribeVolume(*volume, topology).wait_reason(),
              testing::HasSubstr("server2 has not answered"));
}

TEST_F(RecoveryFormatTest, HostsKeepTheirClients) {
  for (const auto& [name, host, is_admitted] :
       {std::tuple("waiting", "host0", true), std::tuple("waiting", "host1", false),
        std::tuple("displaced", "host0", true)}) {
    pb::VolumeRecord volume = *index_.FindVolumeByName(name);
    RecordUnwrittenGeneration(volume);
    ASSERT_TRUE(AssignHost(volume, host, AttachKind::kTakeover, 0).ok());
    // "waiting" has one host, which is known only by its hash.
    EXPECT_EQ(MakeAssignment(volume, host)->min_client_sequence() == 0, is_admitted) << name << " " << host;
  }
}

TEST_F(StoredFormatTest, InvalidTextIsNeitherStoredNorFatal) {
  pb::StoredValue value;
  value.mutable_volume()->mutable_layout()->set_name("vol0");
  value.mutable_volume()->mutable_catalog()->set_revert_error("größe\xff");
  ASSERT_TRUE(pb::StoredValue().ParseFromString(EncodeValue(value)));
  value.set_format_version(kStoredFormatVersion);
  const absl::StatusOr<pb::StoredValue> decoded =
      DecodeValue(MakeVolumeKey("vol0"), value.SerializeAsString());
  ASSERT_EQ(decoded.status(), absl::OkStatus());
  EXPECT_EQ(decoded->volume().catalog().revert_error(), "größe?");
  EXPECT_EQ(decoded->volume().layout().name(), "vol0");
}

TEST_F(StoredFormatTest, CorruptValueBlocksOnlyWhatDependsOnIt) {
  etcdserverpb::KeyValue entry;
  entry.set_value("\xff");
  entry.set_key(MakeEventKey(pb::Event()));
  index_.PutEntry(entry);
  EXPECT_TRUE(index_.CheckFormat().ok());
  entry.set_key(MakeVolumeKey("corrupt"));
  index_.PutEntry(entry);
  EXPECT_FALSE(index_.CheckFormat().ok());
  EXPECT_TRUE(index_.CheckFormat(/*needs_fleet=*/false).ok());
  entry.set_key(MakeFormatKey());
  index_.PutEntry(entry);
  EXPECT_FALSE(index_.CheckFormat(/*needs_fleet=*/false).ok());
}

}  // namespace
}  // namespace sidewinder
