#pragma once

#include <vector>

#include "base/range_set.h"
#include "base/types.h"
#include "base/write_mark.h"
#include "proto/data.pb.h"

namespace sidewinder {

// What a replica's server reported at the last open, with the metadata that this mirror has stored since.
class OpenState {
 public:
  explicit OpenState(ReplicaId replica_id) : replica_id_(replica_id) {}

  ReplicaId replica_id() const { return replica_id_; }
  // Both are empty before the first open. The reply has no intent ranges; see ReplicaDifference.
  const pb::OpenReply& reply() const { return reply_; }
  const std::vector<WriteMark>& mount_history() const { return mount_history_; }
  bool is_missing() const { return is_missing_; }
  bool MayLackChecksums() const {
    return mount_history_.empty() || (reply_.has_unprotected_data() && !is_protected_);
  }
  // Returns the mark that covers the data that the replica had at the open, or WriteMark{} if it needs none.
  // Requires an earlier open.
  WriteMark GetOpenMark() const;
  // Returns the writes that a read-only mount has found, and that neither its server nor `acknowledged_mark`
  // proves durable. A power loss may undo them, so they count as failed writes.
  RangeSet FindUnflushedRanges(const WriteMark& acknowledged_mark) const;
  // Requires an earlier open.
  bool NamesCurrentMount(const google::protobuf::RepeatedPtrField<pb::ReplicaMark>& marks) const;

  // Requires that `reply` has a mount history.
  void RecordOpen(pb::OpenReply reply);
  void SetMissing(bool is_missing) { is_missing_ = is_missing; }
  void RecordStoredRecord(const pb::MembershipRecord& record) { *reply_.mutable_record() = record; }
  void RecordProtection() { is_protected_ = true; }  // A scrub has added the missing checksums.
  void RecordStoredRolledBackFlag() { reply_.set_rolled_back(true); }

 private:
  const ReplicaId replica_id_;
  pb::OpenReply reply_;
  std::vector<WriteMark> mount_history_;
  bool is_missing_ = false;
  bool is_protected_ = false;
};

}  // namespace sidewinder
