#pragma once

#include <deque>

#include "disk/fault_injecting_disk.h"
#include "proto/data.pb.h"
#include "proto/node.pb.h"
#include "replica/disk_service.h"
#include "tests/simulation/checkers/sliding_window.h"
#include "tests/simulation/simulated/simulated_disk.h"
#include "tests/simulation/simulated/simulated_generation_store.h"
#include "tests/simulation/world/disk_filler.h"
#include "tests/simulation/world/simulated_node.h"

namespace sidewinder {

// Runs the shipped disk services, stores and fault-injecting disks, wired as in src/server. Checks the
// background limit at the disk layer.
class SimulatedServer final : public SimulatedNode {
 public:
  SimulatedServer(World& world, std::string name);
  ~SimulatedServer() override { Crash(); }

  SimulatedMedium& medium(uint32_t disk_index) { return media_[disk_index]; }
  // These outlive the process, and end when the disk is replaced.
  DeviceDefects& defects(uint32_t disk_index) { return *defects_[disk_index]; }

  // Requires IsRunning().
  DiskService& service(uint32_t disk_index) { return *disks_[disk_index].service; }

  // Both have no effect while the server is down. A fault that `keeps_disk_healthy` does so only if the disk
  // has had no other fault for kHealthyLatency, since their delays could add up.
  void SetDiskFault(uint32_t disk_index, const DiskFault& fault, bool keeps_disk_healthy = false);
  void ClearDiskFaults(uint32_t disk_index);
  // The same for every disk.
  void SetFault(const DiskFault& fault, bool keeps_disks_healthy = false);
  void ClearFaults();
  // Freezes every disk for `duration`, on top of other faults. Requires IsRunning(), and no timing checks.
  void PauseDisks(Duration duration);
  // Unlike a fault, a later call does not affect operations that have started. Requires IsRunning().
  void SetExtraLatency(uint32_t disk_index,
                       std::function<Duration(const SimulatedDiskOperation&)> get_latency);

  // Stands for the idle probe that a server sends every few seconds.
  void ProbeDisks() {
    for (OpenDisk& disk : disks_) disk.service->ProbeIfIdle();
  }

  // Lasts until defects(disk_index).Clear(). Requires IsRunning().
  void ApplyGrants(const pb::AccessGrantList& list);
  void RemoveDevice(uint32_t disk_index);

  // Allocates all free space of a mounted disk until ClearDiskFaults or a crash.
  void FillDisk(uint32_t disk_index);

  // Kills the daemon and drops unsynced writes, but the machine does not reboot.
  void LoseDiskPower();
  // Requires !IsRunning().
  void ReplaceDisk(uint32_t disk_index, SparseImage contents);

  // The calls of proto/server.proto.
  void CreateReplica(const pb::ReplicaRequest& request, StatusCallback callback);
  void DeleteReplica(const pb::ReplicaRequest& request, StatusCallback callback);
  void SetReplicaLabel(const pb::ReplicaRequest& request, StatusCallback callback);
  void DeleteSnapshot(const pb::DeleteSnapshotRequest& request, StatusCallback callback);
  void ServeGrants(const pb::AccessGrantList& request, StatusCallback callback);
  void ServeReport(const pb::GetServerReportRequest& /*request*/, ResultCallback<pb::ServerReport> callback) {
    callback(GetReportForController());
  }
  void ServeListing(const pb::ListReplicasRequest& request, ResultCallback<pb::ListReplicasReply> callback);

  pb::ServerReport GetReport() const;
  pb::ServerReport GetReportForController() const;  // See WorldConfig::controller_manages_snapshots.
  pb::ListReplicasReply ListReplicas() const;
  pb::ServerRegistration GetRegistration() const;
  // Includes those that were deleted since.
  const std::vector<ReplicaId>& ListCreatedReplicas(uint32_t disk_index) {
    return created_replica_ids_[disk_index];
  }

 private:
  struct OpenDisk {
    std::unique_ptr<FaultInjectingDisk> disk;
    SimulatedDisk* device = nullptr;  // Owned by `disk`.
    std::unique_ptr<DiskService> service;
    std::unique_ptr<DiskFiller> filler;
    std::set<std::string> checked_marks;  // Each is a serialized DiskMark.
    MonotonicTime last_fault_time;        // MonotonicTime::max() during a fault.
    MonotonicTime last_delay_time;        // The same, for the faults that delay or fail operations.
    WriteMark sampled_mark;               // At the last heartbeat.
  };

  // What a disk must still hold at its next mount, unless it is replaced or damaged.
  struct DiskHistory {
    std::map<ReplicaId, pb::MembershipRecord> acknowledged_records;  // The highest of each replica.
    WriteMark last_mark;
    WriteMark settled_mark;  // The store has had a whole heartbeat interval to store it outside its journal.
    std::set<ReplicaId> flagged_replica_ids;
  };

  void CreateProcess() override;
  void DestroyProcess() override;
  void DropVolatileState() override;

  void MountDisk(uint32_t disk_index);
  void RemountReturnedDisks();
  void RecordStoredState(uint32_t disk_index);
  void SampleMarks();
  void CheckMountedDisk(uint32_t disk_index);
  void HandleMountResult(uint32_t disk_index, const absl::Status& status);
  void RecordAcknowledgement(uint32_t disk_index, const pb::StoreRecordRequest& request);
  void RecordDataReply(uint32_t disk_index, ReplicaId replica_id, const Frame& reply);
  void CheckBackgroundLimit(const SimulatedDiskOperation& operation);
  template <typename Request>
  void CallDiskService(void (DiskService::*method)(const Request&, StatusCallback), const Request& request,
                       StatusCallback callback);
  // An older state of the disk may hold a filler that has been deleted since.
  void ExpectFillerReplica(uint32_t disk_index);
  void DeleteFillerReplicas();
  // After a power loss, the start of a server includes one heartbeat that names each replica's volume.
  void RecordConfirmedReplicas();
  // Reports a violation if that takes over 5 s in which the server, the disk and the control plane are
  // healthy.
  void CheckConfirmationDeadline();
  void SendHeartbeat();
  void CheckStoredMark(const pb::DiskMark& stored_mark);

  std::deque<SimulatedMedium> media_;
  std::vector<std::shared_ptr<DeviceDefects>> defects_;
  SimulatedGenerationStore generations_;
  std::optional<DiskGroup> group_;
  std::vector<OpenDisk> disks_;
  std::set<uint32_t> filled_disk_indexes_;
  bool was_ever_filled_ = false;
  std::map<uint32_t, std::vector<ReplicaId>> created_replica_ids_;  // By disk index.
  std::map<ReplicaId, VolumeId> volume_ids_;
  std::set<ReplicaId> unconfirmed_replica_ids_;
  std::map<uint32_t, DiskHistory> histories_;  // By disk index.
  pb::EtcdPosition etcd_position_;
  pb::ServerList server_list_;
  SlidingWindow background_window_;
  Duration start_time_{};  // Of the process, in elapsed time.
};

}  // namespace sidewinder
