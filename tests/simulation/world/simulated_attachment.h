#pragma once

#include "attachment/attachment.h"
#include "tests/simulation/world/simulated_state_file.h"
#include "tests/simulation/world/simulated_volume_client.h"

namespace sidewinder {

// Runs the shipped Attachment and Mirror for one volume on one host, and judges them against the ground
// truth.
class SimulatedAttachment final : private AttachmentHandler {
 public:
  SimulatedAttachment(World& world, SimulatedHost& host, SimulatedStateFile& state_file);
  ~SimulatedAttachment() override;

  Attachment& product() { return attachment_; }
  BlockDevice& device() { return attachment_.device(); }
  SimulatedHost& host() const { return host_; }
  bool IsStandby() const { return attachment_.assignment().mode() == pb::ATTACHMENT_MODE_STANDBY; }
  std::string GetLabel() const;
  int status_change_count() const { return status_change_count_; }
  absl::Status StartRemoval(uint64_t sequence);
  void RecordRemoval(uint64_t sequence) { removal_sequence_ = std::max(removal_sequence_, sequence); }

  // True if, from `arrival_time` until now, this host has run and owned the volume, and one replica has been
  // in sync and healthy. Quorum mode needs a second one, or etcd. A request must then succeed within 2 s.
  bool IsServiceOwed(MonotonicTime arrival_time) const;
  void RecordAcknowledgedWrite(MonotonicTime arrival_time);

 private:
  absl::Status OpenGuestSockets() override;
  void CloseGuestSockets() override;
  void HandleResize() override {}
  void HandleStatusChange() override;
  void HandleMirrorEvent(const MirrorEvent& event) override;
  void HandleRemoved() override;

  // Returns since when the replica has been healthy and reachable from this host, or MonotonicTime::max().
  bool IsEtcdReachableSince(MonotonicTime time) const;
  int CountHealthyMembersSince(MonotonicTime time) const;
  MonotonicTime GetRecoveryTime(ReplicaId replica_id) const;
  void CheckEjection(const MirrorEvent& event);

  World& world_;
  SimulatedHost& host_;
  SimulatedStateFile& state_file_;
  const VolumeId volume_id_;
  const MonotonicTime start_time_;
  // Of the latest acknowledged write: its arrival, and the generation of the mirror that acknowledged it.
  MonotonicTime last_write_arrival_time_;
  uint64_t last_write_generation_ = 0;
  uint64_t removal_sequence_ = 0;  // Exceeds the record's only if a restore of etcd has lost that detach.
  int status_change_count_ = 0;
  SimulatedVolumeClient client_;
  Attachment attachment_;
};

}  // namespace sidewinder
