# Deterministic simulation

## Problem

The promises must hold under any mix of faults, and most of the dangerous windows last about a millisecond. A test on
real processes covers a few faults per second and cannot replay a failure. [docs/testing.md](../docs/testing.md)
describes the simulator that was built instead. A seed takes about 30 ms of CPU time.

## Decisions

- **Strict linearizability.** Under the usual definition, a failed write may take effect at any later time. That would
  have accepted the failed or abandoned write that lands on newer data, which is several of the bugs below.
- **Ground truth for timing.** The simulator knows which replica is healthy and which set is committed, so it checks the
  2 s bound and false ejections on every seed, not only on mild ones.
- **A subset of fault kinds per seed**, and faults aimed at rare events.
- **Shipped decision code only.** The attachment life cycle was moved out of the host daemon so that the simulator could
  run it. It held one of the data-loss bugs.

## Bugs found

Wrong answers or lost data:

| Component | Bug | Fix |
| --- | --- | --- |
| mirror | A new replica missed a write that was outstanding when it was added. | A comparison waits for earlier writes. |
| mirror | Concurrent reads of an unreconciled block returned different replicas' versions. | A read returns what it writes back. |
| mirror | A write-back from a replica that had failed a pending write undid that write. | The read waits and is repeated. |
| mirror | A failure that overtook an earlier overlapping write made a copy apply them out of order. | It completes after that write. |
| mirror | A target rejoined and served a read before it had stored the guest write that made its blocks clean. | The rejoin waits for those writes. |
| mirror | A restart from an old state file decided before the other replica had answered. | It hears every replica until etcd confirms the file. |
| mirror | Detaching a restarting mirror erased the only marks that exposed a rolled-back survivor. | The detach reports them. |
| attachment | A queued write of a disconnected guest ran after another owner's writes. | Closing the sockets cancels the queue. |
| store | A read skipped a failed write that a later write masked, and the retry then surfaced it. | A write inherits its predecessors' failure. |
| control | A restored tombstone deleted an in-sync replica. | It needs a verified layout without that replica. |
| control | A restore of etcd shrank a resized volume. | Labels are written before the resize. |

Broken 2 s bound or 20% limit:

| Component | Bug |
| --- | --- |
| mirror | Reads waited behind a write that had failed on the working replica and was unanswered on the stalled one. |
| mirror | With three replicas, a second suspect postponed the ejection of the first. |
| mirror | Of two replicas with verdicts against each other, the chosen survivor never stored the record. |
| mirror | A restart waited for the only member of an ejection that was prepared but never committed. |
| replica | A restarted server began with a full background budget, and reached 21.6% in one window. |

No healing:

| Component | Bug |
| --- | --- |
| mirror | An attach waited for ever if its chosen replica failed before the commit. |
| mirror | A mark from before a repaired rollback flagged a good replica: from an old state file, from the controller, or from a superseded record. |
| mirror | A discard of gigabytes while degraded was resynced block by block. |
| mirror | The owner did not repeat its report after a restore of etcd, so dead replicas stayed in the layout. |
| store | An outstanding discard counted as allocated, so a scrub hashed gigabytes of holes. |
| control | A layout with four replicas could not replace a dead one, or could fill up with retiring ones. |
| control | A restore refused the owner's reports for ever, or left out a replica that the next attach waited for. |
| control | An owner could keep serving under an outdated generation until its next ejection. |

Besides the two of the long run below, one finding is open. If a disk is rolled back, repaired and mounted again, all before its server reaches a controller,
the controller's old mark flags the repaired replica. That costs a full comparison, or makes I/O wait if it is the last
copy. The branch `world.repaired_replica_flagged` counts it, and such a volume is not required to heal.

## Wrong guesses

- Three fixes introduced bugs that later seeds caught. Overlaying a failed write on a read put it on top of a later,
  acknowledged write. Ejecting the replica that blocked reads let a read return data that only it held. Making every
  restart wait for etcd broke the 2 s bound with a long `stall_timeout`.
- A workload of hot ranges only kept the intent bitmaps set, so `intent_cleared_too_early` survived 10,000 seeds. Cold
  writes fixed that. `etcd_witness_ignored` survived as long, until one fault combined isolation and server loss.
- The simulated disk had two bugs in what a flush covers; one showed as false data loss.
- The checker first ended every write when its guest was disconnected. A serving mirror rightly finishes such a write,
  so it now ends at that completion. A queued write must still never take effect.

## Planted bugs

Each line gives the seed that failed first in a parallel run from seed 1.

| Bug | Seed | Violation |
| --- | --- | --- |
| `no_fence` | 145 | wrong read |
| `open_without_drain` | 2495 | wrong read |
| `no_survivor_record` | 577 | wrong read |
| `no_state_file_commit` | 52 | wrong read |
| `rejoin_without_etcd` | 211 | not healed |
| `etcd_witness_ignored` | 667 | wrong read |
| `takeover_fences_one_replica` | 769 | wrong read |
| `grant_always_clean` | 1312 | wrong read |
| `rollback_undetected` | 13 | wrong read |
| `no_reconciliation` | 157 | wrong read |
| `intent_cleared_too_early` | 4683 | wrong read |
| `blocked_write_not_dirty` | 33 | wrong read |
| `resync_overwrites_newer_data` | 2 | wrong read |
| `read_returns_unacknowledged_write` | 4 | wrong read |
| `journal_not_durable` | 6 | mount failure |
| `no_request_deadline` | 25 | wait over 2 s |
| `plain_deadline` | 619 | false ejection |
| `host_pause_is_evidence` | none | `EjectionTest.PauseOfTheHostIsNoEvidence` |
| `background_limit_too_high` | 28 | background limit |

