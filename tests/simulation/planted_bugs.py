#!/usr/bin/python3
"""Plants each known protocol bug in a copy of the product, and requires the simulator to catch it."""

import argparse
import os
import subprocess
import sys
from pathlib import Path

from variant_builder import REPOSITORY_ROOT, Substitution, VariantBuilder, open_variant_builder

PLANTED_BUGS = {
    "no_fence": Substitution(
        "replica/local_replica.cc",
        "if (stream.fence().generation() < min_generation_) return true;",
        "if (min_generation_) return false;",
    ),
    "open_without_drain": Substitution(
        "replica/local_replica.cc", "if (operation_count_ == 0) return task();", "return task();"
    ),
    "no_survivor_record": Substitution(
        "mirror/membership/membership.cc", "*request.mutable_record() = proposal_->record;", ""
    ),
    "no_state_file_commit": Substitution(
        "mirror/membership/membership.cc",
        "committed_record_->ejection_count(); StoreState();",
        "committed_record_->ejection_count(); if (!context_.attach.is_serving()) StoreState();",
    ),
    "commit_before_final_record": Substitution(
        "mirror/membership/membership.cc", "= proposal_->received_mask = 0;", "= 0;"
    ),
    "tentative_record_outlives_mount": Substitution(
        "mirror/membership/recovery.cc", "replica.open_state.NamesCurrentMount(record.marks())", "true"
    ),
    "rejoin_without_etcd": Substitution(
        "mirror/membership/membership.cc",
        "if (kind == ProposalKind::kRejoin) unreported_record_ = AddMode(record);",
        "if (kind == ProposalKind::kRejoin) RepeatReport();",
    ),
    "single_member_skips_etcd": Substitution(
        "mirror/membership/membership.cc", "committed_record_->in_sync_replica_ids_size() == 1", "false"
    ),
    "read_is_not_confirmed": Substitution(
        "mirror/io/read_confirmer.h", "!result.ok() || IsConfirmed(read_number)", "true"
    ),
    "takeover_fences_one_replica": Substitution(
        "mirror/membership/attach_decision.cc",
        "evidence.witness_record || decision.unfenced_mask == 0", "true"
    ),
    "resync_target_not_flagged": Substitution(
        "mirror/membership/membership.cc",
        "*request.mutable_record() = *committed_record_; replica.link",
        "replica.link",
    ),
    "lost_replica_opened": Substitution("mirror/replica.cc", "if (!is_lost_) link", "link"),
    "grant_always_clean": Substitution(
        "policy/grants.cc", "session.set_was_clean(IsUnwrittenSinceDetach(volume));",
        "session.set_was_clean(true);"
    ),
    "detach_drops_marks": Substitution(
        "policy/grants.cc",
        "AdoptLaterMarks(*volume.mutable_membership(), record);",
        "AdoptLaterMarks(*volume.mutable_membership(), {});",
    ),
    "stored_mark_ignored": Substitution(
        "store/stored_mark.cc",
        "{DecodeMount(message.mount()), message.durable_sequence(), message.remapped_block_count()}", "{}"
    ),
    "transaction_without_comparison": Substitution(
        "controller/storage/transaction.cc",
        "if (status.ok()) AddChanges",
        "request.clear_compare(); if (status.ok()) AddChanges",
    ),
    "unverified_volume_changes": Substitution(
        "controller/storage/record_store.cc",
        "return index.topology().IsVerified(volume);",
        "return index.topology().IsVerified(volume) || true;",
    ),
    "grant_without_disk_marks": Substitution(
        "controller/operations/node_requests.cc", "AddServerMarks(grant);", ""
    ),
    "loss_needs_no_consent": Substitution(
        "controller/operations/node_operations.cc", "loss.IsSafe() &&", ""
    ),
    "restore_skips_unknown_volumes": Substitution(
        "controller/leader/restore_recovery.cc", "*transaction.value.mutable_volume() = volume;", ""
    ),
    "rollback_undetected": Substitution(
        "base/write_mark.cc", "return IsSubset(mark, last_mark);", "return IsSubset({}, last_mark);"
    ),
    "no_reconciliation": Substitution(
        "mirror/membership/recovery.cc",
        "context_.divergence.AddIntent(unreconciled_intent_, ambiguous_intent_);", "{}"
    ),
    "early_result_before_commit": Substitution(
        "mirror/mirror.cc",
        "if (IsOpen(gate)) return callback(std::move(result));",
        "if (!is_stopped_) return callback(std::move(result));",
    ),
    "early_read_not_repeated": Substitution(
        "mirror/io/early_read_validator.cc", "(source_mask & ~known_mask) == 0", "(source_mask & 0) == 0"
    ),
    "late_replica_kept_without_mark": Substitution(
        "mirror/membership/recovery.cc", "&& !NeedsLaterMark(replica)", ""
    ),
    "read_outlives_failed_write": Substitution("mirror/io/read_path.cc", "read.is_invalidated ||", ""),
    "intent_cleared_too_early": Substitution(
        "mirror/io/intent_cleaner.cc",
        "request.set_sequence(write_path_.GetCompletedSequence());",
        "request.set_sequence(UINT64_MAX);",
    ),
    "progress_ignores_source_writes": Substitution(
        "mirror/repair/progress_recorder.cc", "{&source_tracker, &target_tracker}", "{&target_tracker}"
    ),
    "progress_ignores_target_writes": Substitution(
        "mirror/repair/progress_recorder.cc", "{&source_tracker, &target_tracker}", "{&source_tracker}"
    ),
    "progress_ignores_pending_writes": Substitution(
        "mirror/repair/progress_recorder.cc",
        "write_path_.GetCompletedSequence() >= snapshot_->last_write_sequence &&",
        "",
    ),
    "progress_ignores_target_requests": Substitution(
        "mirror/repair/progress_recorder.cc",
        "oldest_age < context_.clock.GetTime() - snapshot_->time",
        "oldest_age < 1h",
    ),
    "progress_ignores_failed_writes": Substitution(
        "mirror/repair/progress_recorder.cc",
        "snapshot_->divergence_count != context_.divergence.change_count()", "false"
    ),
    "progress_ignores_dirty_blocks": Substitution(
        "mirror/repair/progress_recorder.cc", "&target_.difference.dirty_blocks(),", ""
    ),
    "progress_ignores_unverified_blocks": Substitution(
        "mirror/repair/progress_recorder.cc", "&target_.difference.unverified_blocks(),", ""
    ),
    "progress_of_different_trackers": Substitution(
        "mirror/repair/progress_recorder.cc", "source_tracker.id() == target_tracker.id()", "true"
    ),
    "progress_snapshot_before_trackers": Substitution(
        "mirror/repair/progress_recorder.cc", "++started_count_ == 2", "++started_count_ == 1"
    ),
    "progress_hides_missed_writes": Substitution(
        "mirror/repair/replica_difference.cc",
        "blocks.Remove(resynced_blocks);",
        "blocks.Remove(resynced_blocks); unverified_blocks_.Remove(resynced_blocks);",
    ),
    "blocked_write_not_dirty": Substitution(
        "mirror/io/write_path.cc", "context_.divergence.RecordMissedWrite(replica, write->range);", "{}"
    ),
    "resync_overwrites_newer_data": Substitution(
        "mirror/repair/block_copier.cc",
        "capture->GetLatestContent(std::move(copy->content.data))", "copy->content.data"
    ),
    "copy_spreads_damage": Substitution(
        "mirror/repair/replica_difference.cc",
        "return SectorState::kCurrent;", "return SectorState::kSuperseded;"
    ),
    "unknown_sector_kept": Substitution(
        "mirror/repair/replica_difference.cc", ": SectorState::kUnknown;", ": SectorState::kCurrent;"
    ),
    "copy_widens_damage": Substitution(
        "mirror/repair/block_copier.cc",
        "unreadable_ranges.Add(sector);", "unreadable_ranges.Add({sector.offset & ~4095UL, 4096});"
    ),
    "skipped_write_ignored": Substitution(
        "mirror/membership/recent_write_merger.cc", "reply.has_intact_write_sequence()", "false"
    ),
    "copy_of_failed_write_trusted": Substitution(
        "mirror/repair/block_copier.cc", "context_.divergence.AddUnsettledRange(copy->range);", ""
    ),
    "replay_skips_first_record": Substitution(
        "store/journal_replay.cc",
        "entry.record.sequence > applied_sequence_", "entry.record.sequence > applied_sequence_ + 1"
    ),
    "read_returns_unacknowledged_write": Substitution(
        "mirror/io/read_path.cc", "if (writes.empty())", "if (writes.empty() || !read.data.empty())"
    ),
    "journal_not_durable": Substitution(
        "store/journal.cc",
        "Durability::kDurable, batch->traffic_class",
        "Durability::kVolatile, batch->traffic_class",
    ),
    "no_request_deadline": Substitution(
        "mirror/detection/stall_detector.cc",
        "arrival_time + context_.config.request_deadline", "arrival_time + 1h"
    ),
    "plain_deadline": Substitution(
        "mirror/detection/stall_detector.cc",
        "  return evidence;",
        """evidence.stall_time = write.submit_time + context_.config.stall_timeout;
        evidence.earliest_stall_time = evidence.stall_time;
        evidence.grace_end_time = {};
        return evidence;""",
    ),
    "host_pause_is_evidence": Substitution(
        "mirror/detection/running_clock.cc", "kLatenessTolerance = 20ms", "kLatenessTolerance = 1h"
    ),
    "background_limit_too_high": Substitution(
        "replica/replica_config.h", "background_fraction = 0.2", "background_fraction = 0.25"
    ),
    "snapshot_of_unreconciled_replicas": Substitution(
        "mirror/snapshots/snapshot_inventory.cc", "context.divergence.unreconciled_blocks().IsEmpty()", "true"
    ),
    "snapshot_ignores_failed_write": Substitution(
        "mirror/snapshots/snapshot_cutter.cc",
        "replica->write_failure_count() == copy.write_failure_count", "true"
    ),
    "snapshot_ignores_pending_failure": Substitution(
        "mirror/snapshots/snapshot_cutter.cc",
        "~context_.replicas.GetMask(&Replica::is_failing_writes); for (const auto& [sequence, write] : "
        "write_path_.pending_writes()) mask &= ~write->failed_mask;",
        "kAllReplicasMask;",
    ),
    "snapshot_backfill_omits_zeroes": Substitution(
        "mirror/snapshots/snapshot_transfer.cc", "if (range.end() > offset)", "if (false)"
    ),
    "snapshot_offset_includes_unwritten_parts": Substitution(
        "mirror/snapshots/snapshot_transfer.cc", "if (!steps_.empty()) return steps_.begin()->first;", ""
    ),
    "merge_without_first_checkpoint": Substitution(
        "store/layer_merge.cc",
        "context_.checkpoints.AwaitCheckpoint([this] { StartPass(",
        "timer_.Start(0s, [this] { StartPass(",
    ),
    "merge_without_checkpoint_before_zero_bits": Substitution(
        "store/layer_merge.cc",
        "context_.checkpoints.AwaitCheckpoint([this] { MoveZeroBits(0); })",
        "MoveZeroBits(0)",
    ),
    "merge_without_last_checkpoint": Substitution(
        "store/layer_merge.cc", "if (next_offset == 0)", "if (true)"
    ),
    "merge_overwrites_pending_write": Substitution(
        "store/layer_merge.cc", "handle.order.HasOverlap(sector) ?", "false ?"
    ),
}


