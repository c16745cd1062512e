#include "tests/simulation/world/managed_snapshot_tracker.h"

#include <fmt/format.h>

#include "base/coverage.h"
#include "base/status_macros.h"
#include "controller/operations/revert_operations.h"
#include "controller/operations/snapshot_operations.h"

namespace sidewinder {
namespace {

std::string MakeTrackedName(uint64_t request_id) { return fmt::format("snapshot{}", request_id); }

}  // namespace

pb::admin::SnapshotRequest ManagedSnapshotTracker::MakeRequest(const std::string& snapshot_name) {
  pb::admin::SnapshotRequest request;
  request.set_name(world_.GetVolumeRecord(volume_id_).layout().name());
  request.set_snapshot(snapshot_name);
  request.set_request_id(world_.scheduler().random().DrawBits());
  return request;
}

void ManagedSnapshotTracker::SendRequest(uint64_t request_id,
                                         ResultCallback<pb::CreateSnapshotReply> callback) {
  const auto reply = std::make_shared<pb::CreateSnapshotReply>();
  // The only copy can be destroyed before the reply, and before any sample.
  auto record_cut = [this, reply, layout = world_.GetVolumeRecord(volume_id_).layout()] {
    RecordHolders();
    const auto [entry, is_new] = holder_ids_.try_emplace(reply->description().snapshot_id());
    for (const pb::ReplicaLocation& replica : layout.replicas()) {
      if (is_new) entry->second.insert(replica.replica_id());
    }
  };
  world_.controller().StartOperation(
      "create " + MakeTrackedName(request_id),
      [reply,
       request = MakeRequest(MakeTrackedName(request_id))](const ControllerContext& context) -> absl::Status {
        SW_ASSIGN_OR_RETURN(const pb::admin::Snapshot snapshot, CreateSnapshot(context, request));
        reply->mutable_description()->set_snapshot_id(snapshot.snapshot_id());
        return absl::OkStatus();
      },
      [reply, record_cut = scope_.Bind(std::move(record_cut)),
       callback = std::make_shared<decltype(callback)>(std::move(callback))]() mutable {
        record_cut();
        (*callback)(*reply);
      });
}

bool ManagedSnapshotTracker::IsForfeited(ReplicaId replica_id) const {
  return world_.WasEverDamaged(replica_id) || lost_replica_ids_.contains(replica_id);
}

void ManagedSnapshotTracker::RecordHolders() {
  const pb::VolumeRecord& volume = world_.GetVolumeRecord(volume_id_);
  lost_replica_ids_.insert(volume.layout().lost_replica_ids().begin(),
                           volume.layout().lost_replica_ids().end());
  std::map<SnapshotId, std::set<ReplicaId>> current_ids;
  for (const SimulatedServer& server : world_.servers()) {
    for (const pb::ListReplicasReply listing = server.ListReplicas();
         const auto& stored : listing.replicas()) {
      for (const pb::SnapshotCopy& copy : stored.snapshots()) {
        if (stored.volume_id() == volume_id_ && IsCompleteCopy(copy))
          current_ids[copy.description().snapshot_id()].insert(stored.replica_id());
      }
    }
  }
  const auto is_forfeited = std::bind_front(&ManagedSnapshotTracker::IsForfeited, this);
  for (const auto& [snapshot_id, replica_ids] : current_ids) {
    holder_ids_[snapshot_id].insert(replica_ids.begin(), replica_ids.end());
    if (!std::ranges::all_of(replica_ids, is_forfeited))
      std::erase_if(holder_ids_[snapshot_id], is_forfeited);
  }
}

void ManagedSnapshotTracker::RepeatDeletions() {
  const pb::VolumeRecord volume = world_.GetVolumeRecord(volume_id_);
  RecordHolders();
  const std::vector<SnapshotId> kept_ids = ListSnapshots();
  for (const pb::SnapshotRecord& snapshot : volume.catalog().snapshots()) {
    const bool is_being_created = std::ranges::any_of(requests_, [&](const Request& request) {
      return !request.reply && MakeTrackedName(request.request_id) == snapshot.name();
    });
    if (!last_call_.expired() || is_being_created || std::ranges::count(kept_ids, snapshot.snapshot_id()) > 0)
      continue;
    pb::admin::SnapshotRequest request = MakeRequest(snapshot.name());
    if (snapshot.snapshot_id() != 0) {
      last_call_ = world_.controller().StartAdminCall(sidewinder::DeleteSnapshot, request);
    } else {
      // The command line repeats a call whose outcome is unknown.
      request.set_request_id(snapshot.request_id());
      last_call_ = world_.controller().StartAdminCall(CreateSnapshot, request);
    }
  }
}

void ManagedSnapshotTracker::CheckDurability() {
  RecordHolders();
  for (const SnapshotId snapshot_id : ListSnapshots()) {
    if (std::ranges::any_of(holder_ids_[snapshot_id], [this](ReplicaId id) { return IsForfeited(id); }))
      continue;
    CountRareBranch("world.snapshot_durability_checked");
    const auto is_recorded = [&] {
      return std::ranges::count(world_.GetVolumeRecord(volume_id_).catalog().snapshots(), snapshot_id,
                                &pb::SnapshotRecord::snapshot_id) > 0;
    };
    if (!world_.WaitUntil([&] { return is_recorded() && !ListHolders(snapshot_id).empty(); })) {
      world_.ReportViolation(fmt::format("snapshot lost: vol{} has no copy or no record of snapshot_id={}",
                                         volume_id_, snapshot_id));
    }
  }
}

absl::Status ManagedSnapshotTracker::RunRevert(SnapshotId snapshot_id,
                                               absl::FunctionRef<void()> inject_fault) {
  const auto get_catalog = [this] { return world_.GetVolumeRecord(volume_id_).catalog(); };
  std::weak_ptr<const void> call;
  const auto has_started = [&] {
    const pb::SnapshotCatalog catalog = get_catalog();
    const auto snapshot =
        std::ranges::find(catalog.snapshots(), snapshot_id, &pb::SnapshotRecord::snapshot_id);
    if (catalog.revert_snapshot_id() == 0 && call.expired() && snapshot != catalog.snapshots().end())
      call = world_.controller().StartAdminCall(RevertSnapshot, MakeRequest(snapshot->name()));
    return catalog.revert_snapshot_id() == snapshot_id;
  };
  if (!world_.WaitUntil(has_started)) return absl::DeadlineExceededError("the controller refuses the revert");
  const auto has_ended = [&] {
    inject_fault();
    return get_catalog().revert_snapshot_id() == 0;
  };
  return world_.WaitUntil(has_ended, kRevertTimeout)
             ? absl::OkStatus()
             : absl::DeadlineExceededError(get_catalog().revert_error());
}

}  // namespace sidewinder