A pause of the host rarely matters in a random run, since sockets are drained before timers run, so 10,000 seeds miss
that bug and a scripted scenario catches it.

## The long run

Seeds 1 to 200,000 at commit 627f639 checked 127,199,022 guest requests in 1,766,570,650 events. 4 failed:

| Seed | Cause | State |
| --- | --- | --- |
| 22867 | Stale read. A disk was rolled back to a snapshot of the running disk. A write mark is ordered by its highest record, so a snapshot that lacks an in-flight write but holds a later record covers that write's mark. | Open; an exact check needs the holes in the mount history. |
| 76523 | A volume shrank after five resizes and three restores of etcd. Only the replica labels hold the size then, and calls made from a restored record overwrote both with an older size. Concurrent resizes could do the same. | Fixed: a server never lowers a label's size. |
| 155911 | An idle mirror lacked the wake-up that flags a rolled-back replica after a restart. | Fixed |
| 127771 | The check expected guest service from a volume that was attached for repair. | Check corrected |

Each of the 31 fault kinds ran in 15,136 to 37,742 seeds. Branches that no seed reached:
`replica.receive_pause_changes`, `store.batch_outlived_checkpoint`, `store.block_pair_unreadable`, `store.intent_unit_changed`.

| Branch | Seeds | Hits |
| --- | --- | --- |
| `control.delayed_acquire` | 556 | 639 |
| `control.full_layout` | 8,894 | 17,957 |
| `control.outdated_record` | 1,310 | 1,470 |
| `control.removed_replica_reported` | 302 | 461 |
| `control.repeated_acquire` | 999 | 1,124 |
| `control.restore_adopts_owner` | 15,024 | 62,411 |
| `control.restore_adopts_replica` | 1,290 | 2,202 |
| `control.restore_waits_for_server` | 15,438 | 140,032 |
| `control.unchecked_disk_mark` | 85,667 | 783,498 |
| `control.unknown_generation` | 396 | 1,341 |
| `mirror.attach_record_retried` | 3,542 | 3,818 |
| `mirror.conflicting_verdicts` | 1,492 | 17,199 |
| `mirror.copy_abandoned` | 16,588 | 236,786 |
| `mirror.detach_during_restart` | 304 | 316 |
| `mirror.difference_reconciled` | 13,201 | 39,952 |
| `mirror.ejection_withdrawn` | 48,329 | 96,505 |
| `mirror.full_comparison` | 91,486 | 322,894 |
| `mirror.grant_outdated` | 12 | 12 |
| `mirror.link_timeout` | 31,355 | 66,336 |
| `mirror.read_failed_everywhere` | 6,507 | 73,388 |
| `mirror.read_reconciled` | 49,401 | 577,642 |
| `mirror.read_repaired` | 4,907 | 14,205 |
| `mirror.read_restarted` | 1,967 | 10,286 |
| `mirror.reduction_prepared` | 182,744 | 1,093,254 |
| `mirror.state_file_outdated` | 7,762 | 9,669 |
| `mirror.stream_refused` | 163 | 169 |
| `mirror.target_write_failed` | 81,981 | 2,750,323 |
| `mirror.unresponsive_survivor` | 51 | 53 |
| `mirror.unverifiable_replica` | 15,071 | 19,791 |
| `mirror.write_failed_everywhere` | 9,246 | 153,934 |
| `mirror.write_resent` | 39,119 | 1,332,862 |
| `replica.admitted_resync_inactive` | 37,781 | 131,171 |
| `replica.background_backs_off` | 148,178 | 3,682,119 |
| `replica.background_yields` | 142 | 3,553 |
| `replica.device_window_shrinks` | 4,280 | 61,423 |
| `replica.drain_waits` | 64,129 | 174,668 |
| `replica.flagged_by_controller_mark` | 16,841 | 52,817 |
| `replica.guest_write_behind_background_write` | 49,506 | 1,142,302 |
| `replica.open_fenced` | 32,006 | 89,412 |
| `replica.probe_for_other_disk` | 31,604 | 286,360 |
| `replica.record_fenced` | 5,498 | 8,343 |
| `replica.stream_displaced` | 95,305 | 422,112 |
| `store.duplicate_table_entry` | 1 | 1 |
| `store.full` | 8,175 | 44,871 |
| `store.predecessor_failed` | 15,292 | 2,615,032 |
| `store.read_waits_for_retry` | 7,880 | 419,527 |
| `store.replay_hole` | 5,095 | 6,782 |
| `store.replay_remapped_extent` | 114 | 301 |
| `store.replay_torn_direct_write` | 523 | 1,135 |
| `store.replay_verified_direct_write` | 3,266 | 8,973 |
| `store.request_waits_for_space` | 5,280 | 62,785 |
| `store.retry_succeeded` | 21,445 | 424,584 |
| `store.write_back_locked` | 7,217 | 114,014 |
| `world.attach_needed_operator` | 10,697 | 13,377 |
| `world.ejected` | 130,658 | 310,674 |
| `world.etcd_transaction` | 186,958 | 3,782,038 |
| `world.fenced` | 34,103 | 85,231 |
| `world.last_copy_destroyed` | 6,100 | 7,143 |
| `world.rejoined` | 144,855 | 455,053 |
| `world.repaired_replica_flagged` | 12 | 13 |
| `world.restore_needed_operator` | 18 | 33 |
| `world.retired` | 48,196 | 147,289 |
| `world.rolled_back` | 23,584 | 62,806 |
| `world.scrub_finished` | 196,297 | 391,359 |
| `world.serving` | 133,760 | 597,453 |
