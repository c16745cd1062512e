#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/network.h"
#include "base/write_mark.h"
#include "disk/disk.h"
#include "proto/server.pb.h"
#include "replica/access_guard.h"
#include "replica/disk_group.h"
#include "replica/generation_store.h"
#include "store/store.h"

namespace sidewinder {

using GenerationMap = google::protobuf::Map<VolumeId, uint64_t>;

struct DiskServiceOptions {
  std::string server;  // The node name.
  uint32_t disk_index = 0;
  // 0 means the value stored on the disk, which is measured when a blank disk is formatted.
  uint64_t bandwidth_bytes_per_second = 0;
  // Optional. Runs when the mounted disk stalls, fails or recovers.
  std::function<void()> state_change_handler;
  // Runs before a disk is formatted. An error prevents that.
  std::function<void(StatusCallback)> check_blank_disk = [](StatusCallback done) { done(absl::OkStatus()); };
  DiskClusterCheck check_cluster;  // See MountOptions.
  // Set by an owner that follows NeedsRemount. A disk that fails writes is then mounted for reading.
  bool allows_read_only_mount = false;
  // The free bytes of the file system below the disk.
  std::function<uint64_t()> get_free_space = [] { return 0; };
  // At the start. It orders this mount after those that an old copy of the disk lacks. Any value is safe.
  Duration unix_time{};
};

// Serves the data protocol for the replicas of one disk. Belongs to the disk's event loop. Destroying it
// is equivalent to a crash, and the disk must be destroyed with it.
class DiskService {
 public:
  virtual ~DiskService() = default;

  // 0 until the disk is mounted. Until then the asynchronous methods fail with Unavailable.
  virtual DiskId GetDiskId() const = 0;
  // True once a disk that was mounted read-only may accept writes.
  virtual bool NeedsRemount() const = 0;
  // Sets every field except `path`.
  virtual pb::DiskReport GetReport() const = 0;
  virtual std::vector<pb::StoredReplica> ListReplicas() const = 0;
  // Makes later reports show whether an idle disk has stalled or failed. Has no effect before the mount.
  virtual void ProbeIfIdle() = 0;
  // Starts one read and one durable write. Requires a mounted disk.
  virtual void SendProbes(StatusCallback read_callback, StatusCallback write_callback) = 0;
  // See DiskGroup::LatencyChangeHandler. Has no effect before the mount.
  virtual void HandleNeighborLatencyChange(bool is_slow) = 0;
  // See DiskGroup::ProbeServerCapacity. Has no effect before the mount.
  virtual void ProbeCapacity(const Throughput& rate) = 0;

  // Takes a stream or control connection for `disk_id`. If that is not this disk's id, requests are answered
  // with kUnavailable while some disk of the group is not mounted, and with kNotFound otherwise.
  // `peer` is null in plaintext, where no grant is required.
  virtual void AcceptConnection(DiskId disk_id, std::unique_ptr<Connection> connection,
                                std::unique_ptr<HostPeer> peer) = 0;
  // Revokes the earlier grants of these volumes. Has no effect before the mount.
  virtual void ApplyGrants(const std::map<VolumeId, pb::AccessGrant>& grants) = 0;
  // Takes HeartbeatReply.generations, and lets hosts open the replicas that waited for them. Has no effect
  // before the mount.
  virtual void ConfirmGenerations(const GenerationMap& generations) = 0;

  // Stores `cluster_id` on a mounted disk that has none. After an error, calls have no effect for a while.
  virtual void StoreClusterId(ClusterId cluster_id) = 0;

  // proto/server.proto states the contracts of these five. They ignore `disk_id`.
  virtual void CreateReplica(const pb::ReplicaRequest& request, StatusCallback callback) = 0;
  virtual void DeleteReplica(const pb::ReplicaRequest& request, StatusCallback callback) = 0;
  virtual void SetReplicaLabel(const pb::ReplicaRequest& request, StatusCallback callback) = 0;
  virtual void CopyReplica(const pb::CopyReplicaRequest& request, StatusCallback callback) = 0;
  virtual void DeleteSnapshot(const pb::DeleteSnapshotRequest& request, StatusCallback callback) = 0;
  virtual absl::StatusOr<std::vector<ByteRange>> CompareSnapshots(
      const pb::CompareSnapshotsRequest& request) = 0;

  // Checks a mark that the controller holds. If the disk does not cover it, durably flags the replicas that
  // it names as rolled back, except those that a host has checked against its own marks.
  virtual void CheckMark(const pb::DiskMark& mark, StatusCallback callback) = 0;
};

// Starts to mount `disk`, and formats it if it is blank. `mount_callback` gets the result, with the errors of
// MountStore. `loop`, `disk`, `group` and `generations` must outlive the service.
std::unique_ptr<DiskService> StartDiskService(EventLoop& loop, Disk& disk, DiskGroup& group,
                                              GenerationStore& generations, DiskServiceOptions options,
                                              StatusCallback mount_callback);

}  // namespace sidewinder
