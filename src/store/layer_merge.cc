#include "store/layer_merge.h"

#include "base/coverage.h"
#include "store/layer_ranges.h"
#include "store/write_planner.h"

namespace sidewinder {
namespace {

constexpr uint64_t kMaxFillSize = 256 * kKiB;
// Bounds the time that one step blocks the event loop.
constexpr size_t kMaxExtentsPerMergeStep = 1024;
constexpr Duration kPostponedPassDelay = 100ms;
constexpr Duration kBlockedPassDelay = 5s;

}  // namespace

LayerMerge::LayerMerge(const MergeContext& context, Owner& owner, const Layer& layer)
    : context_(context),
      owner_(owner),
      layer_(layer),
      child_number_(layer.children.front()->number),
      timer_(context.loop) {
  context_.checkpoints.AwaitCheckpoint([this] { StartPass({kDataRange}); });
}

Layer* LayerMerge::FindChild() const {
  Layer* child = context_.state.layers.FindLayer(child_number_);
  return child == nullptr || owner_.IsRemoving(*child) ? nullptr : child;
}

void LayerMerge::SetStatus(Status status) {
  status_ = status;
  owner_.HandleMergeStatus(*this);
}

void LayerMerge::StartPass(const std::vector<ByteRange>& ranges) {
  CountRareBranch("store.merge_pass_started");
  status_ = Status::kRunning;
  remaining_ranges_.assign(ranges.begin(), ranges.end());
  ContinuePass();
}

void LayerMerge::ContinuePass() {
  const Layer* child = FindChild();
  if (child == nullptr) return SetStatus(Status::kAborted);
  while (const std::optional<uint64_t> offset = FindNextOffset()) {
    if (!NeedsFill(*child, *offset))
      return RunStep(kBlockSize, [this](Layer& layer) { AdoptExtents(layer); });
    const ByteRange range = TakeRange(kMaxFillSize);
    uint64_t valid_size = 0;
    for (const ByteRange part : context_.state.extents.GetValidRanges(layer_.number, range))
      valid_size += part.length;
    if (valid_size == 0) continue;
    return RunStep(2 * valid_size, [this, range](const Layer& layer) {
      context_.reader.ReadUnmergedSectors(
          layer, range,
          [this, range, done = AddPendingOperation()](const absl::StatusOr<Buffer>& data,
                                                      const SectorBitmap& sectors) mutable {
            data.ok() ? FillChild(range, *data, sectors) : postponed_ranges_.Add(range);
            done(absl::OkStatus());
          });
    });
  }
  FinishPass();
}

void LayerMerge::FinishPass() {
  if (!postponed_ranges_.IsEmpty()) {
    CountRareBranch("store.merge_postponed");
    return timer_.Start(kPostponedPassDelay,
                        [this] { StartPass(std::exchange(postponed_ranges_, {}).GetRuns()); });
  }
  if (unreadable_ranges_.IsEmpty()) return context_.checkpoints.AwaitCheckpoint([this] { MoveZeroBits(0); });
  CountRareBranch("store.merge_blocked");
  timer_.Start(kBlockedPassDelay, [this] { StartPass(unreadable_ranges_.GetRuns()); });
  SetStatus(Status::kBlocked);
}

std::optional<uint64_t> LayerMerge::FindNextOffset() {
  for (; !remaining_ranges_.empty(); remaining_ranges_.pop_front()) {
    ByteRange& range = remaining_ranges_.front();
    const std::optional<uint64_t> offset = context_.state.extents.FindNextOffset(layer_.number, range.offset);
    if (range.length == 0 || !offset || *offset >= range.end()) continue;
    range = range.Intersect({*offset, kMaxVolumeSize});
    return range.offset;
  }
  return std::nullopt;
}

ByteRange LayerMerge::TakeRange(uint64_t alignment) {
  ByteRange& remaining_range = remaining_ranges_.front();
  const ByteRange range =
      remaining_range.Intersect({AlignDown(remaining_range.offset, alignment), alignment});
  remaining_range = {range.end(), remaining_range.length - range.length};
  return range;
}

bool LayerMerge::NeedsFill(const Layer& child, uint64_t offset) const {
  const ExtentMap& extents = context_.state.extents;
  return extents.FindExtent(child.number, offset) && !HasZeroBit(extents, child, offset);
}

void LayerMerge::RunStep(uint64_t byte_count, absl::AnyInvocable<void(Layer&)> step) {
  owner_.ScheduleStep(byte_count, [this, step = std::move(step)](Task on_ended) mutable {
    on_step_ended_ = std::move(on_ended);
    pending_operation_count_ = 1;
    if (Layer* child = FindChild()) step(*child);
    FinishOperation();
  });
}

// A mutation that reports an error still takes effect, before the next checkpoint.
StatusCallback LayerMerge::AddPendingOperation() {
  ++pending_operation_count_;
  return [this](const absl::Status&) { FinishOperation(); };
}

void LayerMerge::FinishOperation() {
  if (--pending_operation_count_ > 0) return;
  timer_.Start(0s, [this] {
    std::exchange(on_step_ended_, nullptr)();
    ContinuePass();
  });
}

void LayerMerge::AdoptExtents(Layer& child) {
  for (size_t count = 0; count < kMaxExtentsPerMergeStep; ++count) {
    const std::optional<uint64_t> offset = FindNextOffset();
    if (!offset || NeedsFill(child, *offset) ||
        std::cmp_greater(pending_operation_count_, kMaxRecordsPerBatch))
      return;
    const ByteRange range = TakeRange(context_.state.layout.extent_size);
    unreadable_ranges_.Remove(range);
    if (!HasZeroBit(context_.state.extents, child, *offset) && !TryAdoptExtent(child, *offset))
      postponed_ranges_.Add(range);
  }
}

// The extent moves at once, so that the child's next write uses it. That write waits for the record, which
// lets a later discard clear the valid units for good.
bool LayerMerge::TryAdoptExtent(Layer& child, uint64_t offset) {
  StoreState& state = context_.state;
  const ByteRange range = AlignOutward({offset, 1}, state.layout.extent_size);
  ReplicaHandle& handle = context_.queue.GetLayerHandle(child);
  if (handle.order.HasOverlap(range) || !context_.queue.CanAdmitRequest()) return false;
  auto plan = [&](Mutation& mutation) {
    CountRareBranch("store.merge_adopted_extent");
    JournalRecord record{.type = RecordType::kAdoptExtent,
                         .layer_number = child.number,
                         .extent = *state.extents.FindExtent(layer_.number, offset),
                         .range = range};
    record.AddIntentRange(range);
    state.extents.TransferExtent(record.extent, child.number);
    mutation.handle = &handle;
    mutation.range = range;
    mutation.entries.push_back({record});
    return absl::OkStatus();
  };
  context_.queue.AdmitRequestNow({.callback = AddPendingOperation(), .plan = plan});
  return true;
}

// A mutation in flight may be a seal, which leaves its sectors inherited. So those get another pass.
void LayerMerge::FillChild(ByteRange range, const Buffer& data, const SectorBitmap& inherited_sectors) {
  Layer* child = FindChild();
  if (child == nullptr) return;
  if (!NeedsFill(*child, range.offset)) return postponed_ranges_.Add(range);
  ReplicaHandle& handle = context_.queue.GetLayerHandle(*child);
  unreadable_ranges_.Remove(range);
  std::vector<ByteRange> inherited_ranges;
  for (size_t index = 0; index < range.length / kSectorSize; ++index) {
    const ByteRange sector{range.offset + index * kSectorSize, kSectorSize};
    if (context_.state.device.poison().IsUnreadable(data.span().subspan(index * kSectorSize))) {
      unreadable_ranges_.Add(sector);
    } else if (inherited_sectors.Contains(sector.offset)) {
      handle.order.HasOverlap(sector) ? postponed_ranges_.Add(sector) : AppendRange(inherited_ranges, sector);
    }
  }
  for (const ByteRange part : inherited_ranges) {
    if (!TryFillRange(handle, part.offset, data.Slice(part.offset - range.offset, part.length)))
      postponed_ranges_.Add(part);
  }
}

bool LayerMerge::TryFillRange(ReplicaHandle& handle, uint64_t offset, const Buffer& data) {
  if (!context_.queue.CanAdmitRequest()) return false;
  auto plan = [&](Mutation& mutation) {
    CountRareBranch("store.merge_filled_range");
    mutation.handle = &handle;
    mutation.range = {offset, data.size()};
    mutation.traffic_class = TrafficClass::kBackground;
    mutation.is_layer_copy = true;
    PlanWrite(context_.state, context_.relocations, data, /*host_sequence=*/0,
              context_.queue.AcceptsDirectWrites(), mutation);
    return absl::OkStatus();
  };
  context_.queue.AdmitRequestNow({.callback = AddPendingOperation(), .plan = plan});
  return true;
}

// The child of a root needs no zero bits once it is the root.
void LayerMerge::MoveZeroBits(uint64_t first_offset) {
  const Layer* child = FindChild();
  if (child == nullptr) return SetStatus(Status::kAborted);
  ExtentMap& extents = context_.state.extents;
  const LayerNumber source = GetZeroBitOwner(layer_.number);
  const LayerNumber target = GetZeroBitOwner(child->number);
  uint64_t next_offset = first_offset;
  for (size_t count = 0; count < kMaxExtentsPerMergeStep; ++count) {
    const std::optional<uint64_t> offset = extents.FindNextOffset(source, next_offset);
    if (!offset || layer_.parent == nullptr) {
      if (next_offset == 0) return SetStatus(Status::kFinished);
      return context_.checkpoints.AwaitCheckpoint([this] { SetStatus(Status::kFinished); });
    }
    CountRareBranch("store.merge_moved_zero_bits");
    const ExtentIndex entry = *extents.FindExtent(source, *offset);
    if (const std::optional<ExtentIndex> child_entry = extents.FindExtent(target, *offset)) {
      extents.AddValidUnits(*child_entry, extents.GetValidUnits(entry));
    } else {
      extents.TransferExtent(entry, target);
    }
    next_offset = *offset + context_.state.layout.extent_size;
  }
  timer_.Start(0s, [this, next_offset] { MoveZeroBits(next_offset); });
}

}  // namespace sidewinder
