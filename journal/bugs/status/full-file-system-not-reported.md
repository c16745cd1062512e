# A full file system raised no health check

**Found by** an independent model tester of the store.

**Symptom.** With small writes, the disk showed as up while its replica was ejected again and again.

**Cause.** Only write-back failed, whose errors were not counted, and each successful probe reset the count of the others.

**Fix.** A disk is failed for 1 s after any write that found no space. The store retries such a write every 60 ms.

**Test.** `test_full_file_system_is_reported_when_only_write_back_fails` in tests/integration/disks/test_disk_space.py.
