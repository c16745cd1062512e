# Three replicas

## Problem

A rough durability model for 60,000 volumes gave 1.7 lost volumes a year with two copies, and 0.012 with three. Its inputs are guesses, but the cause does not depend on them: nearly all of the loss
is an unreadable sector on the last copy, or two servers that do not return from a power loss. Faster rebuilds changed the total by under 1%, and splitting volumes into chunks made it worse.

The data path already served three replicas during a move. What assumed two was the definition of "enough": when a volume is healthy, when a retiring replica may go, and when a layout is full.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where is the count? | In the volume's record; in its layout | The layout. The host decides when a retiring replica leaves, and it gets only the layout. 0 means two, so the records and labels of other volumes keep their bytes. |
| How does a label store it? | A new field, of 3 bytes; spare bits | Bits 4 to 6 of `retiring_mask`. Servers of 2.0.1 refuse labels over 200 bytes, and by calculation the largest one in the test has 199. The spare bits add nothing to it. |
| How is it raised? | Store the count, and let the planner add a replica; commit both together | Together. With the first, a cluster without a third domain would accept the command and then be degraded for ever. |
| How is it lowered? | Remove a replica; mark it as retiring | Retiring, so every rule that guards the end of a move applies, including those for damage and mismatches. |
| A raise while the former third replica is still retiring | Keep that one; add a new one | A new one. The flag does not say why a replica retires, so keeping it could undo an operator's move. This costs a copy in a rare case. |
| Nodes of 2.0.1 | Let them run; refuse | Refuse controllers and hosts, by a flag in their registration. An old host would end a move at two copies, and an old controller would never replace the third. Old servers only store labels, and are accepted. |
| The health check | Widen `VOLUME_DEGRADED`; add one | `THIRD_COPY_MISSING`, because alerts treat the old code as "one failure from data loss". |

Neither direction adds a step to the membership protocol. The model of that protocol had three slots, and already let the host keep any subset, which covers both changes. A move of one of three replicas needs four slots:

| Owners, restarts, changes of the set | States | Result |
| --- | --- | --- |
| 2, 0, 1 (in every test run, with three planted bugs) | 7.0 million | safe |
| 1, 0, 3 | 0.7 million | safe |
| 1, 1, 1 | 2.4 million | safe |
| 1, 0, 2 with tentative records | 2.4 million | safe |
| 1, 1, 1 with tentative records | 19.1 million | safe |
| 2, 0, 2; and 2, 0, 1 with a declaration of loss | | not finished within 7 minutes, on a busy core |

## What replacing the constant did not cover

The first was reproduced before its fix. The others were found by reading the code.

- **A restore of etcd ran out of slots.** If all three replicas had moved since the snapshot and the old ones still existed, the rebuilt layout held three stale replicas and one of the three current ones.
  A scripted scenario showed it. Replicas that a later label omits now give up their slots, and keep their data. With two replicas there had been just enough room. The new branch runs in 11 of 3,000 seeds with forced restores, moves and changes of the count.
- **A full layout with two retiring replicas.** The host drops one to make room, but the planner kept it, expecting a resync that the host never starts. Both now use the same condition.
- **The announcement of a fifth replica.** `volume move` wrote labels before it checked that the layout had room. With four replicas, that label could exceed the limit. The check now comes first.
- **The order of copies.** The server ranked copies by the number of readable replicas, so the rebuild of a third tied with the move of a complete pair. A complete volume now always reports 3.
- **Scrubs** ran only on healthy volumes. With three racks, one long outage would have stopped them for every volume with three replicas. They now run on two of three.
- **A missing third domain** must not keep the other two replicas from being replaced within their own, so the planner goes on if it cannot add the third.

## Results

Four volumes with three replicas on five servers, 400 requests/s, three shared cores, tmpfs. The longest wait in two runs, with no wrong read:

| Fault | Longest wait |
| --- | --- |
| One freeze | 504, 506 ms |
| Two at once | 631, 629 ms |
| Two, 450 ms apart | 511, 517 ms |
| One kill, and a second after the rebuild | 554, 620 ms; 576, 632 ms |

In the simulator, the second freeze follows the first after 0 to 1,200 ms, in steps of 50 ms, and every wait is under 2 s.

Of 11,500 seeds, of which 4,500 forced changes of the count, one failed. It was the known wait for a bad block that holds the only copy of a recent write.

## Wrong guesses and limits

- That seed suggested that an attach might also wait for a bad block when a second replica has the write. A scenario for it passes unchanged, so nothing was changed.
  That scenario was too weak: the merge took each write from one source. An independent model tester let one disk silently lose a write while both other holders lacked an earlier one. A flipped bit on the chosen source then lost
  that sector of the acknowledged write, and a bad block made the attach wait, although the other holder was intact. A copy now lists every holder, and passes each damaged run on to the next (`ThreeReplicaMergeTest`, five of six cases failed before).
- A takeover still has to fence every in-sync replica, so a third one makes it more likely to wait. Skipping one needs a quorum rule for ejections and reads.
- The cost in host CPU time and bandwidth was not measured.

## An independent test

An independent model tester ran [the audit](audit.md#three-replicas-and-failure-domains), which found no wrong read. Other checks found two defects:

- **Two flapping disks under one volume.** A replica left a flapping disk only while every other one was available, so two that failed together blocked each other. One other available replica now suffices, as it does with
  two replicas. The second moves after the first move has ended, which needs it to be in sync once. With two servers frozen for 3.5 s of every 5.5 s, both replicas moved. Two unavailable servers of different domains may
  exceed `max_unavailable_server_fraction` in a small cluster, and then nothing moves.
- **`volume replicas` printed an empty error** against a controller of 2.0.1, since gRPC gives an unknown method no message. Every command now names the cause.

A rack of a fleet that was 69% full, in three racks, had room for four of its six replicas. Those were rebuilt, no write failed, and the other two volumes stayed on one copy until the rack returned.
