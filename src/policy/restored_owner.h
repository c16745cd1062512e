#pragma once

#include <set>

#include "policy/found_volume.h"
#include "policy/topology.h"

// Rebuilds a volume's owner and standby after a restore of etcd.
namespace sidewinder {

// Keeps the attachments of the two hosts that `volume` or a later grant names, and that of the owner's peer.
void RemoveUnprovenAttachments(const pb::VolumeRecord& volume, FoundVolume& found);

// Adopts the generation and the hosts. `listed_hosts` have reported their attachments. Returns false if the
// volume has an owner that cannot be named yet, and that an operator has not given up.
[[nodiscard]] bool AdoptHosts(pb::VolumeRecord& volume, const FoundVolume& found, const Topology& topology,
                              const std::set<std::string>& listed_hosts);

}  // namespace sidewinder
