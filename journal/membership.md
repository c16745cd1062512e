# Membership with moves

**Problem.** The membership rules were designed and checked for two fixed replicas. A move needs a third, and the controller must
delete the old one, so both the set and the layout change.

| Option | Against |
| --- | --- |
| Eject the old replica, then resync the new one in its slot | Drops to one copy for the whole move. |
| The controller changes the in-sync set | Two writers of one record, and an ejection would need the controller. |
| **The controller changes only the layout; the host changes only the set** | Records hold lists of ids, and an ejection can have two survivors. |

`tests/model` searches the chosen protocol exhaustively, with three replicas, two hosts, delayed reports and detaches. It includes
one more change: a clean grant is written to the state file at once, so that a daemon that crashes before its first commit does not
lose the right to attach with one replica.

| Attaches / restarts / set changes | 2 / 0 / 3 | 1 / 1 / 3 | 2 / 1 / 1 | 2 / 1 / 2 | 2 / 1 / 3 |
| --- | --- | --- | --- | --- | --- |
| States; all safe | 2,774,165 | 664,753 | 3,390,211 | 20,739,831 | not finished in 100 s |

The test suite runs the first three. Each of five planted bugs is found. Two are rules that moves add: etcd must refuse a record that
names a replica outside the layout, and a replica may leave the layout only in a transaction that sees a record without it.

## A prepared ejection and a restart

**Problem.** A restarted host that found `{A}` on A and `{A, B}` in its state file ejected B, even if the ejection had only been
prepared and B was merely slow. The audit saw that once in about 25 runs of a host crash during the burst.

The commit was a store to the state file alone. So two histories left the same bytes on every holder: a crash just before the
commit; and a copy of the state file, the commit, an acknowledged write, a crash before the report to etcd, and a restore of the copy.
No rule that only changes the recovery can keep B in the first history and drop it in the second.

| Option | Against |
| --- | --- |
| Trust the state file once all replicas are fenced and etcd agrees with it | The second history: the model finds a stale read (`kRestartTrustsStateFile`). It would not help a takeover either. |
| Also note the prepared record in the state file | The same history, with the copy taken while the ejection is prepared. |
| Keep B if its last write sequence is not below A's | B may have refused an earlier write, or be a resync target. |
| Keep B, but reconcile from A only | B can neither serve reads nor survive until that ends, which is an ejection under another name. |
| Store the record only at the timeout, or a second one durably | Adds the survivor's disk latency, up to 900 ms in the burst, to a deadline of 1,700 ms. |
| **A tentative record on the survivor's disk, then a final one in its memory** | One more round trip and one more record store per ejection. |

The first option and the last were run through the model, and the others were rejected on paper.

A server already keeps a record in memory as soon as it arrives, and answers a progress poll without disk I/O, in order. So a poll
after the final record is the receipt, and servers did not change. A tentative record names the suspects. If a fenced replica still
holds it, on the mount that its marks name, no final record ever arrived, and it reads as a withdrawal. A host of an older version ignores
the suspects and completes the ejection.

The record becomes final at the commit time, or once the blocked request has waited 1 s. The suspect is then not healthy, and the
round trip overlaps the remaining 700 ms instead of following them. Only an ejection that is due within 1 s waits for the round trip.

| Model with a server restart and an old state file: attaches / restarts / set changes | 1 / 1 / 2 | 2 / 0 / 2 |
| --- | --- | --- |
| States; all safe | 1,745,317 | 4,437,609 |
| With hosts that ignore the suspects, and final records without a tentative one; all safe | 1,993,691 | 5,238,494 |

It finds a stale read if the commit does not wait for the receipt, or if the server's restart is ignored.

In the simulator, 500 host restarts during the burst, at 100 requests per second, ejected 5 replicas before the change and none after
it. In 2,000 restarts with the burst continuing through the open, no prepared ejection was completed, but 2 replicas were ejected for
not answering the open in time. An open is a drain and a store, which can take two of the burst's 900 ms delays.

