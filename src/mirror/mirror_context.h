#pragma once

#include <string>

#include "mirror/detection/running_clock.h"
#include "mirror/mirror.h"
#include "mirror/replica.h"

namespace sidewinder {

// Calls from a component to the mirror that owns it, for changes that other components must see at once.
class ComponentObserver {
 public:
  virtual ~ComponentObserver() = default;
  virtual void HandleStreamOpened(Replica& replica) = 0;
  virtual void HandleStreamClosed(Replica& replica) = 0;
  // The required replicas may differ in `range`, since a write to it has failed.
  virtual void HandleDivergence(ByteRange range) = 0;
  // A fence or record of `generation` exists that is not lower than this mirror's fence.
  virtual void HandleLaterOwner(uint64_t generation) = 0;
  virtual void HandleOwnershipLost(std::string reason) = 0;
  // True if a guest request or the attach may be waiting for `replica`.
  virtual bool IsAwaited(const Replica& replica) const = 0;
};

// The state that the components of one mirror share. Requests and replies are handled as they arrive; all
// other work is level-triggered: each wake-up of `clock` calls Advance on every component.
struct MirrorContext {
  MirrorContext(const MirrorConfig& mirror_config, MirrorEnvironment mirror_environment,
                ComponentObserver& component_observer, Task advance);

  // Replaces `layout` if the revision is higher, and returns whether it did.
  bool AdoptLayout(const pb::VolumeLayout& new_layout);
  // Adds and updates replicas from `layout`, and sets is_removed on those that it lacks.
  void ApplyLayout();

  // Notes a mark from a reply. Only a later one replaces the replica's.
  void RecordMark(Replica& replica, WriteMark mark);
  google::protobuf::RepeatedPtrField<pb::ReplicaMark> GetMarks(ReplicaMask mask) const;

  // Notes that `replica`, which is not required, may lack a write to `range`.
  void RecordMissedWrite(Replica& replica, ByteRange range);
  // Notes that the replicas may hold different bytes in `range`, none of them acknowledged.
  void RecordDivergence(ByteRange range);
  // Records the divergence of `unsettled_ranges`, and empties them.
  void DistrustUnsettledRanges();
  // Makes reads include the writes that are now outstanding, and keeps their intent, until they complete.
  void RaiseMinClearSequence() { min_clear_sequence = last_write_sequence; }

  // True if the attach has used part of the 2 s of a request that arrived at `arrival_time`.
  bool HasAwaitedAttach(MonotonicTime arrival_time) const {
    return !is_serving || arrival_time <= serving_start_time;
  }
  // Returns by when a request of `submit_time` has left the host. The 2 s of an attach have no room for that.
  MonotonicTime GetSendTime(MonotonicTime submit_time) const {
    return HasAwaitedAttach(submit_time) ? submit_time
                                         : submit_time + clock.GetSendDelay(ReplicaLink::kOverdueAge);
  }
  ByteRange GetVolumeRange() const { return {0, AlignUp(layout.size_bytes(), kBlockSize)}; }
  // Returns a random duration between half of `delay` and `delay`.
  Duration AddJitter(Duration delay) const;
  void EmitEvent(MirrorEvent::Kind kind, const Replica* replica, std::string detail);

  const MirrorConfig config;
  MirrorEnvironment environment;
  ComponentObserver& observer;
  RunningClock clock;
  pb::VolumeLayout layout;
  pb::Fence fence;
  ReplicaSet replicas;
  MirrorCounters counters;
  bool is_serving = false;
  MonotonicTime serving_start_time;
  // How long the attach has waited for late opens, and for records that it then had to replace.
  Duration attach_lag{};
  uint64_t last_stream_number = 0;
  uint64_t last_write_sequence = 0;

  // Blocks in which the required replicas may differ once their outstanding writes succeed.
  BlockSet unreconciled_blocks;
  // Copies of these ranges included writes that a source had failed. It completes them, unless it crashes.
  RangeSet unsettled_ranges;
  // A comparison that spans a change of this counter is void.
  uint64_t divergence_count = 0;

  // True if a replica may have intent bits set.
  bool has_intent = false;
  uint64_t min_clear_sequence = 0;  // See RaiseMinClearSequence.
};

}  // namespace sidewinder
