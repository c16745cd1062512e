# One owner for each part of a mirror's state

## Problem

`Replica` had about 30 public fields, and `MirrorContext` 20. Any component could assign them, so no file held a whole invariant.
For example, the attach, the write path, the resync and the block copier all edited the block sets that say where a replica differs.

## Options

- Pass each component only the references that it needs. Not built: most need the replicas, the clock and the events, and it would protect no invariant.
- Keep the context, but make its parts classes with private state and named operations. Chosen.
  The traces of 400 seeds, with every guest request, were identical before and after.

| State | Owner |
| --- | --- |
| Roles of the replicas, membership records | `Membership` |
| The fence, and whether the mirror serves | `AttachState` |
| Write sequences | `WriteHistory` |
| Where the in-sync replicas may differ from each other | `VolumeDivergence` |
| Where one replica may differ from the in-sync ones | `ReplicaDifference` |
| What a replica reported when it was opened, and the write mark that it must have | `OpenState`, `ExpectedMark` |
| When an ejected replica may rejoin | `EjectionHistory` |

## Wake-ups

Each component used to wake the mirror from its own reply callbacks. `ReplicaLink` and `ReadPath::RewriteRange` now do so for infrequent completions.
The additional wake-ups changed the trace of 6 in 300 seeds.

Waking on every role change was tried too. It saved two calls, but changed 60 of 300 traces, and was reverted.
Waking on every reply would remove most other calls, but would run every component for each guest request.

## Terms

"Epoch" named both a part of a membership record's version and a section of the journal. The first is now the *proposal number*; its field number is unchanged.
"Mark" now always means a write mark, and is no longer a verb in identifiers.
