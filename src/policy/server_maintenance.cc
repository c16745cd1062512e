#include "policy/server_maintenance.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "base/units.h"

namespace sidewinder {

absl::Status ValidateMaintenanceRequest(const pb::admin::SetMaintenanceRequest& request,
                                        const Topology& topology) {
  constexpr uint64_t kMinMilliseconds = 1s / 1ms;
  constexpr uint64_t kMaxMilliseconds = 7 * 24h / 1ms;
  const uint64_t milliseconds = request.duration_milliseconds();
  if (request.end() && milliseconds != 0)
    return absl::InvalidArgumentError(fmt::format("duration={}ms conflicts with end=true", milliseconds));
  if (!request.end() && (milliseconds < kMinMilliseconds || milliseconds > kMaxMilliseconds))
    return absl::InvalidArgumentError(fmt::format("duration={}ms must be from 1s to 7d", milliseconds));
  if (request.servers().empty()) return absl::InvalidArgumentError("servers is empty");
  for (const std::string& server : request.servers()) {
    SW_RETURN_IF_ERROR(ValidateName("server", server));
    if (topology.FindServer(server) == nullptr) return MakeNotFoundError("server", server);
  }
  return absl::OkStatus();
}

std::map<std::string, uint64_t> MaintenanceTimer::FindExpiredMaintenance(const Topology& topology,
                                                                         MonotonicTime current_time,
                                                                         uint64_t unix_milliseconds) {
  auto previous_times = std::exchange(start_times_, {});
  std::map<std::string, uint64_t> expired_ids;
  for (const auto& [name, server] : topology.servers) {
    if (!server->has_maintenance()) continue;
    const pb::ServerRecord::Maintenance& maintenance = server->maintenance();
    const MonotonicTime start_time = previous_times.try_emplace(maintenance.id(), current_time).first->second;
    start_times_[maintenance.id()] = start_time;
    if (unix_milliseconds >= maintenance.end_unix_milliseconds() ||
        std::cmp_greater_equal((current_time - start_time) / 1ms, maintenance.duration_milliseconds()))
      expired_ids[name] = maintenance.id();
  }
  return expired_ids;
}

}  // namespace sidewinder
