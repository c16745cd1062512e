# A disk with two bad slots of the remap table never mounted

**Found by** an independent model tester of the fix in [unreadable-remap-table.md](unreadable-remap-table.md).

**Symptom.** The first block of each slot failed reads and writes. The server repeated the mount indefinitely, and a last copy on the disk was unreachable, in 2 of 2 runs. Release 3.0.0 mounted it in 3 s.

**Cause.** The mount failed when it could not rewrite the slots. The read-only mount that followed failed too, since its probe found that the disk accepts writes.

**Fix.** That error counts as an exhaustion of the spare blocks, so the disk is served read-only. A writable mount would let the hidden table return later.

**Cost.** The disk's replicas must be rebuilt elsewhere. The server tries a full mount after each 60 s of service, and each attempt waits 30 s for the slots.

**Test.** `MountEvidenceTest.DiskWithTwoBadSlotsOfTheRemapTableMountsReadOnly`.
