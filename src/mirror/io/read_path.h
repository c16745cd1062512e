#pragma once

#include <list>
#include <map>
#include <memory>
#include <set>

#include "base/sequence_map.h"
#include "mirror/io/read_comparison.h"
#include "mirror/io/read_confirmer.h"
#include "mirror/io/read_router.h"
#include "mirror/io/write_path.h"

namespace sidewinder {

// Serves reads and allocation queries from the in-sync replicas.
//
// Reads are linearizable per sector because a reply is held until every overlapping write whose data it
// contains is acknowledged. A read writes its unreconciled blocks back to all replicas before it returns.
// It also rewrites what a replica could not read, but a guest does not wait for that. A guest read whose
// result depends on a failed write waits until a replica has stored that write.
class ReadPath {
 public:
  ReadPath(MirrorContext& context, WritePath& write_path, ReadConfirmer& confirmer)
      : context_(context), write_path_(write_path), confirmer_(confirmer), router_(context) {}

  // `range` must fit in one frame.
  void Read(ByteRange range, MonotonicTime arrival_time, ResultCallback<BufferList> callback);
  void GetAllocatedRanges(ByteRange range, ResultCallback<std::vector<ByteRange>> callback);
  // Reads `range` from a replica outside `excluded_mask`, and writes it to all if that mask is not empty or
  // the range is unreconciled. Its length is at most kMaxWriteBackLength. Guest requests can depend on
  // that write, so it waits for each server's background limit before it starts. Its end wakes the mirror.
  void RewriteRange(ByteRange range, ReplicaMask excluded_mask, StatusCallback callback);

  // Hedges overdue reads, and sends those that had no replica.
  void Advance();
  // Repeats the outstanding reads of `range`. Their data may be on one replica only, even if a later write
  // takes the blocks out of the unreconciled set.
  void InvalidateReads(ByteRange range);
  void FailReads(const absl::Status& error);
  bool IsIdle() const { return reads_.empty() && compared_reads_.empty() && confirmer_.IsIdle(); }

 private:
  struct PendingRead {
    FrameHeader header;
    MonotonicTime arrival_time;
    ResultCallback<BufferList> callback;
    MonotonicTime send_time;  // Of the latest attempt.
    ReplicaMask outstanding_mask = 0;
    ReplicaMask failed_mask = 0;
    ReplicaMask excluded_mask = 0;  // The initial `failed_mask`.
    absl::Status error;
    MonotonicTime retry_time;  // From then on, the replicas that failed are tried again.
    // What each replica of `failed_mask` could not read.
    std::map<ReplicaMask, RangeSet> failed_ranges;
    bool awaits_failed_writes = false;  // Instead of sharing their error.
    bool is_blocked = false;            // A replica has refused it for such a write.
    MonotonicTime start_time;
    bool is_retry = false;
    bool is_invalidated = false;
    bool is_urgent = false;  // An attach or a write-back takes part of its 2 s.
    std::shared_ptr<ReadComparison> comparison;
    // Set while the reply is held.
    size_t awaited_write_count = 0;
    Buffer data;                  // Empty if the read has to be repeated.
    ReplicaMask source_mask = 0;  // The replica that holds exactly `data`, if any.
  };
  struct Attempt {
    uint64_t read_id;
    Replica* replica;
    MonotonicTime send_time;
    uint64_t read_number;  // See ReadConfirmer.
    bool is_unreconciled = false;
    std::vector<ByteRange> write_back_ranges;
    std::shared_ptr<WriteCapture> capture;  // Set if the replicas may differ in the range.
    RangeSet allocated_ranges;              // Fetched for a write-back, to tell holes from written zeroes.
    std::shared_ptr<ReadComparison> comparison;
  };
  // A read that has its result, and waits for the other replies of its comparison.
  struct ComparedRead {
    std::shared_ptr<ReadComparison> comparison;
    MonotonicTime arrival_time;
    MonotonicTime reply_time;  // Of `data`.
    BufferList data;
    ResultCallback<BufferList> callback;
  };

  void Start(PendingRead read);
  // Sends a read that has no outstanding attempt. Returns false if it has to wait for a replica.
  bool Dispatch(uint64_t read_id);
  // Stops at the first waiting read that accepts any replica, so its cost does not grow with the backlog.
  void DispatchUnsentReads();
  bool AcceptsAnyReplica(uint64_t read_id) const {
    const PendingRead& read = *reads_.Find(read_id);
    return read.failed_mask == 0 && read.start_time <= context_.clock.GetTime();
  }
  // Sends a guest read to every in-sync replica if one of them may lack checksums, or a scrub found a
  // mismatch. Returns false otherwise.
  bool StartComparison(uint64_t read_id, PendingRead& read, Replica& first_replica);
  // Returns when `replica` stops being healthy, unless it completes a read.
  MonotonicTime GetReadStallTime(const Replica& replica) const;
  // Returns until when `read` waits for the other replies.
  MonotonicTime GetComparisonDeadline(const ComparedRead& read) const;
  void FinishComparison(uint64_t read_id);
  void SendAttempt(uint64_t read_id, PendingRead& read, Replica& replica);
  void SendWithAllocationQuery(const FrameHeader& header, Attempt attempt);
  void FinishAttempt(const Attempt& attempt, Frame reply);
  void HandleReply(const Attempt& attempt, Frame reply);
  // Returns the replicas that cannot return other data than `read` has got for `range`.
  ReplicaMask GetOptionalMask(const PendingRead& read, ByteRange range) const;
  // Sets read.data if `data` is usable, and writes it back if the attempt requires that.
  void AcceptData(const Attempt& attempt, PendingRead& read, Buffer data);
  void HoldReply(const Attempt& attempt, PendingRead& read, Buffer data);
  void HandleAwaitedWrite(uint64_t read_id, const absl::Status& status);
  void ReleaseReply(uint64_t read_id, PendingRead& read);
  bool IsUnreconciled(const PendingRead& read) const;
  std::vector<ByteRange> FindWriteBackRanges(const PendingRead& read) const;
  // Returns the replicas that must not get the read now, and requests a wake-up for its retry.
  ReplicaMask GetAvoidedMask(const PendingRead& read);
  // Replaces a read by its parts between the edges of all damage, so that each can come from another replica.
  // Returns false if there is only one part.
  bool SplitRead(uint64_t read_id);
  void Restart(uint64_t read_id, Duration delay = {});
  void Complete(uint64_t read_id, absl::StatusOr<BufferList> result);

  MirrorContext& context_;
  WritePath& write_path_;
  ReadConfirmer& confirmer_;
  ReadRouter router_;
  SequenceMap<PendingRead> reads_;
  std::map<uint64_t, ComparedRead> compared_reads_;  // By read id.
  std::set<uint64_t> unsent_read_ids_;
  uint64_t next_read_id_ = 0;
  struct AnnouncedRewrite {
    PendingRead read;
    int unanswered_count = 0;
  };
  std::list<AnnouncedRewrite> announced_rewrites_;
};

}  // namespace sidewinder
