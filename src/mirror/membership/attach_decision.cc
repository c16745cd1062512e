#include "mirror/membership/attach_decision.h"

#include <utility>

namespace sidewinder {
namespace {

RecordSummary FindHighestRecord(const AttachEvidence& evidence) {
  RecordSummary highest = evidence.witness_record.value_or(evidence.etcd_record.value_or(RecordSummary()));
  const auto observe_record = [&](const std::optional<RecordSummary>& record) {
    if (record && record->version > highest.version) highest = *record;
  };
  observe_record(evidence.etcd_record);
  for (const auto& record : evidence.replica_records) observe_record(record);
  // A set that was rebuilt after a restore has no version, but still shows that an ejection was committed.
  if (evidence.etcd_record) highest.member_mask &= ~highest.suspect_mask | evidence.etcd_record->member_mask;
  return highest;
}

// A replica's inconsistent flag is a record of its own that omits it. Only a rejoin names it in a later
// record, which may have reached etcd or a peer before the replica.
ReplicaMask FindInconsistentReplicas(const AttachEvidence& evidence, const RecordSummary& highest) {
  ReplicaMask inconsistent_mask = 0;
  for (int slot_index = 0; slot_index < kMaxReplicaCount; ++slot_index) {
    const std::optional<RecordSummary>& record = evidence.replica_records[slot_index];
    if (!record) continue;
    const ReplicaMask rejoined_mask = highest.version > record->version ? highest.member_mask : 0;
    inconsistent_mask |= (1U << slot_index) & ~record->member_mask & ~rejoined_mask;
  }
  return inconsistent_mask;
}

}  // namespace

AttachDecision DecideAttach(const AttachEvidence& evidence) {
  if (!evidence.witness_record && !evidence.etcd_record) return {};
  const RecordSummary highest = FindHighestRecord(evidence);
  AttachDecision decision;
  decision.inconsistent_mask = FindInconsistentReplicas(evidence, highest);

  // A higher record is only prepared, unless the witness is a copy from before its commit.
  const ReplicaMask witness_mask =
      evidence.witness_record && !evidence.may_witness_be_copy ? evidence.witness_record->member_mask : 0;
  decision.member_mask =
      (highest.member_mask | witness_mask) & evidence.layout_mask & ~decision.inconsistent_mask;
  decision.suspect_mask = decision.member_mask & (~highest.member_mask | highest.suspect_mask);

  ReplicaMask needed_mask = highest.member_mask;
  // A restore of etcd can remove a replica of the granted set from the layout.
  if (evidence.etcd_record && !evidence.witness_record) {
    if (highest.version == evidence.etcd_record->version) needed_mask = 0;
    needed_mask |= evidence.etcd_record->member_mask & evidence.layout_mask;
  }
  if (evidence.is_etcd_outdated) needed_mask |= evidence.layout_mask;
  if (evidence.may_witness_be_copy)
    needed_mask |=
        evidence.layout_mask & (evidence.etcd_record ? evidence.etcd_record->member_mask : kAllReplicasMask);
  decision.unfenced_mask = needed_mask & ~evidence.fenced_mask & ~evidence.lost_mask;

  if (evidence.may_witness_be_copy && decision.unfenced_mask != 0) return decision;
  // A lost replica counts as the skipped one, since it and another may both be serving the previous owner.
  const ReplicaMask absent_mask = needed_mask & (~evidence.fenced_mask | evidence.lost_mask);
  if (evidence.may_skip && !evidence.witness_record && !evidence.is_etcd_outdated &&
      std::has_single_bit(absent_mask) && absent_mask != kUnknownReplicaMask &&
      (decision.member_mask & evidence.fenced_mask & ~evidence.lost_mask) != 0)
    decision.skipped_mask = std::exchange(decision.unfenced_mask, 0);
  if (evidence.witness_record || decision.unfenced_mask == 0)
    decision.candidate_mask = decision.member_mask & evidence.fenced_mask & ~evidence.lost_mask;
  return decision;
}

}  // namespace sidewinder
