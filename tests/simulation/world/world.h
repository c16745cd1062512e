#pragma once

#include <deque>

#include "policy/ownership.h"
#include "tests/simulation/world/corruption_tracker.h"
#include "tests/simulation/world/guest.h"
#include "tests/simulation/world/impairments.h"
#include "tests/simulation/world/intact_copy_tracker.h"
#include "tests/simulation/world/simulated_controller.h"
#include "tests/simulation/world/simulated_host.h"
#include "tests/simulation/world/simulated_operator.h"
#include "tests/simulation/world/simulated_server.h"
#include "tests/simulation/world/world_config.h"

namespace sidewinder {

// A whole cluster and its guests in virtual time, with the ground truth that the promises are checked
// against.
//
// It starts with healthy volumes. Volume i, from 1, has the id i, is attached to host i - 1, and has replicas
// on servers i - 1 and i, modulo the node counts, unless `has_common_server` is set.
class World {
 public:
  explicit World(const WorldConfig& config);
  ~World();

  const WorldConfig& config() const { return config_; }
  Scheduler& scheduler() { return scheduler_; }
  SimulatedNetwork& network() { return network_; }
  Impairments& impairments() { return impairments_; }
  CorruptionTracker& corruption() { return corruption_; }
  IntactCopyTracker& intact_copies() { return intact_copies_; }
  SimulatedController& controller() { return controller_; }
  SimulatedOperator& admin() { return admin_; }
  std::deque<SimulatedServer>& servers() { return servers_; }
  std::deque<SimulatedHost>& hosts() { return hosts_; }
  std::deque<Guest>& guests() { return guests_; }
  // A volume that was created later has a guest that sends no request.
  Guest& guest(VolumeId volume_id) {
    return volume_id <= guests_.size() ? guests_.at(volume_id - 1)
                                       : idle_guests_.try_emplace(volume_id, *this, volume_id).first->second;
  }

  // Both require that the node exists.
  SimulatedServer& FindServer(const std::string& name);
  SimulatedHost& FindHost(const std::string& name);
  const pb::VolumeRecord& GetVolumeRecord(VolumeId volume_id) {
    return controller_.GetVolumeRecord(volume_id);
  }
  // Returns the attachment on the host that etcd names, or null.
  SimulatedAttachment* FindOwner(VolumeId volume_id);
  // True if the volume serves guests on exactly two replicas, and no repair, move or report is pending.
  bool IsSettled(VolumeId volume_id);

  // Evaluates `condition` every 10 ms. Returns false after `timeout` or a violation.
  bool WaitUntil(absl::FunctionRef<bool()> condition, Duration timeout = 60s);
  // Ends early after a violation.
  void RunFor(Duration duration);

  // Changes the assignment in etcd at once. Unlike admin().AttachVolume, it does not ask an owner to detach.
  void AttachVolume(VolumeId volume_id, const SimulatedHost& host, AttachKind kind);
  void SetBlocked(const SimulatedNode& source, const SimulatedNode& destination, bool is_blocked);
  // While set, control plane messages take up to several seconds, which reorders them.
  void SetCallsDelayed(bool are_calls_delayed);
  bool are_calls_delayed() const { return are_calls_delayed_; }
  Duration DrawCallDelay();

  // Cuts the server's power and replaces a disk's contents. The replicas that it held count as damaged.
  void ReplaceDisk(SimulatedServer& server, uint32_t disk_index, SparseImage contents);
  // The replicas that the disk has held may lack acknowledged writes from now on.
  void RecordDamagedDisk(SimulatedServer& server, uint32_t disk_index);
  bool IsDamaged(ReplicaId replica_id) const { return damage_times_.contains(replica_id); }
  bool WasEverDamaged(ReplicaId replica_id) const { return ever_damaged_ids_.contains(replica_id); }
  // The replica was in sync for a write that arrived at `time`, so damage from before then has been repaired.
  void RecordReplicaInUse(ReplicaId replica_id, MonotonicTime time);

  // The mount of the replica's disk met an unreadable journal block, which may have held an acknowledged
  // write. The replica counts as damaged once a host without its marks flags it before its next write.
  void RecordUnreadableJournal(ReplicaId replica_id) {
    unreadable_journal_times_[replica_id] = scheduler_.GetTime();
  }
  void RecordFlagWithoutMarks(ReplicaId replica_id);

  void RecordCommit(VolumeId volume_id, const pb::MembershipRecord& record);
  // The true in-sync set.
  const pb::MembershipRecord& GetCommittedRecord(VolumeId volume_id) { return committed_records_[volume_id]; }

  // Called when a server crashes and when it mounts a disk.
  // `is_final` means that no disk with a later record of the replica can return.
  void RecordStoredRecord(const pb::StoredReplica& replica, bool is_final = false);
  // The highest record that a server held when it crashed, unless the next mount of the undamaged disk showed
  // that it was not durable. It may be an ejection that was never committed.
  pb::MembershipRecord GetHighestStoredRecord(VolumeId volume_id);

  void RecordMirrorEvent(const MirrorEvent& event);
  const std::vector<MirrorEvent>& mirror_events() const { return mirror_events_; }

  // Keeps the first violation, which has the form "kind: details".
  void ReportViolation(const std::string& description);
  // Ends every wait, and ignores later violations.
  void AbandonRun();
  bool IsStopped() const { return is_abandoned_ || !violation_.empty(); }
  const std::string& violation() const { return violation_; }

 private:
  void CreateVolumes();
  void CreateClone(pb::VolumeLayout layout);
  pb::VolumeLayout MakeInitialLayout(VolumeId volume_id);

  const WorldConfig config_;
  Scheduler scheduler_;
  SimulatedNetwork network_;
  Impairments impairments_{scheduler_};
  std::string violation_;
  bool is_abandoned_ = false;
  bool are_calls_delayed_ = false;
  std::map<ReplicaId, MonotonicTime> damage_times_;
  std::set<ReplicaId> ever_damaged_ids_;
  CorruptionTracker corruption_{*this};
  IntactCopyTracker intact_copies_{*this};
  std::map<ReplicaId, MonotonicTime> unreadable_journal_times_;
  std::map<VolumeId, pb::MembershipRecord> committed_records_;
  std::map<VolumeId, std::map<ReplicaId, pb::MembershipRecord>> stored_records_;
  std::vector<MirrorEvent> mirror_events_;
  std::deque<Guest> guests_;
  std::map<VolumeId, Guest> idle_guests_;
  SimulatedController controller_{*this, "controller"};
  SimulatedOperator admin_{*this};
  std::deque<SimulatedServer> servers_;
  std::deque<SimulatedHost> hosts_;
};

}  // namespace sidewinder
