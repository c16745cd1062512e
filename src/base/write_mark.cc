#include "base/write_mark.h"

#include <algorithm>
#include <array>
#include <bit>

namespace sidewinder {
namespace {

using HoleBitmapBytes = std::array<char, sizeof(HoleBitmap)>;

constexpr uint64_t kSequenceStep = 1 << 16;
constexpr uint64_t kMaxHoleCount = kSequenceStep - 1;  // Stands for this many or more.
constexpr size_t kMaxMountHistorySize = 64;
// Of consecutive mounts without records. Leaves room for the mounts before and after them.
constexpr size_t kMaxEmptyMountCount = kMaxMountHistorySize - 2;

uint64_t GetHoleCount(const WriteMark& mark) { return -mark.sequence % kSequenceStep; }
uint64_t GetHighestRecord(const WriteMark& mark) {
  return (mark.sequence + GetHoleCount(mark)) / kSequenceStep;
}

bool IsSubset(const WriteMark& mark, const WriteMark& last_mark) {
  if (mark.sequence > last_mark.sequence) return false;
  // Aligns `mark` with the window of `last_mark`. The records above its highest one become holes.
  const uint64_t distance = GetHighestRecord(last_mark) - GetHighestRecord(mark);
  const HoleBitmap aligned_holes = ~(~mark.holes << distance);
  if ((last_mark.holes & ~aligned_holes).any()) return false;
  // Below the window, `last_mark` must not have more holes than `mark`.
  return GetHoleCount(mark) == kMaxHoleCount || GetHoleCount(last_mark) - last_mark.holes.count() <=
                                                    GetHoleCount(mark) + distance - aligned_holes.count();
}

bool AreMountsEmpty(std::span<const WriteMark> mounts) {
  return std::ranges::all_of(mounts, [](const WriteMark& mark) { return mark.sequence == 0; });
}

bool IsOfOmittedMount(const WriteMark& mark, std::span<const WriteMark> mount_history) {
  const uint64_t mount_count = GetMountCount(mark.mount_id);
  for (size_t index = 1; mark.sequence == 0 && index < mount_history.size(); ++index) {
    if (mount_count > GetMountCount(mount_history[index].mount_id)) continue;
    // The front of the history may have lost a part of the run.
    return mount_count > GetMountCount(mount_history[index - 1].mount_id) &&
           (index >= kMaxEmptyMountCount || mount_history.size() == kMaxMountHistorySize) &&
           AreMountsEmpty(mount_history.first(index).last(std::min(index, kMaxEmptyMountCount)));
  }
  return false;
}

}  // namespace

std::string EncodeHoleBitmap(const HoleBitmap& holes) {
  const auto bytes = std::bit_cast<HoleBitmapBytes>(holes);
  return {bytes.data(), std::string_view(bytes.data(), bytes.size()).find_last_not_of('\0') + 1};
}

HoleBitmap DecodeHoleBitmap(std::string_view bytes) {
  HoleBitmapBytes padded_bytes{};
  bytes.copy(padded_bytes.data(), padded_bytes.size());
  return std::bit_cast<HoleBitmap>(padded_bytes);
}

uint64_t MakeReadOnlyMountId(const WriteMark& last_mark) {
  constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
  const uint64_t hash = (last_mark.mount_id * kOddMultiplier + last_mark.sequence) * kOddMultiplier;
  return MakeMountId(GetMountCount(last_mark.mount_id) + 1, hash >> 32);
}

bool IsRecordInMark(const WriteMark& mark, uint64_t mount_id, uint64_t record_sequence) {
  if (mark.mount_id != mount_id || record_sequence > GetHighestRecord(mark)) return false;
  const uint64_t distance = GetHighestRecord(mark) - record_sequence;
  return distance < mark.holes.size() ? !mark.holes[distance] : GetHoleCount(mark) == mark.holes.count();
}

uint64_t CountUnprovenRecords(const WriteMark& mark, const WriteMark& last_mark) {
  if (mark.mount_id != last_mark.mount_id || GetHoleCount(mark) != mark.holes.count()) return UINT64_MAX;
  uint64_t count =
      GetHighestRecord(last_mark) - std::min(GetHighestRecord(last_mark), GetHighestRecord(mark));
  for (HoleBitmap holes = mark.holes; holes.any(); holes >>= 1) ++count;
  return count;
}

bool EndsWithReadOnlyMount(std::span<const WriteMark> mount_history) {
  return mount_history.size() >= 2 &&
         mount_history.back().mount_id == MakeReadOnlyMountId(mount_history[mount_history.size() - 2]);
}

void DurableRecordSet::AddRecord(uint64_t sequence) {
  if (sequence > max_sequence_) {
    window_ <<= sequence - max_sequence_;
    max_sequence_ = sequence;
  }
  if (max_sequence_ - sequence < window_.size()) window_.set(max_sequence_ - sequence);
  ++record_count_;
}

WriteMark DurableRecordSet::GetMark(uint64_t mount_id) const {
  const uint64_t hole_count = std::min(max_sequence_ - record_count_, kMaxHoleCount);
  return {mount_id, max_sequence_ * kSequenceStep - hole_count, ~window_};
}

void AppendMount(std::vector<WriteMark>& mount_history, uint64_t mount_id) {
  if (mount_history.size() > kMaxEmptyMountCount &&
      AreMountsEmpty(std::span(mount_history).last(kMaxEmptyMountCount + 1)))
    mount_history.pop_back();
  mount_history.push_back({mount_id, 0});
  if (mount_history.size() > kMaxMountHistorySize)
    mount_history.erase(mount_history.begin(), mount_history.end() - kMaxMountHistorySize);
}

bool IsMarkCovered(WriteMark mark, std::span<const WriteMark> mount_history) {
  if (mark.mount_id == 0 || IsOfOmittedMount(mark, mount_history)) return true;
  for (const WriteMark& last_mark : mount_history) {
    if (last_mark.mount_id == mark.mount_id) return IsSubset(mark, last_mark);
    if (mark.sequence == 0 && mark.mount_id == MakeReadOnlyMountId(last_mark)) return true;
  }
  return !mount_history.empty() &&
         GetMountCount(mark.mount_id) < GetMountCount(mount_history.front().mount_id);
}

}  // namespace sidewinder
