# A last copy on a read-only disk was out of reach after a remount

**Found by** the developers, who documented it.

**Symptom.** A disk that failed writes served its last copies only until its server restarted.

**Cause.** Every mount ended with a checkpoint, which also made its mount id durable.

**Fix.** If that fails and a write probe does too, the mount keeps the replayed journal in memory and refuses mutations. A random id would make the next mount look rolled back, and the previous id would hide an old copy from the controller, so the id is derived from the last mark. The simulator does not use this mode.

**Test.** `MountTest.ReadOnlyMountServesTheJournalAndItsMarkExposesAnOldCopy`, and the read-only tests of tests/integration/disks/test_media_faults.py.