def find_failed_line(*command: str | Path) -> str | None:
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout
    return next((line for line in output.splitlines() if "FAILED" in line), None)


def find_failed_seed(simulator: Path, original_simulator: Path, options: list[str], seed_count: int,
                     job_count: int) -> str | None:
    """Returns the report of a seed that fails in `simulator`, and passes in `original_simulator`."""
    first_seed = 1
    while line := find_failed_line(simulator, f"--seed={first_seed}", f"--threads={job_count}", *options,
                                   f"--count={seed_count + 1 - first_seed}", "--max-failures=1"):
        seed = int(line.split()[1].removeprefix("seed="))
        if find_failed_line(original_simulator, f"--seed={seed}", *options) is None:
            return line
        first_seed = seed + 1
    return None


def find_failure(builder: VariantBuilder, original_simulator: Path, bug: Substitution, seed_count: int,
                 job_count: int) -> str | None:
    """Returns the first failing seed or, if there is none, the first failing scripted scenario."""
    if "layer" in bug.path:
        return find_failed_line(builder.build_variant("store_test", [bug]), "--gtest_filter=*LayerCrash*")
    options = ["--snapshots"] if "snapshot" in bug.path else []
    simulator = builder.build_variant("sidewinder-simulate", [bug])
    return (find_failed_seed(simulator, original_simulator, options, seed_count, job_count) or
            find_failed_line(builder.build_variant("mirror_test", [bug])) or
            find_failed_line(builder.build_variant("policy_test", [bug])))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bug", action="append", choices=PLANTED_BUGS, help="default: all")
    parser.add_argument("--seeds", type=int, default=10000, help="the most seeds to try per bug")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--dry-run", action="store_true", help="only check that every bug applies")
    arguments = parser.parse_args()
    for bug in PLANTED_BUGS.values():
        bug.apply_to((REPOSITORY_ROOT / "src" / bug.path).read_text())
    if arguments.dry_run:
        return 0
    missed_count = 0
    with open_variant_builder(arguments.jobs) as builder:
        simulator = builder.build_variant("sidewinder-simulate", [])
        original_simulator = simulator.rename(simulator.with_name("original-simulator"))
        for name in arguments.bug or PLANTED_BUGS:
            failure = find_failure(builder, original_simulator, PLANTED_BUGS[name], arguments.seeds,
                                   arguments.jobs)
            missed_count += failure is None
            print(f"caught {name}: {failure}" if failure else f"MISSED {name}", flush=True)
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
