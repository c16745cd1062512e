#include "store/layer_merger.h"

#include "base/coverage.h"
#include "store/layer_ranges.h"

namespace sidewinder {
namespace {

constexpr size_t kMaxRunningStepCount = 2;
constexpr Duration kRemovalRetryDelay = 1s;

bool IsMergeable(const Layer& layer) {
  return layer.state == LayerState::kDeleted && layer.children.size() <= 1;
}

}  // namespace

void LayerMerger::ScheduleMerges() {
  const StoreState& state = context_.state;
  if (state.read_only_error.ok() && !scan_timer_.IsPending() && !state.layers.deleted_numbers().empty())
    scan_timer_.Start(0s, [this] { ScanDeletedLayers(); });
}

void LayerMerger::ForEachUnreadableRange(absl::FunctionRef<void(const Layer&, ByteRange)> visit) const {
  for (const auto& [number, merge] : merges_) {
    const Layer* child = context_.state.layers.FindLayer(merge.child_number());
    if (child == nullptr) continue;
    for (const ByteRange range : merge.unreadable_ranges().GetRuns()) visit(*child, range);
  }
}

void LayerMerger::HandleMergeStatus(const LayerMerge& merge) {
  if (merge.status() == LayerMerge::Status::kBlocked) on_damage_();
  ScheduleMerges();
}

void LayerMerger::ScanDeletedLayers() {
  LayerTree& layers = context_.state.layers;
  absl::erase_if(removing_numbers_, [&](LayerNumber number) { return layers.FindLayer(number) == nullptr; });
  EndMerges();
  for (const LayerNumber number : layers.deleted_numbers()) ProcessDeletedLayer(*layers.FindLayer(number));
}

// Nothing repairs a deleted child, so a blocked merge gives way to that child's own.
void LayerMerger::EndMerges() {
  std::erase_if(merges_, [this](const auto& entry) {
    const LayerMerge::Status status = entry.second.status();
    if (status == LayerMerge::Status::kFinished) SubmitRemoval(entry.first);
    if (status != LayerMerge::Status::kBlocked) return status != LayerMerge::Status::kRunning;
    const Layer* child = context_.state.layers.FindLayer(entry.second.child_number());
    return child == nullptr || IsMergeable(*child);
  });
}

// A replay needs the parent that the record of a pending child names.
void LayerMerger::ProcessDeletedLayer(const Layer& layer) {
  if (IsRemoving(layer) || merges_.contains(layer.number) ||
      std::ranges::count(layer.children, LayerState::kPending, &Layer::state) > 0)
    return;
  if (layer.children.empty() || CountLayerExtents(context_.state.extents, layer) == 0)
    return SubmitRemoval(layer.number);
  if (!IsMergeable(layer) || IsMergeable(*layer.children.front()) || IsRemoving(*layer.children.front()) ||
      (layer.parent != nullptr && merges_.contains(layer.parent->number)))
    return;
  merges_.try_emplace(layer.number, context_, static_cast<Owner&>(*this), layer);
}

void LayerMerger::SubmitRemoval(LayerNumber number) {
  removing_numbers_.insert(number);
  auto plan = [this, number](Mutation& mutation) {
    Layer* layer = context_.state.layers.FindLayer(number);
    ReplicaHandle* handle = layer == nullptr ? nullptr : &context_.queue.GetLayerHandle(*layer);
    if (handle == nullptr || handle->order.HasOverlap(kMetadataRange)) return absl::OkStatus();
    CountRareBranch("store.layer_removed");
    mutation.handle = handle;
    mutation.range = kWholeReplicaRange;
    // The record is valid only after the checkpoints of the merge.
    mutation.entries.push_back({{.type = RecordType::kRemoveLayer,
                                 .layer_number = number,
                                 .operand = context_.state.committed_checkpoint_number}});
    return absl::OkStatus();
  };
  auto retry_on_error = [this](const absl::Status& status) {
    if (status.ok() || retry_timer_.IsPending()) return;
    retry_timer_.Start(kRemovalRetryDelay, [this] {
      for (const LayerNumber other : absl::btree_set<LayerNumber>(removing_numbers_)) SubmitRemoval(other);
    });
  };
  context_.queue.SubmitRequest({.type = RecordType::kRemoveLayer, .callback = retry_on_error, .plan = plan});
}

void LayerMerger::ScheduleStep(uint64_t byte_count, absl::AnyInvocable<void(Task)> step) {
  waiting_steps_.push_back({byte_count, std::move(step)});
  StartSteps();
}

void LayerMerger::StartSteps() {
  while (running_step_count_ < kMaxRunningStepCount && !waiting_steps_.empty()) {
    ++running_step_count_;
    Step step = std::move(waiting_steps_.front());
    waiting_steps_.pop_front();
    const uint64_t byte_count = step.byte_count;
    Task start = scope_.Bind([this, step = std::move(step)]() mutable { RunStep(std::move(step)); });
    pacer_ == nullptr ? start() : pacer_->AcquireBudget(byte_count, std::move(start));
  }
}

// A step cannot wait for space between its read and its writes. So it first takes a turn among the writes,
// with a request that adds no record.
void LayerMerger::RunStep(Step step) {
  auto run_step = [this, step = std::move(step)](const absl::Status&) mutable {
    step.run([this, byte_count = step.byte_count] {
      --running_step_count_;
      if (pacer_ != nullptr) pacer_->ReleaseBudget(byte_count);
      StartSteps();
    });
  };
  context_.queue.SubmitRequest({.type = RecordType::kAdoptExtent,
                                .callback = std::move(run_step),
                                .plan = [](Mutation&) { return absl::OkStatus(); }});
}

}  // namespace sidewinder
