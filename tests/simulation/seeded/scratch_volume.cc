#include "tests/simulation/seeded/scratch_volume.h"

#include "base/coverage.h"
#include "controller/operations/volume_creation.h"
#include "controller/operations/volume_operations.h"

namespace sidewinder {
namespace {

constexpr char kScratchName[] = "scratch";

bool HasScratchTombstone(World& world) {
  return std::ranges::any_of(world.controller().etcd().tombstones, [&](const auto& entry) {
    return entry.second.volume_id() > world.guests().size();
  });
}

}  // namespace

const pb::VolumeRecord* ScratchVolume::FindRecord() const {
  for (const auto& [volume_id, volume] : world_.controller().etcd().volumes) {
    if (volume.layout().name() == kScratchName) return &volume;
  }
  return nullptr;
}

bool ScratchVolume::ToggleExistence() {
  if (!last_call_.expired()) return false;
  was_used_ = true;
  created_layout_.reset();
  if (FindRecord() != nullptr) {
    StartDeletion(kScratchName);
    return true;
  }
  pb::admin::CreateVolumeRequest request;
  request.set_name(kScratchName);
  request.set_size_bytes(kMiB);
  if (world_.config().three_replica_volume_count > 0) request.set_replica_count(3);
  last_call_ = world_.controller().StartAdminCall(
      CreateVolume, request, scope_.Bind([this] { created_layout_ = FindRecord()->layout(); }));
  return true;
}

void ScratchVolume::StartDeletion(const std::string& name) {
  pb::admin::DeleteVolumeRequest request;
  request.set_name(name);
  last_call_ = world_.controller().StartAdminCall(DeleteVolume, request);
}

void ScratchVolume::CheckCreatedVolume() {
  const auto is_damaged = [this](const pb::ReplicaLocation& replica) {
    return world_.IsDamaged(replica.replica_id());
  };
  if (!created_layout_ || std::ranges::any_of(created_layout_->replicas(), is_damaged)) return;
  CountRareBranch("world.created_volume_checked");
  if (!world_.WaitUntil(
          [this] { return world_.controller().etcd().volumes.contains(created_layout_->volume_id()); }))
    return world_.ReportViolation("volume lost: etcd lacks a volume whose creation was confirmed");
  if (world_.controller().etcd().volumes.at(created_layout_->volume_id()).layout().name() != kScratchName)
    world_.ReportViolation("volume lost: an earlier or failed creation has the name of a confirmed one");
}

bool ScratchVolume::DeleteUnusedVolumes() {
  const auto& volumes = world_.controller().etcd().volumes;
  // A restore of etcd can also bring back earlier volumes, under other names.
  const auto unused = volumes.upper_bound(world_.guests().size());
  if (unused == volumes.end()) return true;
  if (!world_.controller().IsVerified(unused->second)) {
    world_.admin().UnblockRestore();
    world_.RunFor(1s);
  } else if (last_call_.expired()) {
    StartDeletion(unused->second.layout().name());
  }
  return false;
}

void ScratchVolume::CheckAndDelete() {
  if (!was_used_) return;
  CheckCreatedVolume();
  if (!world_.WaitUntil([this] { return DeleteUnusedVolumes(); }))
    world_.ReportViolation("not deleted: a volume's record remains");
  if (!world_.WaitUntil([this] { return !HasScratchTombstone(world_); }))
    world_.ReportViolation("not deleted: a replica of a deleted volume remains");
}

}  // namespace sidewinder
