#pragma once

#include "base/types.h"
#include "proto/records.pb.h"

namespace sidewinder {

// Stores a heartbeat's registration, disk states and marks. `server.marks()` is then the reply's
// `stored_marks`. A stored mark of an earlier mount is replaced only once the server has checked it, so a
// disk that was rolled back cannot erase the evidence.
void ApplyServerHeartbeat(pb::ServerRecord& server, const pb::ServerHeartbeat& heartbeat);

// Drops the marks from before a restore of etcd. One of a disk history that was rolled back and has since
// been repaired would flag good replicas.
void DropRestoredMarks(pb::ServerRecord& server, uint64_t restore_epoch);

// Both return null if the server has no such disk.
const pb::DiskReport* FindDiskById(const pb::ServerReport& report, DiskId disk_id);
const pb::DiskReport* FindDiskByIndex(const pb::ServerReport& report, uint32_t disk_index);

bool IsDiskDraining(const pb::ServerRecord& server, DiskId disk_id);
const std::string& GetFailureDomain(const pb::ServerRecord& server);

}  // namespace sidewinder