**Wrong guesses.** The first version timed the receipt from the start of the proposal. A tentative proposal can last for seconds, so of
two survivors the one that answered later was ejected at once. It also restored every suspect, so an attach waited for ever for one
that a restore of etcd had dropped from the layout (seed 1040640). The first test of a lost final record also passed with the mount
check removed, since the stale replica's server had restarted too, and its lower write sequence exposed it.

### Review

A separate review looked for lost writes and stale reads, and found none.

| Case | Why it is safe | Evidence |
| --- | --- | --- |
| The survivor loses power before the final record is durable | The tentative record is durable, and counts as final on any later mount. | Model, `PreparedEjectionTest` |
| A takeover between the two records | The server rejects the final record before it answers the poll, which ends the stream. | Model, `PreparedEjectionTest` |
| An old host reads a tentative record | It ejects a current replica, and copies no field into its own record. | Model; no run of mixed binaries |
| An old server stores one | Its code for records and polls is unchanged, and it keeps unknown fields. The largest request grows from 404 to 406 of 412 bytes. | By reading |
| A restore of etcd | It leaves a replica out of the set only on the word of a serving owner. It does not count a tentative record's suspects in `ejection_count`. | `PreparedEjectionTest`, `RestoreScenarioTest` |
| Declare-lost and salvage | They use etcd's set, which never holds a tentative record. | `PreparedEjectionTest`; salvage by reading |

## Two timeouts in one wait

**Problem.** Seed 2023995: a restart waited 1 s for one replica's open and 1 s for another's record, and only then started the guest's read.
A sweep of the class (`BoundedWaitTest`) varies the kind and the time of each silence. Its first version failed in 80 of 648 restarts with 2 ms
disks, and in 287 of 972 with 300 ms disks. It also failed in 17 of 324 ejections without a restart, which no seed had shown. With 950 ms disks a
restart missed the 2 s without any fault, since the open, the record and the request were three rounds.

Both timeouts cannot stay at 1 s. Every member must store the record, and the record cannot omit the first replica before its timeout. A second
replica that stops just then is indistinguishable from a healthy one until 2 s have passed.

| Option | Against |
| --- | --- |
| Poll the opened replicas during the wait | A replica that stops at 0.99 s, or hangs one write, gains nothing from it. |
| Store the record while an open is still awaited | The second replica can stop just after storing it. With an old state file, the record also outranks the later one on the unopened replica. |
| Skip the record if the set is unchanged | etcd may hold a rejoin that the state file lacks, and only a new record supersedes it on the replicas. |
| One deadline for the whole open | It ejects one of two equally slow replicas. |
| **Start requests at the decision, and shorten only a second timeout** | Results must be held back, and sometimes a read repeated. |

The first four were rejected on paper. The chosen one changes no membership rule, so the model is unchanged: records are stored in the same order, and
no guest gets an answer before the commit. A write that starts early is an unacknowledged write, which the intent bitmaps cover. A read uses only replicas
whose intent is loaded, and is repeated if the committed set has another one.

A second timeout ends at `request_deadline`, or earlier by the survivor's measured latency, so that one more record fits. It is never below 350 ms. A survivor
slower than that cannot meet the 2 s anyway, so its peers keep their full second. The overlap by itself takes one disk round out of every restart.
The shorter timeout by itself fixes the ejections without a restart.

**Wrong guesses.**

- The survivor's measured latency was taken for that of its next record. In seed 62139450 it entered a 300 ms burst in between, and a write took 2,002 ms. The second
  timeout now leaves at least 350 ms, which shortens it from 700 ms to 650 ms with a fast survivor.
- The first version counted only the wait for an open as a first timeout. A replica that stops after its open still gave the next one a full second:
  111 of 972 cases failed. A minimum of 400 ms does not fit either, since two 300 ms rounds and 1 s leave no margin.
- It also started writes while a replica was unverifiable. If the attach then died, the write had raised that replica's sequence above its intact peer's, and
  the next attach served the old disk. 20,000 seeds missed this. Reading the code found it, and `WriteOfAnInterruptedAttachDoesNotHideARollback` reproduces it.
- The write sequence was taken from the replicas that were open at the decision. Writes of interrupted restarts can leave another one far ahead, and a
  later rollback of it then looked like the newer copy. Every open now raises the sequence. A replica that is ahead of writes already started enters the
  record only once it has answered them, so that its mark covers them (`CompoundFaultTest`). The membership model has no sequences or rollbacks, and cannot show this.
