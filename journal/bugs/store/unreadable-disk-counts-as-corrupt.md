# A disk that was briefly unreadable during a mount was never tried again

**Found by** an independent model tester of the store.

**Symptom.** "both checkpoints are corrupt", until the server was restarted.

**Cause.** The mount took the poison of a read error for corrupt content, which a server does not retry.

**Fix.** A mount that met a read error reports that, and is retried.

**Test.** `MountTest.UnreadableCheckpointsAreNotCorrupt`, and the checkpoint test of tests/integration/disks/test_media_faults.py.
