# Remounts used up a server's background budget

**Found by** an independent model tester of the store.

**Symptom.** After a disk hung and was removed twice during a resync, no resync ran on its server until a restart.

**Cause.** Requests in flight held their share of the server's budget, and the closed disk never released them.

**Fix.** `BackgroundLimiter` releases its reservations when it is destroyed.

**Test.** `test_resync_ends_after_its_disk_was_removed_repeatedly` in tests/integration/mirroring/test_rebuild_progress.py.
