#pragma once

#include "attachment/attachment.h"

namespace sidewinder {

// One call of RemoveAssignment. It ends only the attachment that it finds first: after a restore of etcd, the
// volume's next attachment can have a sequence below `sequence` too.
class RemovalCall {
 public:
  explicit RemovalCall(uint64_t sequence) : sequence_(sequence) {}

  // Takes the volume's current `attachment`. Returns the call's result, or nothing while it must wait.
  std::optional<absl::Status> PollAttachment(Attachment& attachment) {
    if (std::exchange(is_started_, true) && !attachment.IsBeingRemoved()) return absl::OkStatus();
    const absl::Status status = attachment.StartRemoval(sequence_);
    return status.ok() ? std::nullopt : std::optional(status);
  }

 private:
  uint64_t sequence_;
  bool is_started_ = false;
};

}  // namespace sidewinder
