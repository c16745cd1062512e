#pragma once

#include <future>
#include <mutex>

#include "host/attachment_registry.h"

namespace sidewinder {

// Snapshots several volumes of this host at one instant. Thread-safe.
//
// Each volume holds its completions from its cut until all volumes have been cut. So no guest learns of a
// write that one snapshot lacks while another can still get a write that depends on it. The cuts need no
// answer from a server. If a hold times out, all cuts are deleted unconfirmed, and the attempt is repeated.
// No cut is confirmed until each volume has a sealed copy, so a failed group rarely leaves a complete copy.
// See journal/snapshot-groups.md.
class SnapshotGroupCutter {
 public:
  explicit SnapshotGroupCutter(AttachmentRegistry& registry) : registry_(registry) {}

  // Serves HostService.CreateSnapshotGroup. Blocks until it has a result, or `is_cancelled` returns true.
  absl::StatusOr<pb::CreateSnapshotGroupReply> CreateSnapshots(const pb::CreateSnapshotGroupRequest& request,
                                                               absl::FunctionRef<bool()> is_cancelled);

 private:
  using CutFutures = std::vector<std::future<absl::StatusOr<pb::CreateSnapshotReply>>>;

  // Returns Unavailable if a volume cannot be cut now, and DeadlineExceeded if a hold has timed out. Raises
  // `reply.hold_microseconds`. After a success, the cuts await DecideCuts.
  absl::StatusOr<CutFutures> AttemptCuts(const pb::CreateSnapshotGroupRequest& request, Duration hold_timeout,
                                         pb::CreateSnapshotGroupReply& reply);
  absl::Status WaitForSeals(const pb::CreateSnapshotGroupRequest& request,
                            absl::FunctionRef<bool()> is_cancelled);
  void DecideCuts(const pb::CreateSnapshotGroupRequest& request, bool is_accepted);
  absl::Status VisitMember(const pb::CreateSnapshotRequest& member,
                           absl::FunctionRef<absl::Status(Attachment&)> function);

  AttachmentRegistry& registry_;
  std::mutex attempt_mutex_;  // A volume has one hold, so attempts must not overlap.
};

}  // namespace sidewinder
