#pragma once

#include <algorithm>

#include "base/types.h"

namespace sidewinder {

// Only the end of a checkpoint frees journal space, and on a saturated disk that takes seconds. So the last
// of the free space is handed out as the checkpoint progresses. See journal/store-admission.md.
class JournalPacer {
 public:
  JournalPacer() = default;
  // The sizes at the start of a checkpoint, which will free `used_size`.
  JournalPacer(uint64_t free_size, uint64_t used_size) {
    const uint64_t share = (free_size + used_size) / 3;
    kept_size_ = share - std::min(share, used_size);
    paced_size_ = std::min(share, free_size - kept_size_);
  }

  // The free space that data may not use yet. `progress` goes from 0 to 1.
  uint64_t GetWithheldSize(double progress) const {
    return kept_size_ + AlignDown(static_cast<uint64_t>(paced_size_ * (1 - progress)), kStepSize);
  }

 private:
  static constexpr uint64_t kStepSize = 256 * kKiB;  // Lets the admitted writes share a batch.

  uint64_t kept_size_ = 0;  // So that the next checkpoint has a share to hand out too.
  uint64_t paced_size_ = 0;
};

}  // namespace sidewinder
