# On a full disk, one write blocked the overwrites of all volumes

**Found by** an independent model tester of the core.

**Symptom.** After a discard, a write to a hole made other volumes wait 3.7 s on 200 ms disks, and ejected their replicas.

**Cause.** The write waited for a checkpoint to free the extent, at the head of the one queue of the disk.

**Fix.** Such writes wait in a queue of their own, with the requests that overlap them. The write itself still waits for the checkpoint.

**Test.** The last test of tests/integration/cases/test_disk_space.py.
