# A read repair ejected the intact replica on a full disk

**Found by** an independent model tester of snapshots.

**Symptom.** After the repair of one sector, the other damaged sectors read as `EIO`.

**Cause.** A repair is a write to every replica. Above a snapshot it needs an extent, and a refusal ejected the replica.

**Fix.** A replica that already has the data, or cannot read that range, stays in sync if it refuses the repair for lack of space. The write still goes to all, since their sequences and intents must agree after a crash.

**Cost.** A damaged replica on a full disk is tried again only every 5 s.

**Test.** `RepairEjectsNoReplicaForLackOfSpace` in tests/unit/mirror.