- An early read was checked against the in-sync set at its end. A replica that opened late could have its older version written back by another read,
  and then be dropped or ejected. The first read returned data that later reads did not. The check now uses the set that the attach committed, and, if two
  early reads overlap, every replica that was ever kept. Only such a read pays one more disk round (`EarlyReadIsNotReverted*`).

### Models of the early requests

**Problem.** Reviews, not tests, found the last three wrong guesses above, so the rule needed an exhaustive check.

| Option | Against |
| --- | --- |
| Enumerate schedules of the real mirror | Rejected unbuilt: a scenario takes 7 to 20 ms, so 30 s cover a few thousand schedules. |
| Add requests to the membership model | Rejected unbuilt: it already has millions of states without them. |
| **Two small models, one for a block's data and one for the write sequences** | They repeat the mirror's logic. Only `EarlyReadValidator` is the shipped code. |

The data model has no records. An attach may commit any subset of the replicas that it ever kept, and the next owner's members are any subset of the
committed set. A read may use a capture or a write-back at any time, since another block of its range can require that.

| Replicas / concurrent reads / new writes | 2 / 2 / 1 | 2 / 3 / 0 | 3 / 1 / 1 | 3 / 2 / 0 | 2 / 2 / 2 | 3 / 2 / 1 |
| --- | --- | --- | --- | --- | --- | --- |
| States; all linearizable | 809,799 | 1,854,137 | 400,824 | 1,104,559 | 4,227,957 | 15,581,584 |

The test suite runs the first four, in 13 s. The first version had 7,179,995 states for 3 / 1 / 1. Sorting the replicas, erasing versions that can no longer
be read, and merging a write's replies into one step gave most of the factor of 18. The sequence model has 652,787 states with two writes, which the suite
runs, and 13,260,995 with three. Its first version, with mounts and the marks of both replicas, had 930,887 for one write.

The models find all five forms of the three defects, and six other planted bugs. For the two reverted reads, the shortest counterexamples follow
`EarlyReadIsNotReverted*`.

**A new defect.** Only the third replica has an unacknowledged write, so the two that the attach keeps first have no intent bit. An early read fails on one
and is repaired from the other. The attach then keeps the third replica and commits it alone, which empties the unreconciled set. A second read overtakes
the repair on that disk and returns the version that the repair then replaces. Reads used a capture only during a write to unreconciled blocks; now they do
during every write-back. `EarlyWriteBackTest` gave the wrong read before the change.

**A limit that is older than early requests.** The sequence model first let a disk apply writes in any order. A snapshot then has write 2 but not write 1,
which is acknowledged afterwards. If the disk is rolled back to it, the host machine is lost and the intact peer restarts too, all before a heartbeat carries
a later mark, the snapshot's sequence is not below the peer's and it is served. A scripted scenario gave that stale read. It is not fixed. Distrusting a
journal with holes would help only if the peer's sequence is at least as high. Otherwise either disk can be the old one, and a block does not store its sequence.
The model now applies writes in order. The intact sequence and the merge of recent writes have since [fixed this](undetectable-cases.md#an-old-disk-with-a-later-write) beside a working peer.

## A surplus replica that stalls

At the end of a move, the old replica is surplus. Its verdict was always the retirement, which is due at once and so hid any evidence of a stall. A retirement is postponed while
another replica is failing. If the old replica and its successor both stalled, the first record therefore ejected only the successor, at 1,700 ms, and the second took the survivor
300 ms more (seed 83480229).

| Option | Verdict |
| --- | --- |
| Retire the surplus replica with any ejection | Rejected unbuilt: it drops a healthy copy when its successor fails. |
| Prefer a stall to the retirement in every case | Rejected unbuilt: a retirement alone would wait for the stall's timeout. |
| **While a replica is failing, judge a surplus one without its retirement** | It leaves in the same record, on the evidence that any other replica needs. |

`SurplusReplicaWaitTest` waited 2,000.4 ms before the change. Its second case checks that a healthy surplus replica stays.
