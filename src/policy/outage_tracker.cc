#include "policy/outage_tracker.h"

#include "policy/server_record.h"

#include <utility>

namespace sidewinder {
namespace {

bool IsServerWorking(const Topology& topology, const pb::ServerRecord& server) {
  return topology.IsServerUp(server.registration().name()) &&
         std::ranges::count(server.report().disks(), pb::DiskReport::UP, &pb::DiskReport::state) > 0;
}

}  // namespace

bool AreRebuildsSuspended(const Topology& topology, const ControlPolicy& policy) {
  size_t unavailable_count = topology.ListUnregisteredServers().size();
  absl::flat_hash_map<std::string_view, size_t> counts_by_domain;
  size_t max_domain_count = 1;
  for (const auto& [name, server] : topology.servers) {
    if (server->lost() || server->has_maintenance() ||
        topology.GetServerProvisioning(name).replica_count == 0 || IsServerWorking(topology, *server))
      continue;
    ++unavailable_count;
    max_domain_count = std::max(max_domain_count, ++counts_by_domain[GetFailureDomain(*server)]);
  }
  return unavailable_count - (max_domain_count - 1) >
         std::max(1.0, policy.max_unavailable_server_fraction * topology.servers.size());
}

void OutageTracker::ObserveTopology(const Topology& topology, const ControlPolicy& policy,
                                    MonotonicTime current_time) {
  const auto previous_outages = std::exchange(outage_start_times_, {});
  const auto previous_failures = std::exchange(failure_start_times_, {});
  due_disk_ids_.clear();
  const auto continue_timer = [&](const DiskKey& disk_id, const auto& previous_times, auto& start_times,
                                  Duration delay) {
    const auto previous = previous_times.find(disk_id);
    start_times[disk_id] = previous == previous_times.end() ? current_time : previous->second;
    if (current_time - start_times[disk_id] >= delay) due_disk_ids_.insert(disk_id);
  };
  // A suspension restarts the outage timers, so the last servers to return get the full delay.
  const bool is_suspended = AreRebuildsSuspended(topology, policy);
  for (const std::string& name : topology.ListUnregisteredServers()) {
    if (!is_suspended)
      continue_timer({name, kAllDisks}, previous_outages, outage_start_times_, policy.rebuild_delay);
  }
  for (const auto& [name, server] : topology.servers) {
    const bool is_working = IsServerWorking(topology, *server);
    if (is_suspended && !is_working) continue;
    for (const auto& disk : server->report().disks()) {
      if (is_working && disk.state() == pb::DiskReport::UP) continue;
      // The timer runs during a maintenance, so a server that has not returned by its end is rebuilt at once.
      continue_timer({name, disk.disk_id()}, previous_outages, outage_start_times_,
                     server->has_maintenance() ? Duration::max() : policy.rebuild_delay);
      if (is_working && disk.state() == pb::DiskReport::FAILED) {
        continue_timer({name, disk.disk_id()}, previous_failures, failure_start_times_,
                       policy.failed_disk_rebuild_delay);
      }
    }
  }
}

}  // namespace sidewinder
