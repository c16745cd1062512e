#include "policy/restore_progress.h"

#include <fmt/format.h>

#include "protocol/replica_label.h"

namespace sidewinder {
namespace {

// A full list stands for every server.
constexpr int kMaxSkippedServerCount = 512;

// One list is not enough, since its server may have been cut off when the list changed.
bool HasWitnessMajority(const Topology& topology) {
  const size_t witness_count = std::ranges::count_if(topology.servers, [&](const auto& entry) {
    return entry.second->witness_restore_id() == topology.cluster.restore_id();
  });
  return 2 * witness_count > topology.servers.size();
}

bool IsServerSearched(const pb::ServerRecord& server, const pb::ClusterRecord& cluster) {
  if (!server.has_search()) return cluster.searched_restore_id() == cluster.restore_id();
  // A stored report keeps the id of a disk that is not mounted.
  const auto is_searched = [&](const pb::DiskReport& disk) {
    const bool is_mounted =
        disk.state() == pb::DiskReport::UP || disk.state() == pb::DiskReport::STALLED || disk.is_read_only();
    return !is_mounted || disk.disk_id() == 0 || ContainsId(server.search().disk_ids(), disk.disk_id());
  };
  return server.search().restore_id() == cluster.restore_id() &&
         std::ranges::all_of(server.report().disks(), is_searched);
}

}  // namespace

std::vector<std::string> ListUnsearchedServers(const Topology& topology) {
  std::vector<std::string> names;
  if (topology.cluster.restore_id() == 0) return names;
  for (const auto& [name, server] : topology.servers) {
    if (!IsServerSearched(*server, topology.cluster) &&
        (topology.IsServerUp(name) || !topology.IsLossCurrent(*server)))
      names.push_back(name);
  }
  return names;
}

bool IsSearchPending(const Topology& topology) {
  return topology.cluster.searched_restore_id() != topology.cluster.restore_id() ||
         !ListUnsearchedServers(topology).empty();
}

absl::Status CheckSearchEnded(const Topology& topology) {
  if (!IsSearchPending(topology)) return absl::OkStatus();
  return absl::UnavailableError(
      "etcd was restored, and may lack volumes until every server has answered or is declared lost; see "
      "`sidewinder status`");
}

absl::Status MakeUnknownVolumeError(const Topology& topology, const std::string& name) {
  return IsSearchPending(topology) ? CheckSearchEnded(topology) : MakeNotFoundError("volume", name);
}

void RecordSearch(pb::ServerRecord& server, const pb::ServerReport& report, uint64_t restore_id) {
  pb::ServerRecord::Search& search = *server.mutable_search();
  if (search.restore_id() > restore_id) return;
  if (search.restore_id() < restore_id) search.clear_disk_ids();
  search.set_restore_id(restore_id);
  for (const pb::DiskReport& disk : report.disks())
    SetIdPresent(*search.mutable_disk_ids(), disk.disk_id(), disk.disk_id() != 0);
}

void ApplyHeartbeatToSearch(pb::ServerRecord& server, const pb::ServerReport& report,
                            const pb::ServerList& list, const pb::ClusterRecord& cluster) {
  // A record without `search` would count as searched once a search that has overlooked it ends.
  const bool had_search = server.has_search();
  server.mutable_search();
  if (cluster.restore_id() == 0) return;
  if (list.has_outlived_restore() ||
      (list.outlived_term_id() != 0 && list.outlived_term_id() < cluster.restore_id()))
    server.set_witness_restore_id(cluster.restore_id());
  // A new record has no disks yet, and an earlier release stored only that the whole search had ended.
  if (!had_search && cluster.searched_restore_id() == cluster.restore_id())
    RecordSearch(server, server.report(), cluster.restore_id());
  for (const pb::DiskReport& disk : report.disks()) {
    if (disk.state() == pb::DiskReport::UP && disk.replica_count() == 0)
      SetIdPresent(*server.mutable_search()->mutable_disk_ids(), disk.disk_id(), true);
  }
}

pb::ServerList MakeServerList(const Topology& topology, const pb::ServerList& held_list,
                              const pb::EtcdPosition& position, bool is_position_lost) {
  pb::ServerList list;
  for (const auto& [name, server] : topology.servers) list.add_names(name);
  *list.mutable_skipped_servers() = topology.cluster.skipped_servers();
  list.set_is_complete(topology.cluster.searched_restore_id() == topology.cluster.restore_id());
  list.set_has_outlived_restore(held_list.has_outlived_restore() ||
                                (held_list.is_complete() && is_position_lost));
  list.set_outlived_term_id(held_list.outlived_term_id());
  if (list.outlived_term_id() == 0 && held_list.is_complete() &&
      position.term_id() < topology.cluster.restart_term_id())
    list.set_outlived_term_id(position.term_id());
  return list;
}

bool AreAllServersKnown(const Topology& topology) {
  return topology.cluster.confirmed_restore_id() == topology.cluster.restore_id() ||
         HasWitnessMajority(topology);
}

pb::SkippedServer MakeSkippedServer(const std::string& server, uint64_t generation) {
  pb::SkippedServer skipped;
  skipped.set_server_hash(HashServerName(server));
  skipped.set_generation(generation);
  return skipped;
}

bool IsServerListedAsSkipped(const pb::ClusterRecord& cluster, const pb::SkippedServer& skipped) {
  return cluster.skipped_servers_size() >= kMaxSkippedServerCount ||
         std::ranges::any_of(cluster.skipped_servers(), [&](const pb::SkippedServer& entry) {
           return entry.server_hash() == skipped.server_hash() && entry.generation() >= skipped.generation();
         });
}

void AddSkippedServer(pb::ClusterRecord& cluster, const pb::SkippedServer& skipped) {
  if (IsServerListedAsSkipped(cluster, skipped)) return;
  auto& entries = *cluster.mutable_skipped_servers();
  const auto entry = std::ranges::find(entries, skipped.server_hash(), &pb::SkippedServer::server_hash);
  (entry == entries.end() ? *entries.Add() : *entry) = skipped;
}

std::vector<pb::SkippedServer> FindUnlistedSkippedServers(const FleetSnapshot& fleet,
                                                          uint64_t unix_milliseconds) {
  std::vector<pb::SkippedServer> entries;
  for (const SharedVolume& volume : fleet.volumes) {
    if (volume->layout().lost_replica_ids().empty()) continue;
    for (const pb::ReplicaLocation* replica : ListStoredReplicas(*volume)) {
      if (ContainsId(volume->layout().lost_replica_ids(), replica->replica_id()) &&
          !IsServerListedAsSkipped(fleet.topology.cluster, MakeSkippedServer(replica->server(), 0)))
        entries.push_back(
            MakeSkippedServer(replica->server(), std::max(volume->generation(), unix_milliseconds)));
    }
  }
  return entries;
}

bool MayServerHaveBeenSkipped(const Topology& topology, const std::string& server,
                              const pb::VolumeRecord& volume, uint64_t generation) {
  const pb::ClusterRecord& cluster = topology.cluster;
  const bool is_history_intact =
      generation == volume.generation() && cluster.restart_term_id() == 0 && !cluster.has_lost_history();
  return !(is_history_intact || HasWitnessMajority(topology)) ||
         IsServerListedAsSkipped(cluster, MakeSkippedServer(server, generation));
}

pb::VolumeRecord::Recovery& EditRecovery(pb::VolumeRecord& volume, uint64_t restore_id) {
  if (volume.recovery().restore_id() != restore_id) volume.clear_recovery();
  volume.mutable_recovery()->set_restore_id(restore_id);
  return *volume.mutable_recovery();
}

bool MayAwaitServer(const pb::VolumeRecord& volume, const Topology& topology, const std::string& server) {
  if (topology.IsVerified(volume)) return false;
  const pb::VolumeRecord::Recovery& recovery = volume.recovery();
  const auto awaits = [&](uint32_t hash) {
    return std::ranges::count(recovery.awaited_server_hashes(), hash) > 0;
  };
  const bool is_assessed =
      recovery.restore_id() == topology.cluster.restore_id() && !recovery.wait_reason().empty();
  return is_assessed ? awaits(HashServerName(server)) || awaits(0) : !topology.IsServerUp(server);
}

void AbandonServer(pb::VolumeRecord& volume, const std::string& server, uint64_t restore_id) {
  pb::VolumeRecord::Recovery& recovery = EditRecovery(volume, restore_id);
  if (std::ranges::count(recovery.lost_server_hashes(), HashServerName(server)) == 0)
    recovery.add_lost_server_hashes(HashServerName(server));
}

}  // namespace sidewinder
