#pragma once

#include "policy/volume_record.h"

// VolumeRecord.guest_hosts: the hosts whose clients may reconnect, since no guest elsewhere has written after
// them. A VM repeats its requests when it reconnects, and its caches predate such writes.
namespace sidewinder {

// Sets the `min_client_sequence` and the `return_sequence` of `host`.
void AddClientSequences(const pb::VolumeRecord& volume, const std::string& host, pb::Assignment& assignment);

// Call once `host` is the standby.
void AddStandbyGuestHost(pb::VolumeRecord& volume, const std::string& host);

// If hosts hold the volume for guests, makes them its only `guest_hosts`. An older release or a restore of
// etcd leaves a host without an entry, and its clients are then all valid.
void RetainGuestHosts(pb::VolumeRecord& volume);

// Call once `host` is the owner for a guest. Makes it the only entry, and remembers those that it displaces.
// A displaced host keeps its clients if it returns before any guest has written.
void DisplaceGuestHosts(pb::VolumeRecord& volume, const std::string& host);

// Call after DisplaceGuestHosts if `host` had no guest sockets. Its former clients are then revoked if
// another one writes before they have reconnected.
void RecordReturn(pb::VolumeRecord& volume, const std::string& host);

// Call once the last generation has detached without a guest's write.
void RecordUnwrittenGeneration(pb::VolumeRecord& volume);

// Both convert to and from the form that grants carry to the servers.
void AddGuestHostsToGrant(const pb::VolumeRecord& volume, pb::AccessGrant& grant);
void AdoptGuestHosts(pb::VolumeRecord& volume, const pb::StoredGrant& grant);

// Adds `host`, or raises its sequences to those of `claim`, but not beyond the volume's.
void RaiseClientSequences(pb::VolumeRecord& volume, const std::string& host, const pb::Assignment& claim);

// True if `host` presents the volume as a kernel block device while it is attached.
bool MapsDevice(const pb::VolumeRecord& volume, const std::string& host);
// For a restore. Forgets the device requests of the hosts that have been attached again after `sequence`.
void ForgetDeviceRequestsAfterReturn(pb::VolumeRecord& volume, uint64_t sequence);
// Precedes AssignHost. A host that stays attached keeps its device.
void RecordDeviceRequest(pb::VolumeRecord& volume, const std::string& host, bool maps_device);

}  // namespace sidewinder
