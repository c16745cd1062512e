#pragma once

#include "mirror/snapshots/backfill.h"

namespace sidewinder {

// Gives every in-sync replica every snapshot that any replica has, one copy at a time, and deletes the copies
// that failed cuts and backfills have left. No error of its own ejects a replica.
class Backfiller {
 public:
  Backfiller(MirrorContext& context, SnapshotInventory& inventory, SnapshotCutter& cutter)
      : context_(context), inventory_(inventory), cutter_(cutter) {}

  void Advance();

  bool HasWork() const { return planned_state_ != GetState() || inventory_.GetBusyMask() != 0; }
  // Of the last step, until one succeeds.
  const absl::Status& error() const { return error_; }

 private:
  // Everything on which a plan depends.
  using State = std::tuple<uint64_t, uint64_t, ReplicaMask, ReplicaMask, ReplicaMask, bool>;

  State GetState() const;
  // Returns false if nothing can start before the state changes.
  bool StartStep();
  void DeleteObsoleteCopies(const BackfillPlanner& planner);
  // Returns false if a server requires an order for `plan`, and its request has been sent.
  bool EnsureOrder(const BackfillPlan& plan);
  void CutBase();
  void RecordResult(const absl::Status& status);

  MirrorContext& context_;
  SnapshotInventory& inventory_;
  SnapshotCutter& cutter_;
  std::optional<State> planned_state_;  // Set while that state needs no step.
  std::optional<Backfill> backfill_;
  bool is_awaiting_result_ = false;  // Of a base's cut, or of a request for an order.
  SnapshotId ordered_snapshot_id_ = 0;
  std::string signed_order_;                            // For that snapshot.
  int failure_count_ = 0;                               // Since the last progress of a backfill.
  int base_count_ = 0;                                  // The bases cut since then.
  std::optional<MonotonicTime> first_read_error_time_;  // Of the error that blocks the backfills.
  MonotonicTime retry_time_;
  absl::Status error_;
  CallbackScope scope_;
};

}  // namespace sidewinder
