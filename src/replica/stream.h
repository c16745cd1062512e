#pragma once

#include <memory>
#include <vector>

#include "proto/data.pb.h"
#include "protocol/frame.h"
#include "replica/mounted_disk.h"
#include "replica/read_only_range.h"

namespace sidewinder {

// Runs the disk requests and holds the resync admission of one open replica. Destroying it ends the stream:
// queued requests are dropped, and started ones finish without a reply.
class Stream {
 public:
  using ReplyHandler = absl::AnyInvocable<void(const FrameHeader& request, absl::StatusOr<Buffer> payload)>;

  // Requires a preceding LocalReplica::OpenStream.
  Stream(MountedDisk& disk, LocalReplica& replica, ReadOnlyRange read_only_range, ReplyHandler reply_handler);
  ~Stream();

  LocalReplica& replica() const { return replica_; }

  // Takes kRead, kWrite, kWriteZeroes and kHash.
  void SubmitDiskRequest(Frame request);

  void AcquireResync(const FrameHeader& request, const pb::AcquireResyncRequest& message);
  void ReleaseResync();

 private:
  // Returns true if `request` is part of a write-back that an earlier request has announced.
  bool TrackWriteBack(const FrameHeader& request);
  void StartDiskRequest(Frame request, const FairQueue::StartedRequest& started);
  void AnswerDiskRequest(const FrameHeader& request, absl::StatusOr<Buffer> data);
  void AnswerAcquireRequests();
  bool PollResyncActivity();

  MountedDisk& disk_;
  LocalReplica& replica_;
  ReadOnlyRange read_only_range_;
  ReplyHandler reply_handler_;
  const FairQueue::StreamKey key_;
  // Null after destruction. Shared with the callbacks of started requests.
  const std::shared_ptr<Stream*> self_ = std::make_shared<Stream*>(this);

  std::vector<ByteRange>
      write_back_ranges_;  // Announced and not yet written. Its requests count as background bytes.
  bool is_resync_admitted_ = false;
  std::vector<FrameHeader> acquire_requests_;
  uint64_t unanswered_background_count_ = 0;
  uint64_t recent_background_bytes_ = 0;  // Since the last PollResyncActivity.
};

}  // namespace sidewinder
