#include "controller/leader/restore_recovery.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "base/units.h"
#include "controller/operations/restore_operations.h"
#include "policy/etcd_history.h"
#include "policy/layout_changes.h"
#include "policy/restore.h"
#include "policy/restore_progress.h"
#include "policy/restored_layout.h"
#include "protocol/messages.h"
#include "protocol/replica_label.h"
#include "service/parallel.h"

namespace sidewinder {
namespace {

// A volume keeps its clean flag only beside a disk that is reported as failed. An idle disk is tested rarely,
// and counts as failed only after 2 s of errors.
void WaitForFailingDisks(const ControllerContext& context, const std::string& server,
                         const pb::GetServerReportRequest& probe) {
  constexpr Duration kFailureReportDelay = 2500ms;
  const absl::StatusOr<pb::ServerReport> report = context.nodes.GetServerReport(server, probe);
  const auto is_failing = [&](const pb::DiskReport& disk) {
    return disk.state() == pb::DiskReport::STALLED && disk.device_errors_total() > 0 &&
           ContainsId(probe.probed_disk_ids(), disk.disk_id());
  };
  if (report.ok() && std::ranges::any_of(report->disks(), is_failing)) SleepFor(kFailureReportDelay);
}

FleetInventory CollectInventory(const ControllerContext& context, const Topology& topology,
                                const std::vector<SharedVolume>& unverified_volumes) {
  std::map<std::string, pb::GetServerReportRequest> probes;
  for (const SharedVolume& volume : unverified_volumes) {
    for (const pb::ReplicaLocation& replica : volume->layout().replicas()) {
      if (volume->clean() && topology.IsServerUp(replica.server()))
        SetIdPresent(*probes[replica.server()].mutable_probed_disk_ids(), replica.disk_id(), true);
    }
  }
  FleetInventory inventory(context.access.UsesGrants());
  std::mutex mutex;
  const std::vector servers(topology.servers.begin(), topology.servers.end());
  RunInParallel(servers.size(), NodeClient::kFanOut, [&](size_t index) {
    const std::string& server = servers[index].first;
    if (probes.contains(server)) WaitForFailingDisks(context, server, probes.at(server));
    const absl::StatusOr<ServerInventory> listing = context.nodes.ListReplicas(server);
    const std::lock_guard lock(mutex);
    if (listing.ok())
      inventory.AddServer(servers[index].second->registration(), listing->report, listing->replicas);
  });
  const std::vector hosts(topology.hosts.begin(), topology.hosts.end());
  RunInParallel(hosts.size(), NodeClient::kFanOut, [&](size_t index) {
    const std::string& host = hosts[index].first;
    const absl::StatusOr<pb::HostStatus> status = context.nodes.GetHostStatusWithGrants(host);
    if (!status.ok()) return;
    const std::vector<pb::AccessGrant> grants = context.access.VerifyGrants(host, *status);
    const std::lock_guard lock(mutex);
    inventory.AddHost(host, *status, grants);
  });
  return inventory;
}

// With revision 0, a label changes nothing but the size of the stored one.
absl::Status WriteLabelSizes(const ControllerContext& context, LabelUpdate update) {
  absl::Status status;
  update.layout.clear_revision();
  for (const pb::ReplicaLocation& replica : update.replicas) {
    update.layout.clear_replicas();
    *update.layout.add_replicas() = replica;
    status.Update(context.nodes.SetReplicaLabel(update.layout, replica));
  }
  return status;
}

absl::Status VerifyStoredVolume(const ControllerContext& context, const FleetInventory& inventory,
                                const Topology& topology, const SharedVolume& cached) {
  const std::string& name = cached->layout().name();
  absl::Status status = WriteLabelSizes(context, inventory.PlanLabelUpdate(*cached));
  const auto verify = [&](Transaction& transaction) {
    // The inventory is older than a volume that was verified meanwhile, even if it is unverified again.
    const pb::VolumeRecord& stored = transaction.value.volume();
    if (stored.layout().volume_id() != cached->layout().volume_id() || topology.IsVerified(stored) ||
        stored.layout().revision() != cached->layout().revision() ||
        stored.recovery().restore_id() > topology.cluster.restore_id())
      return absl::OkStatus();
    if (inventory.WasDeleted(stored, topology)) {
      transaction.value.clear_record();
      transaction.events.push_back(
          MakeEvent({.kind = "volume_deleted", .volume = name, .detail = "after the snapshot of etcd"}));
    } else {
      // The record states the reason of a failure.
      inventory.VerifyVolume(*transaction.value.mutable_volume(), topology, GetUnixMilliseconds())
          .IgnoreError();
    }
    return absl::OkStatus();
  };
  status.Update(context.store.UpdateValue(MakeVolumeKey(name), verify).status());
  return status;
}

absl::Status KeepLateReplicas(const ControllerContext& context, const FleetInventory& inventory,
                              const Topology& topology, const SharedVolume& cached) {
  std::vector<LateReplica> replicas = inventory.ListLateReplicas(*cached, topology);
  std::erase_if(replicas, [&](const LateReplica& replica) {
    const std::string key = MakeTombstoneKey(MakeTombstone(cached->layout().volume_id(), replica.location));
    return context.cache.ReadIndex([&](const FleetIndex& index) { return index.tombstones().contains(key); });
  });
  if (replicas.empty()) return absl::OkStatus();
  const auto is_lost = [&](const LateReplica& replica) {
    return ContainsId(cached->layout().lost_replica_ids(), replica.location.replica_id());
  };
  // Until an owner has reported, another verification can still adopt them.
  if (!IsFromOwner(cached->membership()) && !std::ranges::all_of(replicas, is_lost))
    return RevokeVerification(context, cached->layout());
  const auto keep = [&](pb::VolumeRecord& volume, Transaction&) {
    for (const LateReplica& replica : replicas) {
      if (replica.is_lost) KeepLostReplica(volume, replica.location);
      if (IsReplicaStored(volume, replica.location.replica_id())) continue;
      *volume.add_removed_stale_replicas() = replica.location;
      SetIdPresent(*volume.mutable_unlisted_replica_ids(), replica.location.replica_id(), true);
    }
    RaiseLayoutRevision(volume, GetUnixMilliseconds());
    return absl::OkStatus();
  };
  return context.store.UpdateVolume(cached->layout(), keep).status();
}

pb::VolumeRecord AppendIdToName(pb::VolumeRecord volume) {
  pb::VolumeLayout& layout = *volume.mutable_layout();
  const std::string suffix = fmt::format("-{:016x}", layout.volume_id());
  layout.set_name(layout.name().substr(0, kMaxNameLength - suffix.size()) + suffix);
  return volume;
}

bool WasCreatedSinceRestore(const pb::VolumeRecord& volume, int64_t create_revision,
                            const Topology& topology) {
  if (volume.restore_id() < topology.cluster.restore_id()) return false;
  const auto& terms = topology.cluster.terms();
  const auto term = std::ranges::find(terms, topology.cluster.restore_id(), &pb::ClusterRecord::Term::id);
  return term == terms.end() || create_revision == 0 ||
         (!volume.has_recovered_position() && create_revision > term->start_revision());
}

// Stores `volume` under its name, and renames a predecessor in the same transaction. Returns false if another
// volume keeps the name.
absl::StatusOr<bool> ClaimName(const ControllerContext& context, const FleetInventory& inventory,
                               const Topology& topology, const pb::VolumeRecord& volume) {
  const pb::VolumeLayout& layout = volume.layout();
  const auto store = [&](Transaction& transaction) {
    const pb::VolumeRecord& stored = transaction.value.volume();
    if (stored.layout().volume_id() == layout.volume_id()) return absl::OkStatus();
    if (transaction.value.has_volume()) {
      pb::VolumeRecord renamed = AppendIdToName(stored);
      const auto is_new_name_unused = [&](const FleetIndex& index) {
        return index.FindVolumeByName(renamed.layout().name()) == nullptr;
      };
      const int64_t create_revision = context.cache.GetCreateRevision(MakeVolumeKey(layout.name()));
      const bool takes_name = !WasCreatedSinceRestore(stored, create_revision, topology) &&
                              (inventory.WasDeleted(stored, topology) ||
                               inventory.IsSuccessor(volume, stored, create_revision, topology)) &&
                              context.cache.ReadIndex(is_new_name_unused);
      if (!takes_name) return absl::OkStatus();
      transaction.renamed_volume = std::move(renamed);
    }
    *transaction.value.mutable_volume() = volume;
    transaction.value.mutable_volume()->set_created_unix_milliseconds(GetUnixMilliseconds());
    transaction.events.push_back(MakeEvent({.kind = "volume_recovered", .volume = layout.name()}));
    return absl::OkStatus();
  };
  SW_ASSIGN_OR_RETURN(const pb::StoredValue value,
                      context.store.UpdateValue(MakeVolumeKey(layout.name()), store));
  return value.volume().layout().volume_id() == layout.volume_id();
}

// Of two volumes with one name, one gets its id appended.
absl::Status StoreUnknownVolume(const ControllerContext& context, const FleetInventory& inventory,
                                const Topology& topology, const pb::VolumeRecord& volume) {
  SW_ASSIGN_OR_RETURN(const bool is_stored, ClaimName(context, inventory, topology, volume));
  return is_stored ? absl::OkStatus()
                   : ClaimName(context, inventory, topology, AppendIdToName(volume)).status();
}

// True if etcd has the event of the deletion of `volume`, or once had the volume. Before a restore is
// noticed, a few writes can reuse lost revisions, so a recent position does not prove that.
bool IsDeletionInHistory(const FleetIndex& index, const std::set<std::string>& deletion_details,
                         const pb::VolumeRecord& volume) {
  constexpr int64_t kMaxReusedRevisionCount = 1000;
  pb::EtcdPosition position = volume.recovered_position();
  position.set_revision(position.revision() + kMaxReusedRevisionCount);
  return deletion_details.contains(DescribeDeletedVolume(volume.layout().volume_id())) ||
         (position.term_id() != 0 && !IsPositionLost(position, index.topology().cluster, INT64_MAX));
}

absl::Status RecordSearchedServer(const ControllerContext& context, const FleetInventory& inventory,
                                  uint64_t restore_id, const std::string& name) {
  const auto store = [&](pb::ServerRecord& server, Transaction&) {
    server.mutable_search();  // A lost server is searched when it returns.
    if (const pb::ServerReport* report = inventory.FindListedServer(name))
      RecordSearch(server, *report, restore_id);
    return absl::OkStatus();
  };
  return context.store.UpdateServer(name, store).status();
}

// Such a server may hold other volumes too.
bool IsUnregisteredServerAwaited(const FleetSnapshot& fleet) {
  std::set<uint32_t> server_hashes = {0};
  for (const auto& [name, server] : fleet.topology.servers) server_hashes.insert(HashServerName(name));
  return std::ranges::any_of(fleet.volumes, [&](const SharedVolume& volume) {
    return std::ranges::any_of(volume->recovery().awaited_server_hashes(),
                               [&](uint32_t hash) { return !server_hashes.contains(hash); });
  });
}

absl::Status RecordSearchProgress(const ControllerContext& context, const FleetInventory& inventory,
                                  const Topology& topology) {
  const uint64_t restore_id = topology.cluster.restore_id();
  const auto store_end = [&](bool has_ended) {
    const auto store = [&](Transaction& transaction) {
      pb::ClusterRecord& cluster = *transaction.value.mutable_cluster();
      if (cluster.restore_id() == restore_id) cluster.set_searched_restore_id(has_ended ? restore_id : 0);
      return absl::OkStatus();
    };
    return context.store.UpdateValue(MakeClusterKey(), store).status();
  };
  const bool awaits_server = IsUnregisteredServerAwaited(context.cache.TakeSnapshot());
  if (awaits_server) SW_RETURN_IF_ERROR(store_end(false));
  std::vector<std::string> servers;
  for (const auto& [name, server] : topology.servers) servers.push_back(name);
  SW_RETURN_IF_ERROR(
      RunForEach(servers, NodeClient::kFanOut,
                 std::bind_front(RecordSearchedServer, context, std::cref(inventory), restore_id)));
  const bool has_ended =
      !awaits_server && !servers.empty() && ListUnsearchedServers(context.cache.CopyTopology()).empty();
  return has_ended ? store_end(true) : absl::OkStatus();
}

}  // namespace

absl::Status RecoverFromRestore(const ControllerContext& context) {
  // Taken before the inventory, so that a volume which is deleted meanwhile still counts as known.
  std::set<VolumeId> known_volume_ids;
  const FleetSnapshot fleet = context.cache.ReadIndex([&](const FleetIndex& index) {
    for (const auto& [key, tombstone] : index.tombstones()) known_volume_ids.insert(tombstone->volume_id());
    return index.TakeSnapshot();
  });
  const Topology& topology = fleet.topology;
  std::vector<SharedVolume> verified_volumes;
  std::vector<SharedVolume> unverified_volumes;
  for (const SharedVolume& volume : fleet.volumes) {
    known_volume_ids.insert(volume->layout().volume_id());
    (topology.IsVerified(*volume) ? verified_volumes : unverified_volumes).push_back(volume);
  }
  const FleetInventory inventory = CollectInventory(context, topology, unverified_volumes);
  const auto run_for_each = [&](const auto& items, const auto& function) {
    return RunForEach(items, NodeClient::kFanOut,
                      [&](const auto& item) { return function(context, inventory, topology, item); });
  };
  if (!IsSearchPending(topology)) return run_for_each(unverified_volumes, VerifyStoredVolume);

  std::vector<pb::VolumeRecord> unknown_volumes = inventory.ListUnknownVolumes(known_volume_ids, topology);
  context.cache.ReadIndex([&](const FleetIndex& index) {
    const std::set<std::string> deletion_details = ListDeletionDetails(index);
    std::erase_if(unknown_volumes,
                  std::bind_front(IsDeletionInHistory, std::cref(index), std::cref(deletion_details)));
  });
  absl::Status search_status = run_for_each(unknown_volumes, StoreUnknownVolume);
  search_status.Update(run_for_each(verified_volumes, KeepLateReplicas));
  for (const pb::VolumeRecord& volume : unknown_volumes)
    unverified_volumes.push_back(std::make_shared<pb::VolumeRecord>(volume));
  absl::Status status = run_for_each(unverified_volumes, VerifyStoredVolume);
  status.Update(search_status.ok() ? RecordSearchProgress(context, inventory, topology) : search_status);
  return status;
}

}  // namespace sidewinder
