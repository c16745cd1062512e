#pragma once

#include "mirror/io/write_path.h"

namespace sidewinder {

// Tells the replicas, lazily, which writes all of them have, so that they can clear their intent bitmaps.
// It never does so while a replica that the volume needs is stale, or while the replicas may differ.
class IntentCleaner {
 public:
  IntentCleaner(MirrorContext& context, const WritePath& write_path)
      : context_(context), write_path_(write_path) {}

  void Advance();
  // Clears without the usual delay, if clearing is allowed.
  void ClearIntent();
  bool IsIdle() const { return outstanding_count_ == 0; }

 private:
  bool CanClear() const;

  MirrorContext& context_;
  const WritePath& write_path_;
  std::optional<MonotonicTime> clear_time_;
  int outstanding_count_ = 0;
};

}  // namespace sidewinder
