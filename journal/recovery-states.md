# Old state files, copies of etcd, and the states of recovery

## An old state file

**Problem.** Only a higher record elsewhere exposed a state file that was copied back. If the host reached only the stale replica, it served that one. Seed 500030453 got past etcd too.

| Option | Verdict |
| --- | --- |
| A restart waits for etcd or for every replica | Breaks the 2 s bound without the control plane. |
| System V shared memory, or a descriptor that systemd keeps | Rejected unbuilt. Segments outlive a deleted cluster, and not every host runs under systemd. |
| Compare the file's `ctime` with the time of its last store | Rejected unbuilt. It reads the wall clock, and a page fault on the mapping can change `ctime`. |
| The file names its own inode | Misses `cp` onto the existing file. |
| **A counter in a new inode at each commit, and space allocated beyond the file's end** | A few system calls per commit that need no disk, and none per write. |

One case remains. A copy with the current record, written without truncation, destroys only the latest marks, and a disk that is rolled back to the same time then passes.
A file of an earlier release has no counter, so `RefutesWitness` stays, and an audit read stale data through such a copy. The first version erased
the counter when its store failed, so a full `run_directory` invalidated a good state file. The old counter now stays. The simulator's fault is now the loss of the files, without the rule that kept every server reachable.

## A copy of etcd's data directories

Nodes held their position in etcd's history in memory, so restarting every daemon hid the copy. Hosts now keep it in `run_directory`. Servers do not, since
those of several local clusters can share the default directory, and would report each other's positions as a restore. The rest has no rule that keeps the other promises:

1. A volume on A and B is detached cleanly. Every machine loses power. All return except B.
2. The same, but meanwhile etcd's directories were copied, a host attached the volume without A, wrote to B and lost power, and the directories were copied back.

Every running node holds the same bytes in both runs. In the first, the volume must attach on A; in the second that is a stale read. A durable position would not help if the host is down too.
The only safe rule distrusts the clean flag after each election in etcd, since the copy cannot name a later Raft term. A detached volume with one server down would then need
`declare-lost --allow-data-loss` after any restart of etcd, which teaches operators to pass that flag. We did not build it. Outside quorum mode, an attached volume is not at risk, since its attach needs every replica.

## The order of one host's sessions

**Problem.** The delayed `AcquireVolume` of a crashed daemon must not displace its successor. The host's wall clock ordered the two, so an attach after a backward step waited for the whole step.

| Option | Verdict |
| --- | --- |
| Ignore differences above 30 s | Built. An attach still waited up to 30 s. It remains for hosts of earlier releases. |
| Boot id and monotonic clock | Rejected unbuilt. It does not order two boots. |
| **Compare-and-swap on the generation** | No clock. One more call if the same host had the last session. |

The mirror repeats the call, not the client, which outlives its mirror and could displace a later session. A server's heartbeats are still ordered by its wall clock, within 30 s.

During that wait `status` counted the volumes as healthy, since etcd took a status only from the latest generation, and an owner without a grant has none. It now also takes
OPENING for the current assignment, and the controller stores that state itself if the owner has no attachment and does not accept one.

## Three replicas

No command and no repair adds a fourth replica, or starts a second move (`kFullLayoutReplicaCount`). A mirror still has four slots, for two reasons:

- A record of 4ed11a3 can list four replicas as in sync, and a takeover must fence them all.
- A verification after a restore merges two layouts. In 3,000 seeds with the recovery faults forced, 38 of 5,065 verifications had four replicas that might be in sync or rejoin.

With the verification limited to three, 6,000 such seeds passed. But a snapshot from two moves ago, whose replicas are not deleted yet, could then never be verified. Dropping a replica to make
room is unsafe, since an unreachable owner may still use it. The limit would remove no state from the host, so we did not keep it.

## States at 4ed11a3 and now

| State | 4ed11a3 | Now |
| --- | --- | --- |
| A lost replica has returned and is used again | yes | no |
| An attach has decided, and then sees a later record (`decided_record_`) | yes | no |
| An ejection waits for etcd because its survivor is lost | yes | no |
| A rolled-back replica is being repaired in place (`is_full_comparison_started`) | yes | no |
| A disk keeps a lost mark for later replicas (`lost_mark_`) | yes | no |
| A rollback is known, but not flagged until etcd confirms the marks | yes | no |
| A server's marks belong to an earlier restore (`ServerRecord.restore_epoch`) | yes | no |
| A second move runs | yes | only if that release started it |
| A restart turns into an attach (`is_state_file_outdated_`) | yes | no |
| A detach waits for etcd to confirm the state file (`is_confirmation_requested_`) | yes | no |
| A resync's target is flagged as inconsistent (`flagging_mask_`) | no | yes |
| A rebuilt record keeps the highest one found (`highest_found_record`) | no | yes |
| A declaration predates the last restore (`lost_restore_id`) | no | yes |
| A size is not yet in a record or label (`proposed_size_bytes_`, `durable_label_`) | no | yes |
| A source could not store a rejoin's record (`has_failed_rejoin_record`) | no | yes |
| A replica is unconfirmed after a reboot | no | yes |
| A replica is fenced, but not yet open | no | yes |

Ten are gone and seven are new. The five roles, the three kinds of proposal, tentative records and an outdated grant are unchanged. Two more came and went in between: a mark that a later record
could supersede (`source_version_`), and a tentative record whose meaning depended on whether its survivors were destroyed.

## Seeds

| Seed | Cause | Change |
| --- | --- | --- |
| 900032765, with takeovers and freezes forced too | A withdrawn ejection had replaced a rejoin. The resync would repeat it only after a reconciliation that its damaged source could never finish. | A rejoin that has started resumes unconditionally. |
| 911198768 | A detached volume was resized with one label. etcd was restored, and the host and that disk were lost before the attach committed. | None in the product, since all three holders of the size were destroyed. The check accepts that only after a restore and a declaration, and if no write to the range was acknowledged or read. |
| 903004858, 912038812 | A removal from a lost history of etcd polled until the volume was gone. The controller attached it again between two polls, so the call detached it twenty times a second. | A call ends only the attachment that it finds first. |
| 1272, with read-only disks forced | A volume that was never attached had one server declared lost after a restore, and its other replica was taken for a failed creation. | That needs a listing of every disk. |
| 940419107, forced | A verification after a restore rebuilt the record without the marks of the last detach. They were the only evidence against a rolled-back disk, which then served old data. | The rebuilt record keeps them. |

That seed was one of 9 failures in 2,000,100 seeds from 940000000 at 6b55d95, half of them with the recovery faults forced. The other eight are not fixed:

| Seeds | Check |
| --- | --- |
| 941454364; 940799936, forced | A replica that was declared lost has been deleted. In fact it is still stored: after a restore it left `lost_replica_ids`, and is in sync again. |
| 941324999 | Damage to the journal is unnoticed, after misplaced writes |
| 941631794 | False ejection after a read-only fault |
| 941338743, forced | A replica of a deleted volume remains |
| 941334143 and 941370293, forced | The in-sync set changes during the final scrub |
| 941944908, forced | A write waits over 2 s |

Seed 930619096 at ecccd4d is not fixed either. An ejection for a write error stayed prepared while its survivor's disk hung single operations, and a read waited over 2 s after the suspect had recovered.
