#include "store/extent_trimmer.h"

#include <algorithm>

namespace sidewinder {
namespace {

constexpr uint64_t kMaxTrimSize = 8 * kMiB;
// A file system blocks all other I/O to a file while it punches a hole, so trimming gets 5% of the time.
constexpr int kPauseRatio = 19;
constexpr Duration kMinPause = 1ms;
constexpr Duration kMaxPause = 5s;
constexpr Duration kMaxFastLatency = 50ms;  // Of a probe or a trim.
constexpr Duration kKeepDuration = 30s;

}  // namespace

ExtentTrimmer::ExtentTrimmer(EventLoop& loop, BadBlockDisk& disk, const StoreLayout& layout,
                             ExtentAllocator& allocator, Task on_extents_returned)
    : loop_(loop),
      disk_(disk),
      layout_(layout),
      allocator_(allocator),
      on_extents_returned_(std::move(on_extents_returned)),
      pause_timer_(loop) {}

void ExtentTrimmer::KeepReplacedExtent() {
  if (kept_count_ * layout_.extent_size < layout_.GetJournalSize()) ++kept_count_;
  keep_timer_.Start(kKeepDuration, [this] {
    kept_count_ = 0;
    StartTrimming();
  });
}

void ExtentTrimmer::StartTrimming() {
  if (is_in_flight_ || pause_timer_.IsPending() || allocator_.GetUntrimmedCount() <= kept_count_) return;
  is_in_flight_ = true;
  disk_.Probe(ProbeKind::kDurableWrite, [this, start_time = loop_.GetTime()](const absl::Status&) {
    is_in_flight_ = false;
    if (loop_.GetTime() - start_time <= kMaxFastLatency) return TrimRun();
    pause_timer_.Start(kMaxPause, [this] { StartTrimming(); });
  });
}

void ExtentTrimmer::TrimRun() {
  const ExtentRun run = allocator_.StartTrim(max_extent_count_, kept_count_);
  if (run.extent_count == 0) return;
  is_in_flight_ = true;
  const ByteRange range{layout_.GetExtentOffset(run.first_extent), run.extent_count * layout_.extent_size};
  disk_.WriteZeroes(range, TrafficClass::kMetadata, [this, run, start_time = loop_.GetTime()](absl::Status) {
    is_in_flight_ = false;
    allocator_.FinishTrim(run);
    const Duration latency = loop_.GetTime() - start_time;
    const uint32_t next_count =
        latency <= kMaxFastLatency ? std::max(max_extent_count_, 2 * run.extent_count) : run.extent_count / 2;
    max_extent_count_ =
        std::max<uint64_t>(1, std::min<uint64_t>(next_count, kMaxTrimSize / layout_.extent_size));
    const Duration pause = std::clamp<Duration>(kPauseRatio * latency, kMinPause, kMaxPause);
    pause_timer_.Start(pause, [this] { StartTrimming(); });
    on_extents_returned_();
  });
}

}  // namespace sidewinder
