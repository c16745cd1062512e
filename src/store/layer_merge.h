#pragma once

#include <deque>

#include "store/checkpoint_scheduler.h"
#include "store/mutation_queue.h"
#include "store/replica_reader.h"

namespace sidewinder {

// The parts of a mounted store that merges use.
struct MergeContext {
  EventLoop& loop;
  StoreState& state;
  MutationQueue& queue;
  ReplicaReader& reader;
  RelocationPlanner& relocations;
  CheckpointScheduler& checkpoints;
};

// Moves what a deleted layer supplies to its only child into that child. It allocates nothing, and no step
// changes the child's contents, so it may stop anywhere. See journal/snapshot-layers.md.
//
// 1. A checkpoint retires the records that name the layer.
// 2. The child adopts each extent that it lacks. In the others it is filled with the sectors that it
// inherits.
// 3. A checkpoint stores the child's blocks that were completed from the layer.
// 4. The child gets the layer's zero bits, which from now on hide none of its data.
// 5. A checkpoint stores those, unless there are none.
//
// The layer can then be removed.
class LayerMerge {
 public:
  class Owner {
   public:
    // Runs `step` when it may transfer `byte_count` bytes. The step runs its argument when it has ended.
    virtual void ScheduleStep(uint64_t byte_count, absl::AnyInvocable<void(Task)> step) = 0;
    virtual bool IsRemoving(const Layer& layer) const = 0;
    // The status has changed to another than kRunning.
    virtual void HandleMergeStatus(const LayerMerge& merge) = 0;

   protected:
    ~Owner() = default;
  };

  // The merge may be destroyed unless it is running.
  enum class Status : uint8_t {
    kRunning,
    kBlocked,  // Only unreadable ranges remain. It tries them again in a few seconds.
    kAborted,  // The child is gone.
    kFinished,
  };

  // `layer` must outlive the merge.
  LayerMerge(const MergeContext& context, Owner& owner, const Layer& layer);

  LayerNumber child_number() const { return child_number_; }
  Status status() const { return status_; }
  // The child's sectors that could not be read, or could not be told from inherited ones.
  const RangeSet& unreadable_ranges() const { return unreadable_ranges_; }

 private:
  // Returns null if the child is gone or being removed.
  Layer* FindChild() const;
  void SetStatus(Status status);

  void StartPass(const std::vector<ByteRange>& ranges);
  void ContinuePass();
  void FinishPass();
  // Advances `remaining_ranges_` to the layer's next extent, and returns the start of that part.
  std::optional<uint64_t> FindNextOffset();
  // Removes and returns the part of the first remaining range that precedes the next multiple of `alignment`.
  ByteRange TakeRange(uint64_t alignment);
  bool NeedsFill(const Layer& child, uint64_t offset) const;
  // Runs `step` when the owner allows it, and continues the pass once the step has ended.
  void RunStep(uint64_t byte_count, absl::AnyInvocable<void(Layer&)> step);
  // A step ends when each callback from here has run.
  StatusCallback AddPendingOperation();
  void FinishOperation();

  void AdoptExtents(Layer& child);
  bool TryAdoptExtent(Layer& child, uint64_t offset);
  void FillChild(ByteRange range, const Buffer& data, const SectorBitmap& inherited_sectors);
  bool TryFillRange(ReplicaHandle& handle, uint64_t offset, const Buffer& data);
  void MoveZeroBits(uint64_t first_offset);

  const MergeContext context_;
  Owner& owner_;
  const Layer& layer_;
  const LayerNumber child_number_;
  Status status_ = Status::kRunning;
  std::deque<ByteRange> remaining_ranges_;  // Of the present pass.
  RangeSet postponed_ranges_;               // They were busy, and get another pass.
  RangeSet unreadable_ranges_;
  int pending_operation_count_ = 0;
  Task on_step_ended_;
  Timer timer_;
};

}  // namespace sidewinder
