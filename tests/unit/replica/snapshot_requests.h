#pragma once

#include "store/snapshot_store.h"
#include "tests/unit/replica/test_server.h"

namespace sidewinder {

inline Frame MakeSealRequest(SnapshotId snapshot_id) {
  pb::SnapshotDescription description;
  description.set_snapshot_id(snapshot_id);
  description.set_size_bytes(kMiB);
  return MakeMessageRequest(FrameType::kSeal, description);
}

inline Frame MakeSetSnapshotRequest(pb::SetSnapshotRequest::Action action, SnapshotId snapshot_id,
                                    SnapshotId base_snapshot_id = 0) {
  pb::SetSnapshotRequest message;
  message.set_action(action);
  message.mutable_description()->set_snapshot_id(snapshot_id);
  message.set_base_snapshot_id(base_snapshot_id);
  return MakeMessageRequest(FrameType::kSetSnapshot, message);
}

inline Frame MakeChangesRequest(SnapshotId snapshot_id, SnapshotId base_snapshot_id, uint64_t offset = 0) {
  pb::GetChangesRequest message;
  message.set_snapshot_id(snapshot_id);
  message.set_base_snapshot_id(base_snapshot_id);
  message.set_offset(offset);
  return MakeMessageRequest(FrameType::kGetChanges, message);
}

// Directs a read, hash or write at a snapshot.
inline Frame MakeSnapshotAccess(SnapshotId snapshot_id, Frame request) {
  request.header.flags |= kBackgroundFlag | kSnapshotFlag;
  request.header.sequence = snapshot_id;
  return request;
}

inline pb::ReplicaRequest MakeCloneRequest(ReplicaId replica_id, SnapshotKey parent,
                                           uint64_t size_bytes = kMiB) {
  pb::ReplicaRequest request = MakeReplicaRequest(replica_id);
  request.set_parent_replica_id(parent.replica_id);
  request.set_parent_snapshot_id(parent.snapshot_id);
  pb::ReplicaLabel label;
  label.set_size_bytes(size_bytes);
  request.set_label(label.SerializeAsString());
  return request;
}

inline pb::DeleteSnapshotRequest MakeSnapshotDeletion(SnapshotKey key) {
  pb::DeleteSnapshotRequest request;
  request.set_replica_id(key.replica_id);
  request.set_snapshot_id(key.snapshot_id);
  return request;
}

}  // namespace sidewinder
