#pragma once

#include <list>
#include <memory>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/sequence_map.h"
#include "mirror/io/range_index.h"
#include "mirror/io/write_capture.h"
#include "mirror/mirror_context.h"
#include "mirror/repair/write_pacer.h"

namespace sidewinder {

enum class WriteOrigin {
  kGuest,
  kWriteBack,  // Data that a read has returned, and on which the replicas may differ.
  kRepair,     // Acknowledged data that a replica could not read.
};

// A write that has not been acknowledged.
struct PendingWrite {
  uint64_t sequence = 0;
  ByteRange range;
  Buffer data;  // Empty for zeroes.
  WriteOrigin origin = WriteOrigin::kGuest;
  bool is_unreadable = false;  // It makes its range read as damaged.
  MonotonicTime submit_time;
  Duration queue_time{};  // The longest of the replicas that have answered.
  // Arrival of the oldest guest request that waits for this write. Nothing ever moves it forward.
  MonotonicTime arrival_time;
  ReplicaMask unanswered_mask = 0;
  ReplicaMask failed_mask = 0;
  // Recipients that have not refused it. Never empty for a write that was resent or replaces a repair.
  ReplicaMask unrefused_mask = 0;
  ReplicaMask optional_mask = 0;  // See SubmitRewrite.
  bool is_reordered = false;  // A replica has got it and an overlapping write out of order, through a retry.
  absl::Status error;
  StatusCallback callback;
  std::vector<StatusCallback> waiters;
};

// Returns the request for a write of `data`. If that is empty, it writes zeroes or unreadable sectors.
FrameHeader MakeWriteHeader(ByteRange range, const Buffer& data, uint64_t sequence,
                            bool is_unreadable = false);

// Sends each write to all replicas in one order, and acknowledges it once every required replica has stored
// it. A write fails only if it fails on every in-sync replica; otherwise it waits for an ejection, but see
// FailWritesWithoutSpace.
class WritePath {
 public:
  explicit WritePath(MirrorContext& context) : context_(context) {}

  // `range` must fit in one frame. Empty `data` means zeroes, or with `is_unreadable` sectors that read as
  // damaged. No pending write may overlap those.
  void Submit(ByteRange range, Buffer data, MonotonicTime arrival_time, StatusCallback callback,
              WriteOrigin origin = WriteOrigin::kGuest, bool is_unreadable = false);
  // As Submit, for data that each replica of `optional_mask` has already, or cannot read. Above a snapshot it
  // needs space, and such a replica stays in sync if it refuses the write for lack of that.
  void SubmitRewrite(ByteRange range, Buffer data, MonotonicTime arrival_time, WriteOrigin origin,
                     ReplicaMask optional_mask);
  // As Submit, but first holds the write, in order, while WritePacer says so.
  void SubmitPaced(ByteRange range, Buffer data, MonotonicTime arrival_time, StatusCallback callback);
  // Submits every write that SubmitPaced holds.
  void ReleaseHeldWrites();

  // Sends a replica's unanswered writes on its new stream. Servers answer overlapping writes in order, so
  // only a retry can land on top of a later one.
  void ResendWrites(Replica& replica);
  // Call it once `replica` is stale: what it has not stored becomes dirty. The next Advance acknowledges what
  // waited for it.
  void ExcludeReplica(Replica& replica, bool was_required);
  void Advance();
  void FailWrites(const absl::Status& error);
  // Call it if the in-sync replicas cannot store an ejection. Each write that waits for one because a replica
  // is out of space then counts as failed on all of them.
  void FailWritesWithoutSpace();

  // Captures the writes to `range` that a replica of `source_mask` has not answered, and all later ones.
  std::shared_ptr<WriteCapture> StartCapture(ByteRange range, ReplicaMask source_mask);

  // In submission order. The pointers are valid until a write completes.
  absl::InlinedVector<PendingWrite*, 4> FindOverlappingWrites(ByteRange range);
  const SequenceMap<PendingWrite>& pending_writes() const { return pending_writes_; }
  const WritePacer& pacer() const { return pacer_; }
  // Every write up to the returned sequence has completed.
  uint64_t GetCompletedSequence() const;

 private:
  struct HeldWrite {
    ByteRange range;
    Buffer data;
    MonotonicTime arrival_time;
    StatusCallback callback;
  };

  struct WritePart {
    ByteRange range;
    Buffer data;  // Empty for zeroes.
  };
  using WriteFilter = absl::FunctionRef<bool(const PendingWrite*)>;

  void ReleaseOldestHeldWrite();
  void ReleaseDueWrites();
  // Sends the writes that wait for another replica to a replica that failed them, and whose disk works again.
  void RetryFailedWrites();
  // The retry lands on top of later writes, so it carries their data. Requires that no later overlapping
  // write has completed.
  void RetryWrite(PendingWrite& write, Replica& replica);
  // Returns the latest content of the disjoint ranges in which the later writes that `is_included` selects
  // overlap `write`.
  std::vector<WritePart> ListLaterParts(const PendingWrite& write, WriteFilter is_included);
  // Sends `write`, overwritten by the later writes that `is_included` selects.
  void SendMergedWrite(const PendingWrite& write, Replica& replica, WriteFilter is_included);
  // Sends a discard whose merged data exceeds a frame as one request per part, and handles their replies as
  // one.
  void SendSplitDiscard(const PendingWrite& discard, Replica& replica, std::vector<WritePart> parts);
  void SendWrite(Replica& replica, const FrameHeader& header, const Buffer& data);
  void HandleReply(Replica& replica, const FrameHeader& request, const Frame& reply);
  void CompleteIfAnswered(PendingWrite& write);
  void Complete(PendingWrite& write, const absl::Status& status);

  MirrorContext& context_;
  WritePacer pacer_{context_};
  std::list<HeldWrite> held_writes_;
  uint64_t held_bytes_ = 0;
  SequenceMap<PendingWrite> pending_writes_;
  // The pending writes up to `indexed_sequence_`. A query adds the later ones, so most writes never enter it.
  RangeIndex pending_ranges_;
  uint64_t indexed_sequence_ = 0;
  uint64_t last_split_sequence_ = 0;  // The highest of SendSplitDiscard.
  std::vector<std::weak_ptr<WriteCapture>> captures_;
  bool needs_completion_pass_ = false;
  bool may_have_failed_writes_ = false;
};

}  // namespace sidewinder
