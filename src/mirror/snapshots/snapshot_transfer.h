#pragma once

#include <deque>
#include <map>

#include "mirror/snapshots/snapshot_inventory.h"

namespace sidewinder {

// A range of a snapshot, and its contents.
struct SnapshotPart {
  ByteRange range;
  Buffer data;                    // Empty for zeroes, and for an unreadable part.
  bool is_unreadable = false;     // It is damaged in every copy that can be reached.
  bool may_be_temporary = false;  // A read error causes that damage.
};

// Reads parts of a snapshot in ascending order as background traffic, and passes them to a writer. Takes
// damaged sectors from the other copies. Stops at the first error. Destroying it abandons its requests.
class SnapshotTransfer {
 public:
  // Is called only from Advance. The callback may run inside the call.
  using Writer = absl::AnyInvocable<void(SnapshotPart part, StatusCallback callback)>;

  // Transfers the changes that `source` lists for `query`, from its offset up to `end_offset`.
  SnapshotTransfer(MirrorContext& context, SnapshotInventory& inventory, const Replica& source,
                   pb::GetChangesRequest query, uint64_t end_offset, Writer writer);
  // Transfers `ranges`. Unlike the other, it records no damage, so that a repair starts no further one.
  SnapshotTransfer(MirrorContext& context, SnapshotInventory& inventory, const Replica& source,
                   SnapshotId snapshot_id, const std::vector<ByteRange>& ranges, Writer writer);

  // Starts reads only if `may_read` is set.
  void Advance(bool may_read = true);

  const absl::Status& error() const { return error_; }
  bool IsComplete() const {
    return error_.ok() && query_.offset() >= end_offset_ && runs_.empty() && steps_.empty();
  }
  // The writer has succeeded for every part below this offset.
  uint64_t GetCompletedOffset() const;

 private:
  struct Run {
    ByteRange range;
    bool is_zero;
  };
  enum class StepState { kUnread, kReading, kRead, kWriting };
  struct Step {
    SnapshotPart part;
    StepState state = StepState::kUnread;
    ReplicaMask damaged_mask = 0;
  };

  void ListChanges(Replica& source);
  absl::Status RecordChanges(const Frame& reply);
  void StartSteps();
  void ReadPart(Step& step, Replica& source);
  void HandleReadReply(uint64_t offset, const Replica& replica, Frame reply);
  void WritePart(Step& step);

  MirrorContext& context_;
  SnapshotInventory& inventory_;
  const StreamHandle source_;
  pb::GetChangesRequest query_;  // The next one.
  const uint64_t end_offset_;
  Writer writer_;
  bool is_listing_ = false;
  std::deque<Run> runs_;            // Listed, and not yet in `steps_`.
  std::map<uint64_t, Step> steps_;  // By offset.
  absl::Status error_;
  CallbackScope scope_;
};

struct SnapshotChanges {
  RangeSet changed_ranges;
  RangeSet allocated_ranges;
};
// Takes the reply to a kGetChanges.
absl::StatusOr<SnapshotChanges> ParseChanges(const Frame& reply);

// Returns a request with kSnapshotFlag.
FrameHeader MakeSnapshotHeader(FrameType type, SnapshotId snapshot_id, ByteRange range, uint8_t flags = 0);

}  // namespace sidewinder
