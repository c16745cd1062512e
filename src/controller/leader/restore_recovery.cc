#include "controller/leader/restore_recovery.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "base/units.h"
#include "controller/operations/access_operations.h"
#include "policy/restore.h"
#include "service/parallel.h"

namespace sidewinder {
namespace {

FleetInventory CollectInventory(const ControllerContext& context, const Topology& topology) {
  FleetInventory inventory;
  std::mutex mutex;
  const std::vector servers(topology.servers.begin(), topology.servers.end());
  RunInParallel(servers.size(), NodeClient::kFanOut, [&](size_t index) {
    const absl::StatusOr<ServerInventory> listing = context.nodes.ListReplicas(servers[index].first);
    const std::lock_guard lock(mutex);
    if (listing.ok())
      inventory.AddServer(servers[index].second->registration(), listing->report, listing->replicas);
  });
  for (const auto& [host, status] : CollectProvenAttachments(context, topology))
    inventory.AddHost(host, status);
  return inventory;
}

absl::Status VerifyStoredVolume(const ControllerContext& context, const FleetInventory& inventory,
                                const Topology& topology, const std::string& name) {
  const auto verify = [&](Transaction& transaction) {
    if (!transaction.value.has_volume() || topology.IsVerified(transaction.value.volume()))
      return absl::OkStatus();
    if (inventory.WasDeleted(transaction.value.volume(), topology)) {
      transaction.value.clear_record();
      transaction.events.push_back(
          MakeEvent({.kind = "volume_deleted", .volume = name, .detail = "after the snapshot of etcd"}));
      return absl::OkStatus();
    }
    return inventory.VerifyVolume(*transaction.value.mutable_volume(), topology, GetUnixMilliseconds());
  };
  return context.store.UpdateValue(MakeVolumeKey(name), verify).status();
}

pb::VolumeRecord AppendIdToName(pb::VolumeRecord volume) {
  pb::VolumeLayout& layout = *volume.mutable_layout();
  const std::string suffix = fmt::format("-{:016x}", layout.volume_id());
  layout.set_name(layout.name().substr(0, kMaxNameLength - suffix.size()) + suffix);
  return volume;
}

// Stores `volume` under its name, and renames a predecessor in the same transaction. Returns false if another
// volume keeps the name.
absl::StatusOr<bool> ClaimName(const ControllerContext& context, const FleetInventory& inventory,
                               const pb::VolumeRecord& volume) {
  const pb::VolumeLayout& layout = volume.layout();
  const auto store = [&](Transaction& transaction) {
    const pb::VolumeRecord& stored = transaction.value.volume();
    if (stored.layout().volume_id() == layout.volume_id()) return absl::OkStatus();
    if (transaction.value.has_volume()) {
      pb::VolumeRecord renamed = AppendIdToName(stored);
      const auto is_new_name_unused = [&](const FleetIndex& index) {
        return index.FindVolumeByName(renamed.layout().name()) == nullptr;
      };
      // A verified volume may have been attached since the inventory.
      const bool takes_name = stored.restore_id() < context.cache.GetRestoreId() &&
                              inventory.IsSuccessor(layout.volume_id(), stored.layout().volume_id()) &&
                              context.cache.ReadIndex(is_new_name_unused);
      if (!takes_name) return absl::OkStatus();
      transaction.renamed_volume = std::move(renamed);
    }
    *transaction.value.mutable_volume() = volume;
    transaction.events.push_back(MakeEvent({.kind = "volume_recovered", .volume = layout.name()}));
    return absl::OkStatus();
  };
  SW_ASSIGN_OR_RETURN(const pb::StoredValue value,
                      context.store.UpdateValue(MakeVolumeKey(layout.name()), store));
  return value.volume().layout().volume_id() == layout.volume_id();
}

// Of two volumes with one name, the earlier gets its id appended.
absl::Status StoreUnknownVolume(const ControllerContext& context, const FleetInventory& inventory,
                                pb::VolumeRecord volume) {
  volume.set_created_unix_milliseconds(GetUnixMilliseconds());
  SW_ASSIGN_OR_RETURN(const bool is_stored, ClaimName(context, inventory, volume));
  return is_stored ? absl::OkStatus() : ClaimName(context, inventory, AppendIdToName(volume)).status();
}

// The new records are not verified; the next recovery does that.
absl::Status RecoverUnknownVolumes(const ControllerContext& context, const FleetInventory& inventory,
                                   const Topology& topology, const std::set<VolumeId>& known_volume_ids) {
  SW_RETURN_IF_ERROR(RunForEach(inventory.ListUnknownVolumes(known_volume_ids, topology), NodeClient::kFanOut,
                                std::bind_front(StoreUnknownVolume, context, std::cref(inventory))));
  if (!inventory.IsComplete(topology)) return absl::OkStatus();
  const auto store_search = [&](Transaction& transaction) {
    transaction.value.mutable_cluster()->set_searched_restore_id(topology.cluster.restore_id());
    return absl::OkStatus();
  };
  return context.store.UpdateValue(MakeClusterKey(), store_search).status();
}

bool NeedsSearch(const pb::ClusterRecord& cluster) {
  return cluster.searched_restore_id() != cluster.restore_id();
}

}  // namespace

bool NeedsRestoreRecovery(const FleetSnapshot& fleet) {
  const auto is_verified = [&](const SharedVolume& volume) { return fleet.topology.IsVerified(*volume); };
  return NeedsSearch(fleet.topology.cluster) || !std::ranges::all_of(fleet.volumes, is_verified);
}

absl::Status RecoverFromRestore(const ControllerContext& context) {
  // Taken before the inventory, so that a volume which is deleted meanwhile still counts as known.
  std::set<VolumeId> known_volume_ids;
  FleetSnapshot fleet = context.cache.ReadIndex([&](const FleetIndex& index) {
    for (const auto& [key, tombstone] : index.tombstones()) known_volume_ids.insert(tombstone->volume_id());
    return index.TakeSnapshot();
  });
  for (const SharedVolume& volume : fleet.volumes) known_volume_ids.insert(volume->layout().volume_id());
  const Topology& topology = fleet.topology;
  const FleetInventory inventory = CollectInventory(context, topology);

  std::erase_if(fleet.volumes, [&](const SharedVolume& volume) { return topology.IsVerified(*volume); });
  absl::Status status;
  if (NeedsSearch(topology.cluster)) {
    status.Update(RecoverUnknownVolumes(context, inventory, topology, known_volume_ids));
  }
  status.Update(RunForEach(fleet.volumes, NodeClient::kFanOut, [&](const SharedVolume& volume) {
    const LabelUpdate update = inventory.PlanLabelUpdate(*volume, topology);
    for (const auto& replica : update.replicas)
      SW_RETURN_IF_ERROR(context.nodes.SetReplicaLabel(update.layout, replica));
    return VerifyStoredVolume(context, inventory, topology, volume->layout().name());
  }));
  return status;
}

}  // namespace sidewinder
