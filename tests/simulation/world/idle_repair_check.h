#pragma once

#include "tests/simulation/world/world.h"

namespace sidewinder {

// Fails the disk of one of the volume's replicas, and requires the volume to leave it with no guest I/O and
// no command. A replaced replica may remain if it has the last intact copy of a snapshot. Then ends the
// fault. Requires IsSettled and three servers.
void CheckIdleRepair(World& world, VolumeId volume_id);

}  // namespace sidewinder
