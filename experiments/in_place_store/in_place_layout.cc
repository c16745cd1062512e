#include "experiments/in_place_store/in_place_layout.h"

#include <deque>
#include <list>

#include "experiments/in_place_store/durable_array.h"
#include "store/checksum.h"
#include "store/write_order.h"

namespace sidewinder {
namespace {

constexpr uint64_t kExtentSize = 256 * kKiB;
constexpr uint64_t kRegionSize = 4 * kMiB;
constexpr uint64_t kRegionsPerWord = 32;
constexpr uint64_t kMarkSlotCount = 256;
constexpr uint32_t kZeroedExtentTarget = 4096;

// The disk holds a ring of write mark records, the intent bitmap, the extent map and then the extents.
class InPlaceLayout final : public BenchmarkLayout {
 public:
  explicit InPlaceLayout(const LayoutContext& context)
      : loop_(context.loop),
        disk_(context.disk),
        volume_stride_(AlignUp(context.volume_size, kRegionSize)),
        intent_(context, kMarkSlotCount * kBlockSize,
                context.volume_count * volume_stride_ / kRegionSize / kRegionsPerWord + 1),
        extents_(context, intent_.GetEndOffset(), context.volume_count * volume_stride_ / kExtentSize),
        next_extent_(
            std::max<uint32_t>(std::ranges::max(extents_.words()), extents_.GetEndOffset() / kExtentSize) +
            1),
        zeroed_end_(next_extent_) {}

  void Read(size_t volume_index, ByteRange range, ResultCallback<Buffer> callback) override {
    range.offset += volume_index * volume_stride_;
    if (range.offset % kExtentSize + range.length <= kExtentSize && GetExtent(range) != 0) {
      return disk_.Read(GetDiskRange(range), TrafficClass::kGuest, std::move(callback));
    }
    auto read =
        std::make_shared<PendingRead>(PendingRead{Buffer::AllocateZeroed(range.length), std::move(callback)});
    ForEachPart(range, kExtentSize, [&](ByteRange part) {
      if (GetExtent(part) == 0) return;
      ++read->pending_count;
      disk_.Read(GetDiskRange(part), TrafficClass::kGuest, [=](absl::StatusOr<Buffer> data) {
        std::ranges::copy(GetValueOrThrow(data).span(), read->output.data() + (part.offset - range.offset));
        read->FinishPart();
      });
    });
    loop_.Post([read] { read->FinishPart(); });
  }

  void Write(size_t volume_index, uint64_t offset, Buffer data, StatusCallback callback) override {
    const ByteRange range{volume_index * volume_stride_ + offset, data.size()};
    PendingWrite& write = writes_.emplace_front(PendingWrite{range, std::move(data), std::move(callback)});
    write.position = writes_.begin();
    order_.AddWrite(range, &write, [&](PendingWrite& predecessor) {
      predecessor.successors.push_back(&write);
      ++write.pending_count;
    });
    ForEachPart(range, kRegionSize, [&](ByteRange part) { SetIntent(part.offset / kRegionSize, write); });
    unallocated_writes_.push_back(&write);
    AllocateExtents();
  }

  void ClearIntent(size_t volume_index) override {
    ForEachPart({volume_index * volume_stride_, volume_stride_}, kRegionSize, [&](ByteRange part) {
      const auto [index, mask] = GetIntentBit(part.offset / kRegionSize);
      if ((intent_.words()[index] & mask) == 0 || order_.HasOverlap(part)) return;
      intent_.SetWord(index, intent_.words()[index] & ~mask);
      intent_.PersistWord(index, [] {});
    });
  }

 private:
  struct PendingRead {
    Buffer output;
    ResultCallback<Buffer> callback;
    int pending_count = 1;

    void FinishPart() {
      if (--pending_count == 0) callback(std::move(output));
    }
  };

  // First waits for its extents, its intent and the overlapping writes. Then writes the data, the extent map
  // and the write mark in parallel.
  struct PendingWrite {
    ByteRange range;
    Buffer data;
    StatusCallback callback;
    int pending_count = 1;
    bool has_started = false;
    std::vector<PendingWrite*> successors;
    std::list<PendingWrite>::iterator position;
  };

  static std::pair<size_t, uint32_t> GetIntentBit(uint64_t region) {
    return {region / kRegionsPerWord, 1U << region % kRegionsPerWord};
  }
  uint32_t GetExtent(ByteRange part) const { return extents_.words()[part.offset / kExtentSize]; }
  ByteRange GetDiskRange(ByteRange part) const {
    return {GetExtent(part) * kExtentSize + part.offset % kExtentSize, part.length};
  }

  Task AddStep(PendingWrite& write) {
    ++write.pending_count;
    return [this, &write] { FinishStep(write); };
  }

