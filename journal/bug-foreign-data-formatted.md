# A disk with foreign data was formatted if its first MiB was zero

**Found by** the developers, and reproduced by an independent model tester of media faults.

**Symptom.** Foreign data was overwritten.

**Cause.** Only the header area was checked.

**Fix.** The server also reads the first and last 16 MiB and at least 1,024 samples, skipping the holes of a file. Reading a whole device would take hours. A store whose first MiB was zeroed is still formatted, since that was the documented way to reuse one. Cost: other used disks must be zeroed in full.

**Test.** The last test of tests/integration/cases/test_media_faults.py.
