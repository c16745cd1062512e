#pragma once

#include "base/time.h"
#include "policy/volume_health.h"

// Lets a volume be repaired while the host of its guests is down. That owner is *suspended*: the volume is
// detached from it by force and repaired like any detached one, but commands still treat it as attached. When
// the host returns, it is the owner again, and its clients are as valid as before. See
// journal/owner-suspension.md, and tests/model/owner_suspension_model_test.cc.
namespace sidewinder {

// Empty unless the owner is suspended.
std::string GetSuspendedHost(const pb::VolumeRecord& volume);
// The owner for guests, suspended or not. Empty if there is none.
std::string GetGuestHost(const pb::VolumeRecord& volume);

// Requires an owner for guests, and no standby. Leaves the volume without an owner.
void SuspendOwner(pb::VolumeRecord& volume, uint64_t unix_milliseconds);
// Replaces any repair attachment. Aborted unless `host` is suspended.
absl::Status ResumeOwner(pb::VolumeRecord& volume, const std::string& host, uint64_t unix_milliseconds);

// True if `volume` is in quorum mode, its owner is down, and every in-sync replica but this one has lost that
// owner too. Its guests then get no answers, and the next attach can do without `replica_id`.
bool IsReplicaSkippable(const pb::VolumeRecord& volume, ReplicaId replica_id, const Topology& topology);

// Finds the owners that neither a controller nor the server of any in-sync replica has heard from for
// `delay`. Such an owner cannot be serving its guests. In quorum mode, one of those servers may be
// unavailable instead. It counts only time that it has observed.
class AbsentOwnerTracker {
 public:
  void ObserveFleet(const FleetSnapshot& fleet, Duration delay, MonotonicTime current_time);
  bool IsSuspensionDue(VolumeId volume_id) const {
    return absences_.contains(volume_id) && absences_.at(volume_id).is_due;
  }

 private:
  struct Absence {
    uint64_t assignment_sequence = 0;
    MonotonicTime start_time;
    bool is_due = false;
  };

  absl::flat_hash_map<VolumeId, Absence> absences_;
};

}  // namespace sidewinder
