#pragma once

#include "absl/functional/function_ref.h"
#include "base/types.h"
#include "proto/records.pb.h"

namespace sidewinder {

// Stores a heartbeat's registration, disk states and marks. `server.marks()` is then the reply's
// `stored_marks`.
//
// Each replica is named by one mark. It passes to the mark of a new mount only once the server has checked
// the old mark and still reports the replica as intact. So an old copy of a disk neither erases the evidence
// against it, nor becomes evidence against the real disk. A mark stays valid through a restore of etcd.
void ApplyServerHeartbeat(pb::ServerRecord& server, const pb::ServerHeartbeat& heartbeat);

// Returns HeartbeatReply.generations. `find_volume` returns null for an unknown volume.
google::protobuf::Map<VolumeId, uint64_t> FindUnconfirmedGenerations(
    const pb::ServerReport& report, uint64_t restore_id,
    absl::FunctionRef<const pb::VolumeRecord*(VolumeId)> find_volume);

// Both return null if the server has no such disk.
const pb::DiskReport* FindDiskById(const pb::ServerReport& report, DiskId disk_id);
const pb::DiskReport* FindDiskByIndex(const pb::ServerReport& report, uint32_t disk_index);

// Returns the entry of `stored_report` that `disk`, an unmounted disk of `report`, had when it was last
// mounted, or null. The path identifies it, since removing another disk changes its index.
const pb::DiskReport* FindLastMountedDisk(const pb::DiskReport& disk, const pb::ServerReport& report,
                                          const pb::ServerReport& stored_report);

bool IsDiskDraining(const pb::ServerRecord& server, DiskId disk_id);
const std::string& GetFailureDomain(const pb::ServerRecord& server);

}  // namespace sidewinder
