# An old copy of a disk was served after 64 mounts

**Found by** an independent model tester of the core.

**Symptom.** A disk returned as an old copy, and its server restarted 64 times before a host or a controller reached it. The replica stayed in sync, and reads returned old data.

**Cause.** The mount history had room for 64 mounts, and a mark older than all of them counts as covered. The server's own mark exposed the copy at each earlier mount, but its flag stayed in memory.

**Fix.** A mount stores a record only if a host or a controller has reached it. Of a run of mounts without records, the history now keeps the first 62 and the mount before them, so restarts alone evict nothing that a check needs.
A mark without records whose mount count lies in the omitted part is covered. The server also stores its own flag at once. The stored format is unchanged.

**Rejected.** Reusing the id of a mount without records: a copy taken in that mount would repeat its sequences. Evicting every such mount first: the controller may hold its mark, so a crash loop would flag a healthy disk.

**Test.** `RecoveryTest.OldCopyIsFlaggedAfterManyMounts`, `WriteMarkTest.MountsWithoutRecordsDoNotHideARollback` and `WriteMarkTest.EveryMountStaysCovered`.
