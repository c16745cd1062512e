#pragma once

#include <gmock/gmock.h>

#include "policy/layout_changes.h"
#include "tests/simulation/world/final_checks.h"
#include "tests/simulation/world/reference_faults.h"
#include "tests/simulation/world/trace.h"
#include "tests/simulation/world/workload.h"
#include "tests/simulation/world/world.h"

namespace sidewinder {

// One volume on host0, mirrored on server0 and server1. The world's checks apply throughout every test.
class Scenario : public testing::Test {
 protected:
  using Request = std::shared_ptr<const GuestRequest>;
  static constexpr VolumeId kVolumeId = 1;
  static constexpr ByteRange kBlock{0, kBlockSize};

  explicit Scenario(const WorldConfig& config = {}) : world_(config) {}
  static void SetUpTestSuite() { ConfigureTrace(spdlog::level::err); }
  void TearDown() override { EXPECT_EQ(world_.violation(), ""); }

  Request StartRequest(GuestRequest::Kind kind, ByteRange range) {
    return guest_.SubmitRequest(*world_.FindOwner(kVolumeId), kind, range);
  }
  Request StartWrite(ByteRange range = kBlock) { return StartRequest(GuestRequest::Kind::kWrite, range); }
  Request StartRead(ByteRange range = kBlock) { return StartRequest(GuestRequest::Kind::kRead, range); }

  // Expects success, and returns the latency.
  Duration FinishRequest(const Request& request) {
    world_.WaitUntil([&] { return request->status.has_value(); });
    EXPECT_EQ(request->status, absl::OkStatus());
    return request->latency;
  }
  Duration Write(ByteRange range = kBlock) { return FinishRequest(StartWrite(range)); }
  Duration Read(ByteRange range = kBlock) { return FinishRequest(StartRead(range)); }

  bool KeepsWaiting(const Request& request, Duration duration = 30s) {
    return !world_.WaitUntil([&] { return request->status.has_value(); }, duration);
  }

  // Leaves server1 frozen.
  void EjectServer1() {
    server1_.SetFault(FreezeFault{});
    Write();
  }

  static void HangNextWrite(SimulatedServer& server) {
    server.SetExtraLatency(0, [delay = Duration(1h)](const SimulatedDiskOperation& operation) mutable {
      return operation.kind == SimulatedDiskOperation::Kind::kWrite ? std::exchange(delay, {}) : Duration();
    });
  }

  // Both replicas are retiring, and the replacement on server3 is unreachable. Requires four servers. Only an
  // earlier release starts two moves at once, but this layout makes three replicas stay in sync.
  void StartMoveWithThreeInSyncReplicas() {
    world_.RunFor(2s);
    const pb::VolumeLayout& layout = world_.GetVolumeRecord(kVolumeId).layout();
    for (const int index : {2, 3}) world_.SetBlocked(host0_, world_.servers()[index], true);
    world_.controller().MoveReplica(kVolumeId, layout.replicas(0).replica_id());
    world_.WaitUntil([&] { return layout.replicas_size() == 3; });
    StartSecondMove(world_.servers()[layout.replicas(2).server() == "server2" ? 3 : 2]);
    world_.SetBlocked(host0_, world_.servers()[2], false);
    EXPECT_TRUE(world_.WaitUntil(
        [&] { return world_.GetCommittedRecord(kVolumeId).in_sync_replica_ids_size() == 3; }));
  }

  // Moves the replica of server1 to `server`, although the layout is full.
  void StartSecondMove(SimulatedServer& server) {
    pb::ReplicaRequest request;
    request.set_volume_id(kVolumeId);
    request.set_replica_id(world_.scheduler().random().DrawBits());
    request.set_disk_id(server.GetReport().disks(0).disk_id());
    bool is_created = false;
    server.CreateReplica(request, [&](const absl::Status& status) { is_created = status.ok(); });
    ASSERT_TRUE(world_.WaitUntil([&] { return is_created; }));
    world_.controller().UpdateVolume(kVolumeId, [&](pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
      volume.mutable_layout()->mutable_replicas(1)->set_retiring(true);
      pb::ReplicaLocation& replica = *volume.mutable_layout()->add_replicas();
      replica.set_replica_id(request.replica_id());
      replica.set_disk_id(request.disk_id());
      replica.set_server(server.name());
      replica.set_data_address(server.GetRegistration().data_address());
      volume.add_incomplete_replica_ids(replica.replica_id());
      RaiseLayoutRevision(volume, unix_milliseconds);
    });
  }

  void RestartHost() {
    host0_.Crash();
    host0_.Start();
  }

  void AttachToHost1(AttachKind kind) {
    world_.AttachVolume(kVolumeId, host1_, kind);
    ASSERT_TRUE(world_.WaitUntil([&] { return host1_.FindAttachment(kVolumeId) != nullptr; }));
  }

  // Returns how long it took.
  Duration WaitUntilSettled() {
    const MonotonicTime start_time = world_.scheduler().GetTime();
    EXPECT_TRUE(world_.WaitUntil([&] { return world_.IsSettled(kVolumeId); }));
    return world_.scheduler().GetTime() - start_time;
  }

  // Stops every node.
  void ExpectEqualReplicas() {
    WaitUntilSettled();
    CheckStoredReplicas(world_, {kVolumeId});
  }

  pb::AttachmentStatus GetStatus() { return world_.FindOwner(kVolumeId)->product().GetStatus(); }

  // One "server: evidence" each.
  std::vector<std::string> ListEjections() const {
    std::vector<std::string> ejections;
    for (const MirrorEvent& event : world_.mirror_events()) {
      if (event.kind == MirrorEvent::Kind::kEjected) ejections.push_back(event.server + ": " + event.detail);
    }
    return ejections;
  }

  World world_;
  Guest& guest_ = world_.guest(kVolumeId);
  SimulatedHost& host0_ = world_.hosts()[0];
  SimulatedHost& host1_ = world_.hosts()[1];
  SimulatedServer& server0_ = world_.servers()[0];
  SimulatedServer& server1_ = world_.servers()[1];
};

}  // namespace sidewinder
