#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/event_loop.h"
#include "base/range_set.h"
#include "protocol/messages.h"

namespace sidewinder {

class World;

// The ground truth about the one disk of a run that corrupts data, and about the errors that this excuses.
//
// A sector is lost if that disk has reported it as damaged while the volume had no other intact in-sync
// replica. It stays lost, on every copy, until a guest overwrites it. No other sector may be unreadable.
class CorruptionTracker {
 public:
  explicit CorruptionTracker(World& world) : world_(world) {}

  // The disk may damage data from now on.
  void SetCorruptDisk(const std::string& subject);
  bool IsCorruptDisk(const std::string& subject) const { return subject == corrupt_subject_; }
  bool HasCorruptDisk() const { return !corrupt_subject_.empty(); }
  // The damage may also be in its journal, checkpoints or tables.
  void RecordMetadataDamage() { has_metadata_damage_ = true; }
  bool HasMetadataDamage(const std::string& subject) const {
    return has_metadata_damage_ && IsCorruptDisk(subject);
  }
  // Until the next call, the replicas on this disk count as unreadable. `subject` may be empty.
  void SetDeadDisk(const std::string& subject);

  // Takes each reply of the corrupt disk to a read, a hash or a write.
  void RecordReply(VolumeId volume_id, const Frame& reply);
  // Call it before the volume's in-sync set changes.
  void UpdateLostSectors(VolumeId volume_id);
  void RecordAcknowledgedWrite(VolumeId volume_id, ByteRange range, MonotonicTime arrival_time);
  // True if a sector of `range` has been lost at any time since `time`.
  bool HasLostSector(VolumeId volume_id, ByteRange range, MonotonicTime time);

  // True if `record` has a member outside the corrupt disk that has all its data.
  bool HasIntactMember(VolumeId volume_id, const pb::MembershipRecord& record);

  // A mount of the corrupt disk lacks a durable record. `is_noticed` is true if the store has flagged that.
  void RecordDestroyedRecord(bool is_noticed);
  // True if the store did not notice the last destroyed record.
  bool HasSilentLoss() const { return has_silent_loss_; }
  // Runs after RecordDestroyedRecord.
  std::function<void()> check_evidence = [] {};
  // The unreadable ranges of the corrupt disk that will become readable by themselves.
  int transient_range_count = 0;

 private:
  struct LostSector {
    MonotonicTime loss_time;
    MonotonicTime overwrite_time = MonotonicTime::max();
  };
  struct VolumeDamage {
    RangeSet unrepaired_ranges;
    std::map<uint64_t, LostSector> lost_sectors;  // By offset.
  };

  World& world_;
  std::string corrupt_subject_;
  std::string dead_subject_;
  bool has_metadata_damage_ = false;
  bool has_silent_loss_ = false;
  std::map<VolumeId, VolumeDamage> volumes_;
};

}  // namespace sidewinder
