#pragma once

#include <optional>

#include "mirror/io/read_path.h"
#include "mirror/repair/comparison.h"

namespace sidewinder {

// Empties MirrorContext::unreconciled_blocks in the background. Blocks with equal hashes are dropped from the
// set; the others are read through the read path, which writes them back to every replica.
class Reconciler {
 public:
  Reconciler(MirrorContext& context, WritePath& write_path, ReadPath& read_path)
      : context_(context), write_path_(write_path), read_path_(read_path) {}

  void Advance();

 private:
  // Finds the ranges of a reported mismatch that a guest has overwritten before this mirror started, so that
  // one replica may serve them later.
  void CompareMismatch();
  void RepairNextRange();

  MirrorContext& context_;
  WritePath& write_path_;
  ReadPath& read_path_;
  std::optional<Comparison> mismatch_comparison_;
  std::optional<Comparison> comparison_;
  BlockSet different_blocks_;
  bool is_repairing_ = false;
  MonotonicTime last_pass_time_ = MonotonicTime::min();
  CallbackScope scope_;
};

}  // namespace sidewinder
