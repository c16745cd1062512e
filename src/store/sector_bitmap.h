#pragma once

#include "absl/container/inlined_vector.h"
#include "store/ranges.h"

namespace sidewinder {

// A bitmap of the sectors of a short window, which needs no allocation up to 64 KiB. Each range must lie in
// the window, and each other set must have the same window.
class SectorBitmap {
 public:
  SectorBitmap() = default;
  explicit SectorBitmap(ByteRange window)
      : first_offset_(window.offset), words_(AlignUp(window.length, kWordSize) / kWordSize) {}

  void Add(ByteRange range) {
    ForEachWord(range, [](uint64_t& word, uint64_t mask) { word |= mask; });
  }
  void Remove(ByteRange range) {
    ForEachWord(range, [](uint64_t& word, uint64_t mask) { word &= ~mask; });
  }
  void Remove(const SectorBitmap& other) {
    for (size_t index = 0; index < words_.size(); ++index) words_[index] &= ~other.words_[index];
  }
  void Intersect(const SectorBitmap& other) {
    for (size_t index = 0; index < words_.size(); ++index) words_[index] &= other.words_[index];
  }

  bool operator==(const SectorBitmap&) const = default;
  bool IsEmpty() const {
    return std::ranges::all_of(words_, [](uint64_t word) { return word == 0; });
  }
  bool Contains(uint64_t offset) const {
    return (words_[(offset - first_offset_) / kWordSize] &
            GetRangeMask({offset - first_offset_, 1}, kSectorSize)) != 0;
  }

  // Calls `visit` with each maximal run, in ascending order. `visit` may remove sectors of its run.
  template <typename Visitor>
  void ForEachRun(Visitor visit) const {
    ByteRange run;
    for (size_t index = 0; index < words_.size(); ++index) {
      ForEachBitRun(words_[index], kSectorSize, [&](ByteRange bits) {
        bits.offset += first_offset_ + index * kWordSize;
        if (run.length > 0 && run.end() != bits.offset) visit(std::exchange(run, {}));
        run = {bits.offset - run.length, run.length + bits.length};
      });
    }
    if (run.length > 0) visit(run);
  }
  // The same with the part of each run that lies in `range`, which may exceed the window.
  template <typename Visitor>
  void ForEachRun(ByteRange range, Visitor visit) const {
    ForEachRun([&](ByteRange run) {
      if (run.Overlaps(range)) visit(run.Intersect(range));
    });
  }

 private:
  static constexpr uint64_t kWordSize = 64 * kSectorSize;

  template <typename Update>
  void ForEachWord(ByteRange range, Update update) {
    ForEachPart({range.offset - first_offset_, range.length}, kWordSize, [&](ByteRange part) {
      update(words_[part.offset / kWordSize], GetRangeMask(part, kSectorSize));
    });
  }

  uint64_t first_offset_ = 0;
  absl::InlinedVector<uint64_t, 2> words_;
};

}  // namespace sidewinder
