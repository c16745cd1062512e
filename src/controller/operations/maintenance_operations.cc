#include "controller/operations/maintenance_operations.h"

#include "base/status_macros.h"
#include "base/units.h"
#include "policy/server_maintenance.h"

namespace sidewinder {

absl::Status SetMaintenance(const ControllerContext& context,
                            const pb::admin::SetMaintenanceRequest& request) {
  if (!context.cache.SynchronizeWithEtcd()) return absl::UnavailableError("etcd does not answer");
  SW_RETURN_IF_ERROR(context.cache.CheckReady());
  SW_RETURN_IF_ERROR(ValidateMaintenanceRequest(request, context.cache.CopyTopology()));
  pb::ServerRecord::Maintenance maintenance;
  maintenance.set_id(GetThreadRandom()());
  maintenance.set_duration_milliseconds(request.duration_milliseconds());
  maintenance.set_end_unix_milliseconds(GetUnixMilliseconds() + request.duration_milliseconds());
  const auto store = [&](pb::ServerRecord& server, Transaction& transaction) {
    *server.mutable_maintenance() = maintenance;
    if (request.end()) server.clear_maintenance();
    transaction.events.push_back(MakeEvent(
        {.kind = request.end() ? "maintenance_ended" : "maintenance_started",
         .server = server.registration().name(),
         .detail = request.end() ? "" : "for " + FormatDuration(request.duration_milliseconds() * 1ms),
         .actor = context.actor}));
    return absl::OkStatus();
  };
  for (const std::string& server : request.servers())
    SW_RETURN_IF_ERROR(context.store.UpdateServer(server, ApplyOnce(request.request_id(), store)).status());
  return absl::OkStatus();
}

absl::Status EndExpiredMaintenance(const ControllerContext& context, const std::string& server,
                                   uint64_t maintenance_id) {
  const auto clear = [&](pb::ServerRecord& record, Transaction& transaction) {
    if (!record.has_maintenance() || record.maintenance().id() != maintenance_id) return absl::OkStatus();
    record.clear_maintenance();
    transaction.events.push_back(
        MakeEvent({.kind = "maintenance_ended", .server = server, .detail = "expired"}));
    return absl::OkStatus();
  };
  return context.store.UpdateServer(server, clear).status();
}

}  // namespace sidewinder