  void FinishStep(PendingWrite& write) {
    if (--write.pending_count > 0) return;
    if (std::exchange(write.has_started, true)) return FinishWrite(write);
    // A waiting write of the same range supersedes this one, so a hot block does not cost a round per write.
    if (write.successors.empty() || write.successors[0]->range != write.range) return StartWrite(write);
    StatusCallback& later = write.successors[0]->callback;
    later = [first = std::exchange(write.callback, [](absl::Status) {}),
             second = std::move(later)](absl::Status status) mutable {
      first(status);
      second(status);
    };
    FinishWrite(write);
  }

  void SetIntent(uint64_t region, PendingWrite& write) {
    const auto [index, mask] = GetIntentBit(region);
    if (intent_.AreBitsDurable(index, mask)) return;
    intent_.SetWord(index, intent_.words()[index] | mask);
    intent_.PersistWord(index, AddStep(write));
  }

  void AllocateExtents() {
    while (!unallocated_writes_.empty() && TryAllocate(unallocated_writes_.front()->range)) {
      PendingWrite& write = *unallocated_writes_.front();
      unallocated_writes_.pop_front();
      FinishStep(write);
    }
    ZeroExtents();
  }

  bool TryAllocate(ByteRange range) {
    for (uint64_t index = range.offset / kExtentSize; index * kExtentSize < range.end(); ++index) {
      if (extents_.words()[index] != 0) continue;
      if (next_extent_ == disk_.GetSize() / kExtentSize) throw std::runtime_error("the disk is full");
      if (next_extent_ == zeroed_end_) return false;
      extents_.SetWord(index, next_extent_++);
    }
    return true;
  }

  void ZeroExtents() {
    const uint32_t count =
        std::min<uint64_t>(kZeroedExtentTarget, disk_.GetSize() / kExtentSize - zeroed_end_);
    if (count == 0 || zeroed_end_ - next_extent_ >= kZeroedExtentTarget || std::exchange(is_zeroing_, true))
      return;
    auto publish_extents = [this, count](absl::Status status) {
      ThrowIfError(status);
      is_zeroing_ = false;
      zeroed_end_ += count;
      AllocateExtents();
    };
    disk_.WriteZeroes({zeroed_end_ * kExtentSize, count * kExtentSize}, TrafficClass::kMetadata,
                      [this, publish_extents](absl::Status status) {
                        ThrowIfError(status);
                        disk_.Flush(publish_extents);
                      });
  }

  void WriteDurably(uint64_t offset, Buffer data, TrafficClass traffic_class, Task on_durable) {
    disk_.Write(offset, {std::move(data)}, Durability::kDurable, traffic_class,
                [on_durable = std::move(on_durable)](absl::Status status) mutable {
                  ThrowIfError(status);
                  on_durable();
                });
  }

  void StartWrite(PendingWrite& write) {
    ForEachPart(write.range, kExtentSize, [&](ByteRange part) {
      WriteDurably(GetDiskRange(part).offset, write.data.Slice(part.offset - write.range.offset, part.length),
                   TrafficClass::kGuest, AddStep(write));
      const size_t index = part.offset / kExtentSize;
      if (!extents_.AreBitsDurable(index, GetExtent(part))) extents_.PersistWord(index, AddStep(write));
    });
    if (mark_waiters_.empty()) loop_.Post([this] { WriteMarkRecord(); });
    mark_waiters_.push_back(AddStep(write));
  }

  // One record for the writes of a loop iteration.
  void WriteMarkRecord() {
    Buffer record = Buffer::AllocateZeroed(kBlockSize);
    StoreValue(record.span(), 0, ++mark_sequence_);
    WriteDurably(mark_sequence_ % kMarkSlotCount * kBlockSize, std::move(record), TrafficClass::kMetadata,
                 [waiters = std::exchange(mark_waiters_, {})]() mutable {
                   for (Task& waiter : waiters) waiter();
                 });
  }

  void FinishWrite(PendingWrite& write) {
    order_.RemoveWrite(write.range, &write);
    for (PendingWrite* successor : write.successors) FinishStep(*successor);
    StatusCallback callback = std::move(write.callback);
    writes_.erase(write.position);
    callback(absl::OkStatus());
  }

  EventLoop& loop_;
  Disk& disk_;
  const uint64_t volume_stride_;
  DurableArray intent_;
  DurableArray extents_;  // The disk offset of each logical extent, divided by kExtentSize; 0 if it has none.
  uint32_t next_extent_;
  uint32_t zeroed_end_;  // The extents from `next_extent_` to this one are durably zero.
  bool is_zeroing_ = false;
  std::list<PendingWrite> writes_;
  std::deque<PendingWrite*> unallocated_writes_;
  WriteOrder<PendingWrite> order_;
  std::vector<Task> mark_waiters_;
  uint64_t mark_sequence_ = 0;
};

}  // namespace

std::unique_ptr<BenchmarkLayout> CreateInPlaceLayout(const LayoutContext& context) {
  return std::make_unique<InPlaceLayout>(context);
}

}  // namespace sidewinder
