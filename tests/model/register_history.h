#pragma once

#include <array>
#include <cstdint>

namespace sidewinder {

// Decides whether the history of one block is strictly linearizable, in a few bytes of a model's state.
//
// Each write stores a new version. A history is linearizable unless two versions that took effect must each
// precede the other, as in LinearizabilityChecker. Version 0 is the initial content.
class RegisterHistory {
 public:
  using Version = uint8_t;
  using VersionMask = uint8_t;
  static constexpr Version kMaxVersionCount = 4;

  Version GetVersionCount() const { return version_count_; }

  Version StartWrite() {
    predecessor_masks_[version_count_] = finished_mask_;
    return version_count_++;
  }
  void AcknowledgeWrite(Version version) { FinishRead(0, version); }
  // The write has taken effect by now, or never does.
  void FailWrite(Version version) { finished_mask_ |= 1 << version; }
  void FailOutstandingWrites() { finished_mask_ = (1 << version_count_) - 1; }

  // Returns the `predecessor_mask` for FinishRead.
  VersionMask StartRead() const { return finished_mask_; }
  void FinishRead(VersionMask predecessor_mask, Version version) {
    predecessor_masks_[version] |= predecessor_mask & ~(1 << version);
    finished_mask_ |= 1 << version;
    applied_mask_ |= 1 << version;
  }

  // Erases the versions that cannot become part of a violation, given that only those of `readable_mask` can
  // still be read or acknowledged. Returns the others.
  VersionMask PruneVersions(VersionMask readable_mask) {
    VersionMask kept_mask = readable_mask;
    for (Version version = 0; version < version_count_; ++version) {
      if ((predecessor_masks_[version] & readable_mask) != 0) kept_mask |= applied_mask_ & (1 << version);
    }
    for (Version version = 0; version < version_count_; ++version)
      predecessor_masks_[version] &= (kept_mask >> version & 1) != 0 ? kept_mask : 0;
    finished_mask_ &= kept_mask;
    applied_mask_ &= kept_mask;
    return kept_mask;
  }

  bool IsLinearizable() const {
    for (Version first = 0; first < version_count_; ++first) {
      for (Version second = 0; second < first; ++second) {
        if (IsPredecessor(first, second) && IsPredecessor(second, first)) return false;
      }
    }
    return true;
  }

 private:
  bool IsPredecessor(Version earlier, Version later) const {
    return (predecessor_masks_[later] & applied_mask_ & (1 << earlier)) != 0;
  }

  // By version: those with a request that ended before one of its own requests started.
  std::array<VersionMask, kMaxVersionCount> predecessor_masks_{};
  VersionMask finished_mask_ = 1;
  VersionMask applied_mask_ = 1;  // Acknowledged or read.
  Version version_count_ = 1;
};

}  // namespace sidewinder
