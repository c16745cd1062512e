#include "policy/server_monitor.h"

#include "absl/container/flat_hash_set.h"
#include "policy/outage_tracker.h"

namespace sidewinder {
namespace {

// A disk flaps after this many outages in the window, if they sum to kFlappingDelayCount. A few reboots in a
// row stay below that. The other three are multiples of `rebuild_delay`.
constexpr size_t kMinOutageCount = 5;
constexpr int kFlappingDelayCount = 2;
constexpr int kOutageWindowDelayCount = 12;
constexpr double kMinOutageDelayCount = 0.1;  // A shorter outage still costs ejections and resyncs.
// An emptied server has no host left that could show its recovery.
constexpr Duration kUnreachableLifetime = 1h;

// The hosts that have shown whether they reach one server.
struct HostEvidence {
  absl::flat_hash_set<std::string_view> failing_hosts;
  absl::flat_hash_set<std::string_view> working_hosts;
};
using HostEvidenceByServer = absl::flat_hash_map<std::string_view, HostEvidence>;

// Covers only the servers that are flagged, or that some host cannot reach.
HostEvidenceByServer CollectHostEvidence(const FleetSnapshot& fleet) {
  const Topology& topology = fleet.topology;
  HostEvidenceByServer evidence;
  for (const auto& [name, server] : topology.servers) {
    if (server->is_unreachable_from_hosts()) evidence.try_emplace(name);
  }
  const auto visit_reports = [&](auto matches, auto visit) {
    for (const SharedVolume& volume : fleet.volumes) {
      for (const pb::AttachmentStatus::Replica& report : volume->status().replicas()) {
        const pb::ReplicaLocation* replica =
            matches(report) ? FindReplica(*volume, report.replica_id()) : nullptr;
        if (replica != nullptr) visit(*volume, *replica);
      }
    }
  };
  visit_reports(std::mem_fn(&pb::AttachmentStatus::Replica::is_unreachable),
                [&](const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica) {
                  if (topology.IsHostUp(volume.owner_host()) &&
                      topology.GetReplicaCondition(volume, replica) == ReplicaCondition::kAvailable)
                    evidence[replica.server()].failing_hosts.insert(volume.owner_host());
                });
  if (evidence.empty()) return evidence;
  visit_reports([](const auto& report) { return report.state() == pb::AttachmentStatus::Replica::IN_SYNC; },
                [&](const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica) {
                  const auto entry = evidence.find(replica.server());
                  if (entry != evidence.end() && topology.IsHostUp(volume.owner_host()))
                    entry->second.working_hosts.insert(volume.owner_host());
                });
  return evidence;
}

}  // namespace

void ApplyServerSuspicion(pb::ServerRecord& server, const ServerSuspicion& suspicion) {
  server.mutable_flapping_disk_ids()->Assign(suspicion.flapping_disk_ids.begin(),
                                             suspicion.flapping_disk_ids.end());
  server.set_is_unreachable_from_hosts(suspicion.is_unreachable_from_hosts);
}

std::vector<ServerSuspicion> ServerMonitor::ObserveFleet(const FleetSnapshot& fleet,
                                                         MonotonicTime current_time) {
  const Topology& topology = fleet.topology;
  absl::erase_if(histories_, [&](const auto& entry) { return !topology.servers.contains(entry.first); });
  HostEvidenceByServer evidence = CollectHostEvidence(fleet);
  const bool has_shared_cause = AreRebuildsSuspended(topology, policy_);
  std::vector<ServerSuspicion> changes;
  for (const auto& [name, server] : topology.servers) {
    const ServerSuspicion stored{name,
                                 {server->flapping_disk_ids().begin(), server->flapping_disk_ids().end()},
                                 server->is_unreachable_from_hosts()};
    const auto [entry, is_new] = histories_.try_emplace(name);
    ServerHistory& history = entry->second;
    if (is_new) {
      for (const DiskId disk_id : stored.flapping_disk_ids)
        history.disks[disk_id].outages.push_back({current_time, current_time});
      if (stored.is_unreachable_from_hosts) history.unreachable_time = current_time;
    }
    const HostEvidence& hosts = evidence[name];
    if (!hosts.failing_hosts.empty() && hosts.failing_hosts.size() >= hosts.working_hosts.size()) {
      history.unreachable_time = current_time;
    } else if (!hosts.working_hosts.empty() ||
               current_time - history.unreachable_time.value_or(current_time) >= kUnreachableLifetime) {
      history.unreachable_time.reset();
    }
    ServerSuspicion suspicion{
        name,
        ObserveDisks(*server, topology, has_shared_cause || server->has_maintenance(), current_time, history),
        history.unreachable_time.has_value()};
    if (suspicion != stored) changes.push_back(std::move(suspicion));
  }
  return changes;
}

// Returns the disks that flap. One stays flagged until a whole window has passed without an outage.
std::vector<DiskId> ServerMonitor::ObserveDisks(const pb::ServerRecord& server, const Topology& topology,
                                                bool is_outage_excused, MonotonicTime current_time,
                                                ServerHistory& history) const {
  const bool is_up = topology.IsServerUp(server.registration().name());
  auto previous_disks = std::exchange(history.disks, {});
  std::vector<DiskId> flapping_ids;
  for (const pb::DiskReport& report : server.report().disks()) {
    const bool is_unavailable = !is_outage_excused && (!is_up || report.state() != pb::DiskReport::UP);
    if (!is_unavailable && !previous_disks.contains(report.disk_id())) continue;
    DiskHistory disk = std::move(previous_disks[report.disk_id()]);
    if (is_unavailable && !disk.is_unavailable) disk.outages.push_back({current_time, current_time});
    if (is_unavailable) disk.outages.back().end_time = current_time;
    disk.is_unavailable = is_unavailable;
    std::erase_if(disk.outages, [&](const Outage& outage) {
      return current_time - outage.end_time > kOutageWindowDelayCount * policy_.rebuild_delay;
    });
    if (disk.outages.empty() || report.disk_id() == 0) continue;
    if (IsFlapping(disk) || ContainsId(server.flapping_disk_ids(), report.disk_id()))
      flapping_ids.push_back(report.disk_id());
    history.disks[report.disk_id()] = std::move(disk);
  }
  return flapping_ids;
}

bool ServerMonitor::IsFlapping(const DiskHistory& disk) const {
  double delay_count = 0;
  for (const Outage& outage : disk.outages) {
    delay_count += std::max(ToSeconds(outage.end_time - outage.start_time) / ToSeconds(policy_.rebuild_delay),
                            kMinOutageDelayCount);
  }
  return disk.outages.size() >= kMinOutageCount && delay_count >= kFlappingDelayCount;
}

}  // namespace sidewinder
