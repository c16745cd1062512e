# A server did not mount its disk on a full file system

**Found by** an independent model tester of recorded histories.

**Symptom.** After a restart, the server exited with "no disk is usable", and reads of a last copy waited.

**Cause.** The mount's checkpoint got `ENOSPC`. Only an I/O error led to a read-only mount, and that also required a failing probe, whose block is allocated.

**Fix.** Such a disk mounts read-only and reports `BACKING_STORE_FULL`. It tries a full mount once the file system has gained 1 MiB, and every 60 s.

**Test.** `test_last_copy_on_a_full_file_system_is_readable_after_a_restart` in tests/integration/disks/test_disk_space.py.
