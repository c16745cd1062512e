#pragma once

#include "store/layer_merge.h"

namespace sidewinder {

// Returns the space of deleted layers. One that is empty or has no child is removed, one with one child is
// merged first, and the others are kept. A chain is merged from its newest layer, which copies each sector
// once.
class LayerMerger final : private LayerMerge::Owner {
 public:
  explicit LayerMerger(const MergeContext& context)
      : context_(context), scan_timer_(context.loop), retry_timer_(context.loop) {}

  // Call after each change of the layers.
  void ScheduleMerges();
  void SetPacer(MergePacer& pacer) { pacer_ = &pacer; }
  // `handler` runs every few seconds while a merge is blocked.
  void SetDamageHandler(Task handler) { on_damage_ = std::move(handler); }

  size_t GetMergeCount() const { return merges_.size(); }
  // Calls `visit` with each child and range that a merge could not read.
  void ForEachUnreadableRange(absl::FunctionRef<void(const Layer&, ByteRange)> visit) const;

 private:
  struct Step {
    uint64_t byte_count = 0;
    absl::AnyInvocable<void(Task)> run;
  };

  void ScheduleStep(uint64_t byte_count, absl::AnyInvocable<void(Task)> step) override;
  bool IsRemoving(const Layer& layer) const override { return removing_numbers_.contains(layer.number); }
  void HandleMergeStatus(const LayerMerge& merge) override;

  void ScanDeletedLayers();
  void EndMerges();
  void ProcessDeletedLayer(const Layer& layer);
  void SubmitRemoval(LayerNumber number);
  void StartSteps();
  void RunStep(Step step);

  const MergeContext context_;
  MergePacer* pacer_ = nullptr;
  Task on_damage_ = [] {};
  std::map<LayerNumber, LayerMerge> merges_;  // By the deleted layer.
  absl::btree_set<LayerNumber> removing_numbers_;
  std::deque<Step> waiting_steps_;
  size_t running_step_count_ = 0;
  Timer scan_timer_;
  Timer retry_timer_;
  CallbackScope scope_;
};

}  // namespace sidewinder
