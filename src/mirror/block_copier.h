#pragma once

#include "mirror/write_path.h"

namespace sidewinder {

// Copies a target's dirty blocks from the in-sync replicas, as background traffic. A block stops being dirty
// when its latest content is sent on the target's ordered stream, and becomes dirty again if that write
// fails.
class BlockCopier {
 public:
  BlockCopier(MirrorContext& context, WritePath& write_path, Replica& target)
      : context_(context), write_path_(write_path), target_(target) {}

  // Fills the copy window, unless it is nearly full. Finished copies refill it.
  void StartCopies();
  bool IsIdle() const { return outstanding_count_ == 0; }

 private:
  void HandleSourceReply(ByteRange range, const WriteCapture& capture, Frame reply);
  void FinishCopy(ByteRange range);

  MirrorContext& context_;
  WritePath& write_path_;
  Replica& target_;
  uint64_t next_offset_ = 0;
  int outstanding_count_ = 0;
  uint64_t outstanding_bytes_ = 0;
  uint64_t source_failure_count_ = 0;  // Also selects the source.
  MonotonicTime next_pass_time_;
  CallbackScope scope_;
};

}  // namespace sidewinder
