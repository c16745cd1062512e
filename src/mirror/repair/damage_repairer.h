#pragma once

#include "mirror/io/read_path.h"

namespace sidewinder {

// Returns the sectors that were last seen damaged on every in-sync replica.
RangeSet FindUnreadableRanges(const ReplicaSet& replicas);

// Rewrites the known damage of each in-sync replica from another one, whichever request found it, and reports
// repairs and unreadable sectors as events.
class DamageRepairer {
 public:
  DamageRepairer(MirrorContext& context, WritePath& write_path, ReadPath& read_path)
      : context_(context), write_path_(write_path), read_path_(read_path) {}

  void Advance();
  // True if no repair runs, and all known damage of the in-sync replicas is beyond repair or awaits space.
  bool IsIdle() const;

 private:
  RangeSet FindRepairableRanges(const Replica& replica) const;
  void StartRepairs(const Replica& replica);
  // Reads the unreadable sectors again where a read error may have ended. They can then repair the others.
  void RetryUnreadableRanges();
  // The padding after the volume's end holds zeroes, and no guest could overwrite damage there.
  void RepairPadding();
  void CountRepairs();
  void EmitEvents();

  MirrorContext& context_;
  WritePath& write_path_;
  ReadPath& read_path_;
  int outstanding_count_ = 0;
  MonotonicTime next_repair_time_;
  int retry_count_ = 0;  // Outstanding reads of RetryUnreadableRanges.
  uint64_t next_retry_offset_ = 0;
  MonotonicTime next_retry_time_;
  MonotonicTime next_event_time_;
  std::map<ReplicaId, RangeSet> unreported_repairs_;
  RangeSet reported_unreadable_ranges_;
};

}  // namespace sidewinder
