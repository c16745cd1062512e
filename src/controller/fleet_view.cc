#include "controller/fleet_view.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "base/units.h"
#include "controller/controller_session.h"
#include "policy/clone_parents.h"
#include "policy/cluster_health.h"
#include "policy/owner_suspension.h"
#include "policy/redundancy.h"
#include "policy/restore_progress.h"
#include "policy/server_record.h"
#include "policy/traffic.h"
#include "protocol/messages.h"
#include "service/parallel.h"

namespace sidewinder {
namespace {

namespace admin = pb::admin;

// No call to a node starts later than this after the first.
constexpr Duration kFanOutTimeout = 3s;
constexpr Duration kMaxPresenceWait = 4s;
constexpr Duration kPresencePollInterval = 20ms;
// Four heartbeat intervals of 5,000 hosts.
constexpr Duration kMaxHeartbeatExpiryWait = 20s;
constexpr Duration kHeartbeatExpiryPollInterval = 200ms;

bool MatchesFilter(const std::string& filter, const std::string& value) {
  return filter.empty() || filter == value;
}

bool MatchesRecordFilters(const admin::ListVolumesRequest& request, const pb::VolumeRecord& volume) {
  const auto matches_location = [&](const pb::ReplicaLocation& replica) {
    return replica.server() == request.server() &&
           (!request.has_disk() || replica.disk_index() == request.disk());
  };
  const std::string& name = volume.layout().name();
  return name.starts_with(request.name_prefix()) &&
         (!IsHiddenVolume(volume) || request.name_prefix().starts_with(kCopyVolumePrefix) ||
          IsExportVolumeName(request.name_prefix())) &&
         name.find(request.name_substring()) != std::string::npos &&
         (MatchesFilter(request.host(), volume.owner_host()) || request.host() == GetSuspendedHost(volume)) &&
         (request.server().empty() || std::ranges::any_of(volume.layout().replicas(), matches_location));
}

absl::Status MakeOutdatedCacheError(const char* kind, const std::string& name) {
  return absl::UnavailableError(
      fmt::format("etcd does not answer, so the controller cannot tell whether {} {:?} exists", kind, name));
}

// An empty list for a misspelled name would suggest that the node holds no volume.
absl::Status CheckFilterNodesExist(const admin::ListVolumesRequest& request, const Topology& topology) {
  if (!request.host().empty()) {
    SW_RETURN_IF_ERROR(ValidateName("host", request.host()));
    if (!topology.hosts.contains(request.host())) return MakeNotFoundError("host", request.host());
  }
  if (!request.server().empty()) {
    SW_RETURN_IF_ERROR(ValidateName("server", request.server()));
    if (!topology.servers.contains(request.server())) return MakeNotFoundError("server", request.server());
    if (request.has_disk() &&
        FindDiskByIndex(topology.FindServer(request.server())->report(), request.disk()) == nullptr)
      return MakeNotFoundError("disk", std::to_string(request.disk()) + " of " + request.server());
  }
  return absl::OkStatus();
}

int64_t GetSortKey(const admin::Volume& volume, admin::ListVolumesRequest::Order order) {
  const pb::VolumeActivity& activity = volume.activity();
  switch (order) {
    case admin::ListVolumesRequest::IOPS:
      return -static_cast<int64_t>(activity.read_iops() + activity.write_iops());
    case admin::ListVolumesRequest::BANDWIDTH:
      return -static_cast<int64_t>(activity.read_bytes_per_second() + activity.write_bytes_per_second());
    case admin::ListVolumesRequest::LATENCY:
      return -static_cast<int64_t>(
          std::max(activity.mean_latency_microseconds(), activity.oldest_wait_microseconds()));
    case admin::ListVolumesRequest::STATE:
      return volume.state();
    case admin::ListVolumesRequest::SIZE:
      return -static_cast<int64_t>(volume.size_bytes());
    case admin::ListVolumesRequest::EJECTION_COUNT:
      return -static_cast<int64_t>(volume.ejection_count());
    default:
      return 0;
  }
}

admin::Volume DescribeLiveVolume(const pb::VolumeRecord& record, const pb::AttachmentStatus* status,
                                 const Topology& topology, bool is_cache_current) {
  admin::Volume volume = DescribeVolume(record, topology, status);
  volume.set_refreshed(is_cache_current && (record.owner_host().empty() || status != nullptr));
  return volume;
}

void FlagClients(const pb::AttachmentStatus& status, admin::Endpoint& endpoint) {
  endpoint.set_has_client(status.has_client());
  endpoint.set_has_lost_client(status.has_lost_client());
  endpoint.set_device_error(status.device_error());
}

void AddStandbyStatus(const pb::AttachmentStatus& status, admin::Volume& description) {
  FlagClients(status, *description.mutable_standby());
  *description.mutable_standby_refused_process_ids() = status.refused_process_ids();
  if (!status.wait_reason().empty() && description.state() != admin::Volume::STALLED)
    description.set_wait_reason(
        fmt::format("standby {}: {}", description.standby().host(), status.wait_reason()));
  const uint64_t wait_microseconds = status.activity().oldest_wait_microseconds();
  if (wait_microseconds > description.activity().oldest_wait_microseconds())
    description.mutable_activity()->set_oldest_wait_microseconds(wait_microseconds);
}

void FlagConnectedEndpoints(NodeClient& nodes, const pb::AttachmentStatus* owner_status,
                            admin::Volume& description) {
  if (description.has_attachment()) {
    description.mutable_attachment()->set_is_unconfirmed(owner_status == nullptr);
    if (owner_status != nullptr) FlagClients(*owner_status, *description.mutable_attachment());
  }
  if (!description.has_standby()) return;
  const absl::StatusOr<pb::HostStatus> status =
      nodes.GetHostStatus(description.standby().host(), {description.volume_id()}, NodeClient::kQueryTimeout);
  if (status.ok() && !status->attachments().empty()) {
    AddStandbyStatus(status->attachments(0), description);
  } else {
    description.mutable_standby()->set_is_unconfirmed(true);
  }
}

// Returns `server` with the state of each disk that is no longer up in `live_report`, and of its certificate.
std::shared_ptr<const pb::ServerRecord> AddDiskFaults(pb::ServerRecord server,
                                                      const pb::ServerReport& live_report) {
  for (pb::DiskReport& disk : *server.mutable_report()->mutable_disks()) {
    const pb::DiskReport* live_disk = FindDiskById(live_report, disk.disk_id());
    if (disk.state() != pb::DiskReport::UP) continue;
    if (live_disk == nullptr) {
      disk.set_state(pb::DiskReport::MOUNTING);
      continue;
    }
    // The stored report can be seconds old, so it only adds flags that a remount may have dropped.
    const pb::DiskReport stored_disk = std::exchange(disk, *live_disk);
    disk.mutable_rolled_back_replica_ids()->MergeFrom(stored_disk.rolled_back_replica_ids());
    disk.mutable_damaged_replica_ids()->MergeFrom(stored_disk.damaged_replica_ids());
  }
  server.mutable_report()->set_is_certificate_expired(live_report.is_certificate_expired());
  return std::make_shared<pb::ServerRecord>(std::move(server));
}

}  // namespace

absl::StatusOr<bool> FleetView::PrepareCache(Freshness freshness) const {
  const bool is_current = freshness != Freshness::kCached && cache_.SynchronizeWithEtcd();
  SW_RETURN_IF_ERROR(cache_.CheckReady());
  if (is_current) SW_RETURN_IF_ERROR(WaitForPresence());
  return is_current;
}

absl::Status FleetView::WaitForPresence() const {
  while (true) {
    const Duration delay = cache_.GetRemainingPresenceDelay();
    if (delay == 0s) return absl::OkStatus();
    if (delay > kMaxPresenceWait) {
      return absl::UnavailableError("the controller has just started, and waits up to " +
                                    FormatDuration(delay) + " for the nodes' heartbeats");
    }
    SleepFor(kPresencePollInterval);
  }
}

void FleetView::ProbeServers(Topology& topology, const std::vector<SharedVolume>& volumes) const {
  const std::vector servers(topology.servers.begin(), topology.servers.end());
  std::map<std::string, pb::GetServerReportRequest> requests;
  for (const auto& [name, server] : servers) requests.try_emplace(name);
  for (const SharedVolume& volume : volumes) {
    for (const pb::ReplicaLocation& replica : volume->layout().replicas()) {
      if (IsInSync(volume->membership(), replica.replica_id()))
        SetIdPresent(*requests[replica.server()].mutable_probed_disk_ids(), replica.disk_id(), true);
    }
  }
  std::mutex mutex;
  RunInParallel(servers.size(), NodeClient::kFanOut, [&](size_t index) {
    const auto& [name, server] = servers[index];
    const absl::StatusOr<pb::ServerReport> report = nodes_.GetServerReport(name, requests.at(name));
    const std::lock_guard lock(mutex);
    if (report.ok()) {
      topology.servers[name] = AddDiskFaults(*server, *report);
    } else {
      topology.server_presence_counts.erase(name);
    }
  });
}

Topology FleetView::ProbeVolumeServers(const SharedVolume& volume) const {
  Topology topology;
  const auto add_servers = [&](bool is_in_sync) {
    cache_.ReadIndex([&](const FleetIndex& index) {
      topology.cluster.set_restore_id(index.topology().cluster.restore_id());
      for (const pb::ReplicaLocation* replica : ListStoredReplicas(*volume)) {
        const auto server = index.topology().servers.find(replica->server());
        if (IsInSync(volume->membership(), replica->replica_id()) == is_in_sync &&
            server != index.topology().servers.end() && topology.servers.insert(*server).second &&
            index.topology().IsServerUp(replica->server()))
          topology.server_presence_counts[replica->server()] = 1;
      }
    });
  };
  add_servers(/*is_in_sync=*/true);
  ProbeServers(topology, {volume});
  add_servers(/*is_in_sync=*/false);
  return topology;
}

absl::StatusOr<bool> FleetView::ConfirmNodeDown(const Identity& node) const {
  const bool is_server = node.role == Role::kServer;
  const auto has_presence = [&](const FleetIndex& index) {
    return is_server ? index.topology().IsServerUp(node.name) : index.topology().IsHostUp(node.name);
  };
  const MonotonicTime deadline = GetMonotonicTime() + kMaxHeartbeatExpiryWait;
  do {
    if (is_server ? nodes_.GetServerReport(node.name).ok()
                  : nodes_.GetHostStatus(node.name, {}, NodeClient::kQueryTimeout).ok())
      return false;
    if (!cache_.SynchronizeWithEtcd()) return absl::UnavailableError("etcd does not answer");
    if (!cache_.ReadIndex(has_presence) && cache_.GetRemainingPresenceDelay() == 0s) return true;
    SleepFor(kHeartbeatExpiryPollInterval);
  } while (GetMonotonicTime() < deadline);
  return absl::UnavailableError(
      fmt::format("{} {} does not answer this controller, but still sends heartbeats", GetRoleName(node.role),
                  node.name));
}

std::vector<LiveVolume> FleetView::QueryOwners(const std::vector<SharedVolume>& volumes,
                                               const Topology& topology) const {
  std::vector<LiveVolume> results(volumes.size());
  std::map<std::string, absl::flat_hash_map<VolumeId, LiveVolume*>> results_by_host;
  for (size_t index = 0; index < volumes.size(); ++index) {
    const SharedVolume& volume = results[index].record = volumes[index];
    if (!volume->owner_host().empty())
      results_by_host[volume->owner_host()][volume->layout().volume_id()] = &results[index];
  }
  // Hosts that are down go last, since each may hold a thread until its timeout.
  std::vector<std::string> hosts;
  for (const auto& [host, host_results] : results_by_host) hosts.push_back(host);
  std::partition(hosts.begin(), hosts.end(),
                 [&](const std::string& host) { return topology.IsHostUp(host); });

  const MonotonicTime deadline = GetMonotonicTime() + kFanOutTimeout;
  RunInParallel(hosts.size(), NodeClient::kFanOut, [&](size_t index) {
    if (GetMonotonicTime() > deadline) return;
    const auto& host_results = results_by_host.at(hosts[index]);
    std::vector<VolumeId> volume_ids;
    for (const auto& [volume_id, result] : host_results) volume_ids.push_back(volume_id);
    absl::StatusOr<pb::HostStatus> status =
        nodes_.GetHostStatus(hosts[index], volume_ids, NodeClient::kQueryTimeout);
    if (!status.ok()) return;
    for (auto& attachment : *status->mutable_attachments()) {
      const auto result = host_results.find(attachment.assignment().layout().volume_id());
      if (result == host_results.end()) continue;
      LiveVolume& volume = *result->second;
      volume.record = AddOwnerProgress(volume.record, attachment);
      volume.status = std::make_unique<pb::AttachmentStatus>(std::move(attachment));
    }
  });
  return results;
}

absl::StatusOr<admin::ClusterStatus> FleetView::GetStatus(Freshness freshness) const {
  const absl::Status etcd_status =
      freshness == Freshness::kLive ? cache_.CheckEtcdWritable() : absl::OkStatus();
  SW_RETURN_IF_ERROR(cache_.CheckReady());
  SW_RETURN_IF_ERROR(WaitForPresence());
  const auto controllers = cache_.ReadIndex(std::mem_fn(&FleetIndex::controllers));
  pb::TrafficRates traffic;
  for (const auto& [name, controller] : controllers) AddTraffic(traffic, controller.record.traffic());
  ControllerObservations observations{etcd_status, DescribeTraffic(traffic), cache_.ListRefusedEtcdMembers(),
                                      foreign_nodes_.ListNodes()};
  const bool is_refreshed = freshness == Freshness::kLive && etcd_status.ok();
  if (is_refreshed) {
    for (const Identity& node : session_.ListUnconfirmedNodes())
      observations.unconfirmed_nodes.push_back(node.name);
  }
  admin::ClusterStatus status = SummarizeFleet(cache_.TakeSnapshot(), policy_, observations);
  status.set_refreshed(is_refreshed);
  status.set_unconfirmed_node_count(observations.unconfirmed_nodes.size());
  status.set_leader(cache_.ReadIndex(std::mem_fn(&FleetIndex::GetLeader)));
  for (const auto& [name, controller] : controllers) {
    status.add_controllers(name);
    status.add_controller_versions(controller.record.version());
  }
  return status;
}

absl::StatusOr<admin::Volume> FleetView::GetVolume(const std::string& name, Freshness freshness) const {
  SW_RETURN_IF_ERROR(ValidateName("volume", name));
  SW_ASSIGN_OR_RETURN(const bool is_current, PrepareCache(freshness));
  LiveVolume volume{cache_.ReadIndex([&](const FleetIndex& index) { return index.FindVolumeByName(name); })};
  if (!volume.record && !is_current) return MakeOutdatedCacheError("volume", name);
  if (!volume.record)
    return cache_.ReadIndex(
        [&](const FleetIndex& index) { return MakeUnknownVolumeError(index.topology(), name); });
  if (freshness == Freshness::kLive) volume = std::move(QueryOwners({volume.record}, {}).front());
  admin::Volume description = cache_.ReadIndex([&](const FleetIndex& index) {
    return DescribeLiveVolume(*volume.record, volume.status.get(), index.topology(), is_current);
  });
  if (freshness == Freshness::kLive) FlagConnectedEndpoints(nodes_, volume.status.get(), description);
  return description;
}

absl::StatusOr<admin::ListVolumesReply> FleetView::ListVolumes(const admin::ListVolumesRequest& request,
                                                               Freshness freshness) const {
  if (request.has_disk() && request.server().empty())
    return absl::InvalidArgumentError("the disk filter requires a server filter");
  SW_ASSIGN_OR_RETURN(const bool is_current, PrepareCache(freshness));
  FleetSnapshot fleet = cache_.TakeSnapshot();
  std::erase_if(fleet.volumes,
                [&](const SharedVolume& volume) { return !MatchesRecordFilters(request, *volume); });
  // A cache that is not current may lack a new node.
  if (is_current && fleet.volumes.empty()) SW_RETURN_IF_ERROR(CheckFilterNodesExist(request, fleet.topology));
  std::vector<LiveVolume> live_volumes;
  if (freshness == Freshness::kLive) {
    live_volumes = QueryOwners(fleet.volumes, fleet.topology);
  } else {
    for (const SharedVolume& volume : fleet.volumes) live_volumes.push_back({volume});
  }

  admin::ListVolumesReply reply;
  auto& volumes = *reply.mutable_volumes();
  for (const auto& [record, status] : live_volumes) {
    admin::Volume volume = DescribeLiveVolume(*record, status.get(), fleet.topology, is_current);
    if (freshness == Freshness::kLive && !record->owner_host().empty() && !status)
      reply.set_unanswered_count(reply.unanswered_count() + 1);
    if (request.states().empty() || std::ranges::count(request.states(), volume.state()) > 0)
      volumes.Add(std::move(volume));
  }
  std::stable_sort(volumes.pointer_begin(), volumes.pointer_end(),
                   [&](const admin::Volume* left, const admin::Volume* right) {
                     return GetSortKey(*left, request.order()) < GetSortKey(*right, request.order());
                   });
  reply.set_match_count(volumes.size());
  volumes.erase(volumes.begin(), volumes.begin() + std::min(request.offset(), reply.match_count()));
  if (request.limit() != 0 && std::cmp_less(request.limit(), volumes.size()))
    volumes.erase(volumes.begin() + request.limit(), volumes.end());
  return reply;
}

absl::StatusOr<admin::ListServersReply> FleetView::ListServers(const admin::ListServersRequest& request,
                                                               Freshness freshness) const {
  SW_ASSIGN_OR_RETURN(const bool is_current, PrepareCache(freshness));
  FleetSnapshot fleet = cache_.TakeSnapshot();
  CountNeededReplicas(fleet);
  const Topology& topology = fleet.topology;
  admin::ListServersReply reply;
  for (const auto& [name, server] : topology.servers) {
    if (MatchesFilter(request.name(), name)) *reply.add_servers() = DescribeServer(*server, topology);
  }
  if (!request.name().empty() && reply.servers().empty()) {
    return is_current || freshness == Freshness::kCached ? MakeNotFoundError("server", request.name())
                                                         : MakeOutdatedCacheError("server", request.name());
  }
  if (freshness != Freshness::kLive) return reply;
  std::map<std::string, std::vector<std::string>> kept_lost_volumes;
  for (const SharedVolume& volume : fleet.volumes) {
    for (const auto& replica : volume->removed_lost_replicas())
      kept_lost_volumes[replica.server()].push_back(volume->layout().name());
  }
  const bool is_restore_in_progress = IsRestoreInProgress(fleet);
  RunInParallel(reply.servers_size(), NodeClient::kFanOut, [&](size_t index) {
    admin::Server& server = *reply.mutable_servers(index);
    const absl::StatusOr<pb::ServerReport> report = nodes_.GetServerReport(server.name());
    if (report.ok()) {
      server = DescribeServer(*topology.FindServer(server.name()), topology, *report);
    } else {
      server.set_state(admin::Server::DOWN);
    }
    server.set_may_have_unknown_replicas(is_restore_in_progress);
    if (const auto names = kept_lost_volumes.find(server.name()); names != kept_lost_volumes.end())
      server.mutable_kept_lost_volumes()->Assign(names->second.begin(), names->second.end());
  });
  return reply;
}

absl::StatusOr<admin::ListHostsReply> FleetView::ListHosts(Freshness freshness) const {
  SW_RETURN_IF_ERROR(PrepareCache(freshness).status());
  const Topology topology = cache_.CopyTopology();
  admin::ListHostsReply reply;
  for (const auto& [name, registration] : topology.hosts) {
    admin::Host& host = *reply.add_hosts();
    host.set_name(name);
    host.set_version(registration->version());
    host.set_failure_domain(registration->failure_domain());
    host.set_up(topology.IsHostUp(name));
    host.set_control_address(registration->control_address());
    host.set_volume_count(topology.GetHostVolumeCount(name));
  }
  return reply;
}

absl::StatusOr<admin::ListEventsReply> FleetView::ListEvents(const admin::ListEventsRequest& request,
                                                             Freshness freshness) const {
  SW_RETURN_IF_ERROR(PrepareCache(freshness).status());
  admin::ListEventsReply reply;
  std::vector<std::shared_ptr<const pb::Event>> events;
  cache_.ReadIndex([&](const FleetIndex& index) {
    reply.set_restore_id(index.topology().cluster.restore_id());
    for (const auto& [key, event] : index.events()) {
      reply.set_last_sequence(std::max(reply.last_sequence(), event->sequence()));
      if (event->sequence() > request.after_sequence() && MatchesFilter(request.kind(), event->kind()) &&
          MatchesFilter(request.volume(), event->volume()) &&
          MatchesFilter(request.server(), event->server()) && MatchesFilter(request.host(), event->host())) {
        events.push_back(event);
      }
    }
  });
  const size_t event_count =
      request.limit() == 0 ? events.size() : std::min<size_t>(request.limit(), events.size());
  for (const auto& event : std::span(events).last(event_count)) *reply.add_events() = *event;
  return reply;
}

}  // namespace sidewinder
