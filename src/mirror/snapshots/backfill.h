#pragma once

#include "mirror/repair/admission_lease.h"
#include "mirror/snapshots/backfill_planner.h"
#include "mirror/snapshots/snapshot_transfer.h"

namespace sidewinder {

// One attempt to copy a snapshot to a replica: creates or resumes a filling copy, writes the changes against
// its base, and confirms it. It holds a resync admission of the target's disk, so resyncs go first.
class Backfill {
 public:
  // With `accepts_read_errors`, sectors that every holder fails to read are stored as damaged. Otherwise
  // they end the attempt with DataLoss.
  Backfill(MirrorContext& context, SnapshotInventory& inventory, BackfillPlan plan, bool accepts_read_errors);

  // Returns the result once the attempt has ended. It must then be destroyed.
  std::optional<absl::Status> Advance();
  // True if a later attempt will start further ahead.
  bool HasStoredProgress() const { return stored_offset_ > plan_.fill_offset.value_or(0); }
  bool accepts_read_errors() const { return accepts_read_errors_; }

 private:
  void AdvanceSteps(Replica& target);
  void SendRequest(Replica& target, const pb::SetSnapshotRequest& request, Task handle_success);
  void WritePart(SnapshotPart part, StatusCallback callback);

  MirrorContext& context_;
  SnapshotInventory& inventory_;
  const BackfillPlan plan_;
  const bool accepts_read_errors_;
  const StreamHandle target_;
  AdmissionLease admission_;  // Valid only while `target_` is.
  std::optional<SnapshotTransfer> transfer_;
  bool is_created_;
  bool is_admitted_ = false;
  bool is_request_outstanding_ = false;
  uint64_t stored_offset_;
  MonotonicTime offset_store_time_;
  MonotonicTime progress_time_;  // Also advances during the wait for admission.
  uint64_t progress_offset_ = 0;
  std::optional<absl::Status> result_;
  CallbackScope scope_;
};

}  // namespace sidewinder
