#pragma once

#include "controller/context.h"
#include "policy/adopted_groups.h"

namespace sidewinder {

// Compares the catalog of volume `name` with its replicas, deletes the copies that it has ordered deleted,
// and continues a revert. Blocks for a few seconds at most, so repeat it while ListOutdatedCatalogs returns
// the volume.
absl::Status MaintainSnapshots(const ControllerContext& context, const std::string& name);

absl::Status RenameGroupMember(const ControllerContext& context, const OutdatedGroupMember& member);

}  // namespace sidewinder
