#include "mirror/mirror_context.h"

#include "protocol/messages.h"

namespace sidewinder {

MirrorContext::MirrorContext(const MirrorConfig& mirror_config, MirrorEnvironment mirror_environment,
                             ComponentObserver& component_observer, Task advance)
    : config(mirror_config),
      environment(std::move(mirror_environment)),
      observer(component_observer),
      clock(environment.loop, std::move(advance)) {}

bool MirrorContext::AdoptLayout(const pb::VolumeLayout& new_layout) {
  if (new_layout.revision() <= layout.revision() && !layout.replicas().empty()) return false;
  layout = MergeLayouts(layout, new_layout);
  clock.WakeNow();
  return true;
}

void MirrorContext::ApplyLayout() {
  for (Replica* replica : replicas.Select()) replica->is_removed = true;
  for (const pb::ReplicaLocation& location : layout.replicas()) {
    if (Replica* replica = replicas.Find(location.replica_id())) {
      replica->location = location;
      replica->is_removed = false;
    } else {
      replicas.Add(*this, location);
    }
  }
  for (Replica* replica : replicas.Select()) {
    replica->is_lost = std::ranges::count(layout.lost_replica_ids(), replica->id()) > 0;
    if (replica->is_lost) replica->link.Disconnect(absl::CancelledError("the replica was declared lost"));
  }
}

void MirrorContext::RecordMark(Replica& replica, WriteMark mark) {
  if (replica.IsRolledBack() || !replica.expected_mark.Advance(mark)) return;
  environment.state_file.StoreMark(replica.slot_index, replica.id(), mark);
}

google::protobuf::RepeatedPtrField<pb::ReplicaMark> MirrorContext::GetMarks(ReplicaMask mask) const {
  google::protobuf::RepeatedPtrField<pb::ReplicaMark> marks;
  for (const Replica* replica : replicas.Select(mask)) {
    if (replica->expected_mark.mark().mount_id == 0) continue;
    pb::ReplicaMark& entry = *marks.Add();
    entry.set_replica_id(replica->id());
    *entry.mutable_mark() = EncodeMark(replica->expected_mark.mark());
  }
  return marks;
}

void MirrorContext::RecordMissedWrite(Replica& replica, ByteRange range) {
  if (range.length <= kMaxDataLength) return replica.dirty_blocks.Add(range);
  // Only zeroing is this long. A comparison skips what neither replica has allocated; a copy would not.
  replica.unverified_blocks.Add(range);
  replica.last_missed_sequence = last_write_sequence;
  if (replica.role() == ReplicaRole::kTarget) ++divergence_count;
}

void MirrorContext::RecordDivergence(ByteRange range) {
  ++divergence_count;
  for (Replica* replica : replicas.Select(~replicas.GetRequiredMask())) RecordMissedWrite(*replica, range);
  if (std::popcount(replicas.GetRequiredMask()) > 1) {
    unreconciled_blocks.Add(range);
    observer.HandleDivergence(range);
  }
  clock.WakeNow();
}

void MirrorContext::DistrustUnsettledRanges() {
  for (const ByteRange range : std::exchange(unsettled_ranges, {}).GetRuns()) RecordDivergence(range);
}

Duration MirrorContext::AddJitter(Duration delay) const {
  return delay - Duration(environment.loop.GenerateRandom() % (delay.count() / 2 + 1));
}

void MirrorContext::EmitEvent(MirrorEvent::Kind kind, const Replica* replica, std::string detail) {
  MirrorEvent event{.kind = kind, .detail = std::move(detail)};
  if (replica != nullptr) {
    event.replica_id = replica->id();
    event.server = replica->location.server();
  }
  environment.handle_event(event);
}

}  // namespace sidewinder
