# Running the shipped controller in the simulator

## Problem

The simulator called `src/policy`, but had its own 445-line copy of the controller's call sequences. Each new control plane rule was written twice,
and the copy had diverged:

| Subject | The copy | The product |
| --- | --- | --- |
| Resize | No validation or reservation before the labels | Both |
| Takeover | Changed the owner at once | First asks the owner to detach, for 500 ms |
| Status of an attach | Stored at once | Ignored for its first 2 s |
| Grants and confirmations of a rebooted server after a controller's start | At once | After 2 s |
| Restore of etcd | Declared, and verified within 0.7 s | Detected from the Raft index or the nodes, and verified after 7 s |
| Transactions | Atomic and instant | Compare-and-swap from a cache that lags |
| Audit of a server | Every 500 ms | After a mount or a restore, and every 30 min |
| Create, delete, volumes that a snapshot lacks, leases, a second controller | Absent | |

## Options

| Option | Assessment |
| --- | --- |
| Rewrite the operations as callbacks or coroutines | Not built. It changes every function of the controller, for the benefit of a test. |
| Real threads that run in turn | Not built. Each switch is a wake-up by the kernel, and the simulator's hooks are thread-local. |
| Fibers behind interfaces for threads and clocks, etcd, node calls and grant keys | Chosen. The operations' logic is unchanged. |

The fibers use glibc's `swapcontext`, which needs no new dependency. They pass ASan and TSan with the sanitizers' switch annotations.
A crash cannot drop a fiber's stack without leaking it. So after a crash every call fails and every wait ends at once, and the product's own
shutdown unwinds the threads.

In one run of 500 seeds each, the copy took 14.5 s of CPU time, and one shipped controller 16.1 s.

## A wrong guess: more fidelity is more coverage

The first version passed 6,000 seeds with the recovery faults forced, but tested less. A run injects faults for 3 to 20 s, and the product waits 7 s before it
verifies a restore. So most verifications ran after the faults had ended. Both waits are now fields of `ControlPolicy`, and 80% of the seeds set them to zero.

| Seeds of 3,000 that reach the branch | The copy | The product | With short waits |
| --- | --- | --- | --- |
| `control.restore_adopts_grant` | 61 | 11 | 40 |
| `control.restore_adopts_owner` | 200 | 39 | over 140 |
| `replica.open_fenced` | 246 | 133 | 149 |

Fences are needed less often because a real takeover detaches a reachable owner cleanly. These figures already include the remedy: 60% of the takeovers cut the owner off first.

## What the seeds found

| Failure | Cause | Result |
| --- | --- | --- |
| An attach waits forever for a replica outside the layout (1 in 10,000 forced seeds) | A detach interrupted a rejoin that the replicas had stored. After a restore, the host repeated its detach report. etcd took the report's smaller set, and the joining replica, whose disk was empty by then, left the layout. | Fixed: the report keeps a rejoin that the verification found, as it keeps one in etcd (`DetachReportKeepsARejoinThatOnlyTheReplicasHold`). |
| A restore is not noticed (3 in 20,000) | The Raft index check needs the snapshot to have more revisions than the new log has entries. Starts that crash add entries without revisions, and these snapshots were seconds younger than the previous restore. No node showed a lost revision. | The volumes stayed healthy. The simulated operator declares the restore. |
| A confirmed creation is lost (1 in 2,000) | etcd's data directory was copied back 0.5 s after the creation, before any heartbeat. Its replicas then look like those of a failed creation. | Not detectable. They remain as orphans. The generator leaves 2 s between the two. |
| A volume is attached and removed in a loop | The host model kept polling a removal whose caller had crashed. | Fixed in the model. |
| A confirmed creation is lost (3 in 720,000) | The fault crashed the controller 20 to 130 µs after the commit, before the reply. The call returned OK while its fiber unwound, and the model took that for a reply. | Fixed in the model: a crashed controller confirms nothing. |
| A record cannot be deleted (1 in 720,000) | A recovered volume overwrote its predecessor's key, and the controller crashed before the second transaction had stored the renamed record. Only the model's decoded copy remained. Without a record, a tombstone deletes its replica unchecked. | Fixed: both keys change in one transaction (`PredecessorIsRenamedInTheTransactionThatStoresItsSuccessor`). |
