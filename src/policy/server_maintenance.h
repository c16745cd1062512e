#pragma once

#include <map>

#include "base/time.h"
#include "policy/topology.h"
#include "proto/admin.pb.h"

// ServerRecord.maintenance, which postpones the rebuilds that an outage of the server would start.
namespace sidewinder {

// InvalidArgument for the duration or an empty list of servers, and NotFound for an unknown server.
absl::Status ValidateMaintenanceRequest(const pb::admin::SetMaintenanceRequest& request,
                                        const Topology& topology);

// A maintenance expires at its end time, or once this object has observed it for its duration. So a wall
// clock that is set back does not extend it.
class MaintenanceTimer {
 public:
  // Returns the id of each expired maintenance, by the name of its server.
  std::map<std::string, uint64_t> FindExpiredMaintenance(const Topology& topology, MonotonicTime current_time,
                                                         uint64_t unix_milliseconds);

 private:
  absl::flat_hash_map<uint64_t, MonotonicTime> start_times_;  // By Maintenance.id.
};

}  // namespace sidewinder
