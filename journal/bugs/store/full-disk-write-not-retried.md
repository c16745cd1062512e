# A write to a full disk beside a dead peer still waited after space was freed

**Found by** the developers, in a test of [reads from read-only disks](corrupt-superblock.md) on real processes.

**Symptom.** One server was down, and the other's file system was full. A write waited, and went on waiting after space was freed. Opening read-only replicas had widened this to a server that restarts while it is full.

**Cause.** The host retried a failed write beside a silent peer only after an I/O error. Without a survivor that held the write, the peer was not ejected before `unavailable_timeout`.

**Fix.** A write that failed for lack of space is retried too, once it is 1 s old. Before that, a peer that is full as well may still refuse it, which needs no reconciliation. Cost: up to 20 refused retries per second for each such write.

**Test.** `FullDiskTest.WriteBesideADeadPeerCompletesOnceSpaceIsFreed`.
