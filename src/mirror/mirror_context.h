#pragma once

#include <string>

#include "mirror/detection/running_clock.h"
#include "mirror/io/write_history.h"
#include "mirror/membership/attach_state.h"
#include "mirror/mirror.h"
#include "mirror/repair/volume_divergence.h"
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

// The objects that the components of one mirror share. Each keeps its state private, and offers named
// operations. Requests and replies are handled as they arrive; all other work is level-triggered: each
// wake-up of `clock` calls Advance on every component. Whoever changes a state that a step depends on
// requests that wake-up.
class MirrorContext {
 public:
  MirrorContext(const MirrorConfig& mirror_config, pb::VolumeLayout layout,
                MirrorEnvironment mirror_environment, ComponentObserver& component_observer, Task advance);

  const pb::VolumeLayout& layout() const { return layout_; }
  // Replaces the layout if the revision is higher, and returns whether it did. Then applies it to `replicas`.
  bool AdoptLayout(const pb::VolumeLayout& new_layout);
  // Has no effect if the volume is at least that large.
  void GrowVolume(uint64_t size_bytes) { layout_.set_size_bytes(std::max(layout_.size_bytes(), size_bytes)); }

  uint64_t last_stream_number() const { return last_stream_number_; }
  uint64_t AllocateStreamNumber() { return ++last_stream_number_; }

  // Returns by when a request of `submit_time` has left the host. The 2 s of an attach have no room for that.
  MonotonicTime GetSendTime(MonotonicTime submit_time) const {
    return attach.HasDelayed(submit_time) ? submit_time
                                          : submit_time + clock.GetSendDelay(ReplicaLink::kOverdueAge);
  }
  ByteRange GetVolumeRange() const { return {0, AlignUp(layout_.size_bytes(), kBlockSize)}; }
  // Returns a random duration between half of `delay` and `delay`.
  Duration AddJitter(Duration delay) const;
  void EmitEvent(MirrorEvent::Kind kind, const Replica* replica, std::string detail);

  const MirrorConfig config;
  MirrorEnvironment environment;
  ComponentObserver& observer;
  RunningClock clock;
  AttachState attach;
  ReplicaSet replicas;
  WriteHistory writes;
  VolumeDivergence divergence{*this};
  MirrorCounters counters;  // Statistics only.

 private:
  pb::VolumeLayout layout_;
  uint64_t last_stream_number_ = 0;
};

}  // namespace sidewinder
