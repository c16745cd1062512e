#pragma once

#include <deque>
#include <optional>

#include "policy/control_policy.h"
#include "policy/topology.h"

namespace sidewinder {

// The fields of a ServerRecord that the monitor decides.
struct ServerSuspicion {
  bool operator==(const ServerSuspicion&) const = default;

  std::string server;
  std::vector<DiskId> flapping_disk_ids;
  bool is_unreachable_from_hosts = false;
};

void ApplyServerSuspicion(pb::ServerRecord& server, const ServerSuspicion& suspicion);

// Finds the faults that a server's own report does not show: disks whose outages each end before
// `rebuild_delay`, and a data port that hosts cannot reach. A new leader keeps the stored verdicts, as if it
// had just reached them.
class ServerMonitor {
 public:
  explicit ServerMonitor(const ControlPolicy& policy) : policy_(policy) {}

  // Returns the verdicts that differ from the records. Call it about once a second, and only while it is
  // known which nodes are up.
  std::vector<ServerSuspicion> ObserveFleet(const FleetSnapshot& fleet, MonotonicTime current_time);

 private:
  struct Outage {
    MonotonicTime start_time;
    MonotonicTime end_time;  // When it was last seen.
  };
  struct DiskHistory {
    std::deque<Outage> outages;  // The recent ones, oldest first.
    bool is_unavailable = false;
  };
  struct ServerHistory {
    absl::flat_hash_map<DiskId, DiskHistory> disks;
    std::optional<MonotonicTime> unreachable_time;  // When hosts last showed that.
  };

  std::vector<DiskId> ObserveDisks(const pb::ServerRecord& server, const Topology& topology,
                                   bool is_outage_excused, MonotonicTime current_time,
                                   ServerHistory& history) const;
  bool IsFlapping(const DiskHistory& disk) const;

  const ControlPolicy policy_;
  absl::flat_hash_map<std::string, ServerHistory> histories_;
};

}  // namespace sidewinder
