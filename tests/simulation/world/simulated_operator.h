#pragma once

#include <memory>

#include "policy/ownership.h"

namespace sidewinder {

class World;

// Starts admin calls as the CLI does, and ignores their results. Has no effect while the controller is down.
class SimulatedOperator {
 public:
  explicit SimulatedOperator(World& world) : world_(world) {}

  void AttachVolume(VolumeId volume_id, const std::string& host, AttachKind kind);
  void DetachVolume(VolumeId volume_id, bool is_forced) { DetachHost(volume_id, /*host=*/"", is_forced); }
  // Has no effect without a standby.
  void DetachStandby(VolumeId volume_id);
  void SetFencingMode(VolumeId volume_id, bool is_quorum);
  void SetReplicaCount(VolumeId volume_id, int replica_count);
  void DrainServer(const std::string& server, bool is_cancellation);
  void DeclareServerLost(const std::string& server, bool allows_data_loss);
  // Takes the runbook's next step for the volumes that are not verified. Requires that every node runs.
  void UnblockRestore();
  // Giving up what a running server lacks must not cover the only intact replica, which that server has.
  void CheckLastCopies();
  // Returns whether the controllers notice the restore and verify every volume. If they wait, this confirms
  // the servers, and then declares only `lost_server` lost, unless that is empty.
  bool FinishRestore(const std::string& lost_server = "");

  // True while a takeover, a forced detach or a declaration that allows data loss is in progress.
  bool IsRunningRiskyCall() const;

 private:
  // Gives up `server` for each volume that waits for it and has an intact in-sync replica.
  void AbandonAwaitedServer(const std::string& server);
  void RecordLastCopy(VolumeId volume_id, const std::string& server);
  void DetachHost(VolumeId volume_id, const std::string& host, bool is_forced);

  World& world_;
  std::vector<std::weak_ptr<const void>> risky_calls_;
  std::map<VolumeId, ReplicaId> last_copies_;
};

}  // namespace sidewinder
