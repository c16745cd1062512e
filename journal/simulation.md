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

## What the checks accept

The simulator derives [health](../docs/guarantees.md#terms) from the faults that it injects: a replica is healthy while its server runs, its disk is mounted and has space, and its network path is intact and delays no segment by over 350 ms. The
reference burst, a constant 300 ms and a single 300 ms pause all count as healthy, except on the 64 MiB disks that
some runs use. In quorum mode, the 2 s bound also requires etcd or a second healthy replica. A third of the seeds have quorum volumes, and all with `--force change_fencing_mode`.

While the volumes heal, the simulated operator attaches detached volumes, and declares a destroyed replica lost if an
attach or a restore waits for it. It also confirms the list of servers, but never declares a restore.
After 60 s it overwrites the lost sectors of a resyncing volume, but only while a resync keeps meeting a sector that it cannot verify.

Some combinations destroy all evidence of the latest data, so that no protocol can answer correctly. The generator
avoids them by four rules, in `tests/simulation/seeded/fault_rules.h`:

1. A disk is rolled back only while the latest write marks are in the owner's state file or, after a clean detach, in
   etcd. That holder survives until the damaged replica has left the in-sync set. The hosts are lost too only if etcd
   holds the mark of a later mount.
2. etcd's data directory is copied back only in runs whose controllers keep their wait after a start.
3. Unless every volume is in quorum mode, `--allow-data-loss` is passed only if the server's
   volumes have another in-sync replica.
4. One disk per run corrupts its data, checksums, journal and metadata, but loses writes in only one of these areas. A mount must notice the loss of any record that was durable
   for over 2 s. Damage to the last records before a crash looks like that crash, so a run ends if a mount meets it with neither the marks nor an intact in-sync peer left.

A read may fail only on a sector that this disk reported as damaged while no intact in-sync replica existed, until a guest overwrites it. It must fail within 2 s.

A volume whose last in-sync copy is destroyed need not heal, but must still give no wrong answer. The same holds if a journal block of that copy is unreadable at a mount,
and no host has the marks that tell whether it held a write.

30% of the seeds start some volumes with three replicas, and half use access grants. With `--snapshots`, the controller manages the snapshots in half of the seeds, and the test calls hosts and servers itself
in the others. Scripted scenarios and 80% of the seeds skip the controller's wait after a start.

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

One finding is open.
If a disk is rolled back, repaired and mounted again, all before its server reaches a controller,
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

Each line gives the seed that failed first in a parallel run from seed 1, at cf59394.

| Bug | Seed | Violation |
| --- | --- | --- |
| `no_fence` | 58 | wrong read |
| `open_without_drain` | 4088 | wrong read |
| `no_survivor_record` | 18 | wrong read |
| `no_state_file_commit` | 84 | I/O error |
| `commit_before_final_record` | 185 | wrong read |
| `tentative_record_outlives_mount` | 3472 | wrong read |
| `rejoin_without_etcd` | 273 | not healed |
| `etcd_witness_ignored` | 2831 | wrong read |
| `takeover_fences_one_replica` | 2464 | wrong read |
| `grant_always_clean` | 781 | wrong read |
| `rollback_undetected` | 13 | wrong read |
| `no_reconciliation` | 40 | wrong read |
| `intent_cleared_too_early` | 1179 | scrub mismatch |
| `blocked_write_not_dirty` | 12 | wrong read |
| `resync_overwrites_newer_data` | 72 | wrong read |
| `read_returns_unacknowledged_write` | 39 | wrong read |
| `journal_not_durable` | 3 | mount failure |
| `no_request_deadline` | 397 | wait over 2 s |
| `plain_deadline` | 513 | false ejection |
| `host_pause_is_evidence` | none | `EjectionTest.PauseOfTheHostIsNoEvidence` |
| `background_limit_too_high` | 28 | background limit |

A pause of the host rarely matters in a random run, since sockets are drained before timers run, so 10,000 seeds miss
that bug and a scripted scenario catches it.

## The long run

Seeds 1 to 200,000 ran three times. A change of the code changes what a seed does, so each run was a new sample.

| Commit | Seed | Cause | State |
| --- | --- | --- | --- |
| 627f639 | 22867 | Stale read after a rollback to a [snapshot of the running disk](old-disks.md#snapshots-of-a-running-disk). A fresh build of that commit passes the seed, for an unknown reason; `JournalHoleTest` reproduces the bug. | Fixed |
| | 76523 | Delayed calls overwrote both replicas' labels with the size before a resize, and a restore of etcd then shrank the volume. | Fixed: a server never lowers a label's size. |
| | 127771 | The check expected guest service from a volume that was attached for repair. | Check corrected |
| | 155911 | An idle mirror lacked the wake-up that flags a rolled-back replica after a restart. | Fixed |
| 3e5c239 | 37046 | A restore of etcd dropped a rejoining replica from the layout. The owner then made it the only current copy, so etcd refused every report. | Fixed: a restore adopts the replicas that the latest owner has opened. |
| 029a968 | 51418, 98131 | A request waited over 2 s after a restart of the host daemon, with one replica slow but progressing. | Fixed, see below. |
| ca7ad9a | 20294 | The last replica's server lost power after receiving an open. The control connection reached its next boot, so polls were answered while the stream was dead. | Fixed: a silent stream is pinged each second, which draws a reset. The first fix repeated the poll; the seed passed only because its timing changed, which a test that passed without the fix exposed. |
| ca7ad9a | 196973 | An old state file from a degraded period passed for a rejoin in progress, and its marks flagged both repaired replicas. | Fixed: a rejoin cannot raise the ejection count. |
| With those fixes | 81380 | A write failed on A and was stored on B, which was then cut off before it stored A's ejection. Reads waited for that write. | Fixed: B is ejected, and the write fails. |
| 217571e | 64425 | With four replicas, a verdict named only the first of two possible survivors, and that one hung. | Fixed: it names both (`FourReplicaTest`). A first guess, that new proposals restarted the wait, changed nothing and was reverted. |
| 217571e | 69907 | Repeated drains left four replicas in sync, three of them retiring, and no slot for the next. | Fixed: the host retires one (`FourReplicaTest`). |
| cf59394 (65,000 seeds from 1,000,001) | 1040640 | An attach waited for ever for the suspect of a tentative record, which a restore of etcd had dropped from the layout. | Fixed: only suspects in the layout are restored (`PreparedEjectionTest`). |
| 3232098 (25,000 seeds from 1,100,001) | 1100572 | A's ejection was prepared on B, and a power loss of every node dropped the withdrawal. B's disk was then wiped, so the attach waits. | Check corrected. Both servers held the withdrawal (epoch 3) at the power loss, and mounted epochs 1 and 2. The same disks result from a committed ejection, so the wait is right (`PreparedEjectionTest`). The check now replaces a replica's record by what the next mount finds, so a prepared ejection that was not durable no longer excuses a wait either. |
| | 1122779 | A host lost the volume and got it back while it was still opening, and kept its old generation, which no replica could fence. It waited for a wiped replica. etcd takes no status from an old generation, so the simulated operator never declared that lost. | Fixed: an opening mirror asks etcd again when its assignment changes, and every 30 s for a grant that a delayed request took (`RecoveryTest`). It is then fenced. Taking a new grant in place was rejected, since a queued write could land on another owner's. |
| 4b189be (100,000 seeds from 2,000,001; 63 million requests) | 2023995 | A host restarted with three replicas in sync. One was silent for the open, and a second lost power before the record, so a read waited 2,003 ms. | Fixed: [requests overlap the record, and a second timeout is shorter](membership.md#two-timeouts-in-one-wait) (`BoundedWaitTest`). |
| With that fix (100,000 seeds from 3,000,001) | 3038285 | A restart completed a prepared ejection. Its survivor opened late and then lost power, and the healthy suspect was tried only after a `stall_timeout` of 905 ms. | Fixed: the fallback starts in time for the 2 s, and counts as a first timeout (`LongStallTimeoutTest`). |
| | 3081170 | **Lost write.** A volume detached while etcd held an uncommitted rejoin. etcd ignored the lower record and its marks, but set the clean flag, so the next owner served a rolled-back disk. | Fixed: etcd takes the later marks (`DetachDuringARejoinKeepsTheMarksThatExposeARollback`). |
| With those fixes (160,000 seeds from 4,000,001) | 4115337 | **Lost write.** A restarted host was told to detach before etcd had confirmed its state file, and erased the only marks that exposed a rollback of the last copy. | Fixed: the detach waits for etcd's answer (`DetachDuringARestartKeepsTheMarksUntilEtcdAnswers`). |
| a1c6f46 (300,000 seeds from 10,000,001) | 10096522 | An attach waited for a disk whose harmless rollback an earlier owner had checked. | Fixed ([old disks](old-disks.md)). |
| 8c78668 (about 65,000 seeds from 20,000,001) | 20016364 | The same without a restart. | Fixed. |
| | 20058319 | **Replicas differed** after a resync that used its recorded progress. | The feature was withdrawn, and then [redesigned](resync-ordering.md). |
| | 20061099 | **Wrong read.** A disconnected guest's write landed after a forwarded read. | Fixed ([etcd restore](etcd-restore.md)). |
| | 20063587 | A delayed deletion removed an in-sync replica. | Fixed (the same page). |

Then 150,000 seeds from 30,000,001 passed at 155f60e, and 30,000 from 40,000,001 at e46df9c. A review then found that a restart during a waiting takeover
lost the controller's marks (`RestartOfAWaitingTakeoverStillDetectsARollback`).

With that fix, seed 50020165 failed, of 40,000 from 50,000,001. etcd acknowledges the rejoin of a new replica and is then restored to
before that replica existed, while its server and the host are cut off from the controller. The host commits the rejoin and ejects the other replica. It
serves correctly, but etcd refuses every later record, so the volume stays degraded. Such a report now makes the controller verify the volume again. The same
40,000 seeds then pass, 10 of them through that branch.

Every few hundred thousand seeds have so far found
another defect, each with several faults at once, so more are probably left.

On seeds 1 to 10,000, the corrected check excuses a volume from healing in 311 seeds, and the old one in 312. Five planted bugs were
run again and caught: `rejoin_without_etcd`, `tentative_record_outlives_mount`, `commit_before_final_record`, `no_survivor_record`
and `takeover_fences_one_replica`. With both changes, 40,000 seeds from 1,200,001 pass, with 25,612,693 guest requests.

After a restart, the open, the membership record and the first write each waited up to 1 s for such a replica. With a disk delay
of median 600 ms and p99 5 s, the first write took over 2 s in 82 of 1,000 scripted restarts, and at most 2,885 ms. Constant
delays of 300 to 1,200 ms gave at most 1,350 ms. A plain shared deadline would eject one of two equally slow replicas. So
a replica's 1 s is reduced only by the time for which the attach has waited after another one answered. 200 scripted restarts now stay under 2 s.

At 8e9226e all 200,000 seeds pass, with 126,929,683 guest requests. A change of timing changes what each seed does, and most such changes
exposed one or two new waits per 200,000 seeds, so more of them are likely to exist.

The run at 029a968 checked 127,359,397 guest requests in 1,757,037,161 events, and had no wrong answer. Each of the 31 fault
kinds ran in 15,234 to 37,885 seeds. Branches that no seed reached: `replica.receive_pause_changes`,
`store.batch_outlived_checkpoint`, `store.duplicate_table_entry`, `store.intent_unit_changed`.

| Branch | Seeds | Hits |
| --- | --- | --- |
| `control.delayed_acquire` | 579 | 689 |
| `control.full_layout` | 8,847 | 17,746 |
| `control.outdated_record` | 1,368 | 1,506 |
| `control.removed_replica_reported` | 183 | 292 |
| `control.repeated_acquire` | 1,000 | 1,120 |
| `control.restore_adopts_owner` | 15,136 | 62,369 |
| `control.restore_adopts_replica` | 1,243 | 2,151 |
| `control.restore_waits_for_server` | 15,336 | 140,257 |
| `control.unchecked_disk_mark` | 85,215 | 777,894 |
| `control.unknown_generation` | 370 | 1,241 |
| `mirror.attach_record_retried` | 3,573 | 3,856 |
| `mirror.conflicting_verdicts` | 1,356 | 12,359 |
| `mirror.copy_abandoned` | 16,242 | 225,584 |
| `mirror.detach_during_restart` | 320 | 338 |
| `mirror.difference_reconciled` | 13,208 | 40,230 |
| `mirror.ejection_withdrawn` | 48,209 | 96,457 |
| `mirror.full_comparison` | 91,239 | 321,635 |
| `mirror.grant_outdated` | 14 | 14 |
| `mirror.link_timeout` | 31,282 | 65,455 |
| `mirror.read_failed_everywhere` | 6,230 | 68,367 |
| `mirror.read_reconciled` | 49,388 | 575,611 |
| `mirror.read_repaired` | 4,481 | 12,629 |
| `mirror.read_restarted` | 1,933 | 10,220 |
| `mirror.reduction_prepared` | 182,732 | 1,089,560 |
| `mirror.state_file_outdated` | 7,687 | 9,521 |
| `mirror.stream_refused` | 175 | 176 |
| `mirror.target_write_failed` | 81,941 | 2,705,446 |
| `mirror.unresponsive_survivor` | 55 | 57 |
| `mirror.unverifiable_replica` | 14,806 | 19,276 |
| `mirror.write_failed_everywhere` | 9,120 | 156,221 |
| `mirror.write_resent` | 38,958 | 1,309,867 |
| `replica.admitted_resync_inactive` | 37,047 | 129,958 |
| `replica.background_backs_off` | 148,057 | 3,651,578 |
| `replica.background_yields` | 152 | 4,036 |
| `replica.device_window_shrinks` | 4,304 | 63,659 |
| `replica.drain_waits` | 63,696 | 174,080 |
| `replica.flagged_by_controller_mark` | 16,412 | 51,300 |
| `replica.guest_write_behind_background_write` | 49,258 | 1,124,387 |
| `replica.open_fenced` | 32,091 | 89,544 |
| `replica.record_fenced` | 5,498 | 8,405 |
| `replica.stream_displaced` | 95,593 | 423,884 |
| `store.block_pair_unreadable` | 480 | 1,277 |
| `store.full` | 8,231 | 45,699 |
| `store.predecessor_failed` | 15,285 | 2,634,565 |
| `store.read_waits_for_retry` | 7,734 | 416,870 |
| `store.replay_hole` | 5,117 | 6,776 |
| `store.replay_remapped_extent` | 93 | 189 |
| `store.replay_torn_direct_write` | 482 | 997 |
| `store.replay_verified_direct_write` | 3,157 | 8,450 |
| `store.request_waits_for_space` | 5,283 | 60,939 |
| `store.retry_succeeded` | 21,359 | 432,162 |
| `store.rewrite_after_failed_flush` | 2,075 | 3,287 |
| `store.write_back_locked` | 6,569 | 100,818 |
| `world.attach_needed_operator` | 10,734 | 13,424 |
| `world.ejected` | 130,384 | 309,166 |
| `world.etcd_transaction` | 186,968 | 3,770,322 |
| `world.fenced` | 34,279 | 85,416 |
| `world.last_copy_destroyed` | 6,091 | 7,193 |
| `world.rejoined` | 144,660 | 454,172 |
| `world.repaired_replica_flagged` | 7 | 8 |
| `world.restore_needed_operator` | 7 | 13 |
| `world.retired` | 48,146 | 148,094 |
| `world.rolled_back` | 23,374 | 62,452 |
| `world.scrub_finished` | 196,236 | 392,216 |
| `world.serving` | 133,533 | 594,269 |

## A volume that was not yet settled

In seed 64009424 the simulated operator declared a healthy replica lost, from an outdated status. The volume still counted as settled, so the final scrub started, and the replacement
aborted it. The product was right. The replacement of a lost replica must now finish before the final checks, which are unchanged.

## Seeds after the resync progress

| Commit | Seeds | Failed | Cause |
| --- | --- | --- | --- |
| e1625d8 | 400,000 from 60,000,001 | 1 | An attach waited for ever after a restore ([etcd restore](etcd-restore.md)). |
| 48fad74 | 300,000 from 61,000,001 | 2 | A **wrong read** after a rollback ([old disks](old-disks.md)); a repaired replica was flagged after a restore. |
| 7ad3284 | 300,000 from 62,000,001 | 3 | A wait of 2,002 ms ([membership](membership.md)); an endless detach; a needless move ([repair planning](repair-planning.md)). |
| 2ffa33c | 400,000 from 63,000,001 | 2 | A **wrong read** after a forced detach ([host daemon](host-daemon.md)); a volume that was not rebuilt. |
| acb987a | 400,000 from 64,000,001 | 1 | The check above. |
| c546d50 | 300,000 from 65,000,001 | 2 | A **deleted in-sync replica** after restores; a repaired replica was flagged again. |
| 2e2e7c4 | 250,000 from 66,000,001 | 1 | An attach waited for ever after restores. |
| a8a5bad | 50,000 from 67,000,001 | 1 | 20.2% of background traffic after disk errors ([limit](background-limit.md)). |
| With that fix | An unfinished run from 68,000,001 | 1 | An attach waited for ever after a lost replica returned; the same cause allowed a **stale read** ([repair planning](repair-planning.md#a-lost-replica-that-returns)). |

Each defect of the product was fixed, with a test. The rate is about one per 200,000 seeds, and has not fallen.

## Seeds after the return of lost replicas

From 82,300,000, a server that is declared lost keeps its disks in 40% of the cases. Seeds that reach the return of a replica rose from about one in 25,000 to one in 30.

| Seeds | Failed | Cause | State |
| --- | --- | --- | --- |
| 300,000 from 81,000,000 | None | | |
| 350,000 from 82,000,000 | 82176143 | The host obeyed a detach whose call outlived a restore of etcd. The check saw only the restored record, and reported an I/O error. | Check corrected. Only a removal ahead of the record is excused. |
| | 82232588 | A read had waited 1.1 s for another replica's timeout, and then for a write that a healthy replica did not answer in 361 ms. | Unchanged. The guarantees list this ejection; the check does not excuse it. |
| 350,000 from 82,350,000 | 82571870, 82617625, 82687765 | **Wrong reads** after every current replica had been declared lost, although one had returned. | [Fixed](repair-planning.md#a-lost-replica-that-returns) for a replica that answers in time. The loss is otherwise documented, so the generator no longer counts a lost replica as a copy. |
| 375,000 from 82,700,000 | 82879477 | An old mark flagged a new replica. | [Fixed](old-disks.md). |
| | 82901717 | With the etcd witness, a restore overtook the acknowledgement of an attach's record, and the owner never repeated it. | Fixed (`WitnessRestoreTest`). |
| | 83042541 | An attach had read a prepared ejection, and both of its survivors were then wiped. Meanwhile the planner created and removed one replica per second. | The planner is fixed. The wait is documented; the check does not excuse it, since a wiped disk had held the withdrawal. |
| 175,000 from 83,075,000, before the planner's fix | None | | |
| 275,000 from 83,250,000 | 83480229 | A write waited **2,002 ms**. Two of three in-sync replicas shared a slow disk, and were ejected in turn at 1,700 ms and one record later, by a survivor with about 300 ms per round. | [Fixed](membership.md#a-surplus-replica-that-stalls). The retirement of one of them hid its stall. |
| | 83523253 | **A volume shrank** below blocks that its guest had written, after four restores of etcd, a host's power loss and a wiped disk. A verification had adopted the size of an unfinished resize from one label, and only that disk had it. | [Fixed](etcd-restore.md#a-size-that-one-label-holds) for disks that are up. |
| 60,000 from 89,000,000, with both fixes | None | | |
| 50,000 from 90,000,000 | 90011868 | A **wrong read**. A server that was declared lost returned, and its replica survived an ejection while the host could not reach a controller. Every machine then lost power, and the next attach served the ejected replica. The seed also fails without both fixes. | Fixed if the host knows of the declaration: an ejection whose survivors are all declared lost now waits for etcd. That trades the wrong read for a wait, which the check excuses only for such a replica and while no controller is reachable. |
