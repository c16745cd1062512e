#pragma once

#include "controller/context.h"
#include "proto/admin.pb.h"

// Starts and ends ServerRecord.maintenance.
namespace sidewinder {

// Changes no server if the request is invalid.
absl::Status SetMaintenance(const ControllerContext& context,
                            const pb::admin::SetMaintenanceRequest& request);

// Has no effect if `maintenance_id` has ended or was replaced.
absl::Status EndExpiredMaintenance(const ControllerContext& context, const std::string& server,
                                   uint64_t maintenance_id);

}  // namespace sidewinder
