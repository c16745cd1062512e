# On a full disk, one write blocked the overwrites of all volumes

**Found by** an independent model tester of the core.

**Symptom.** After a discard, a write to a hole made other volumes wait 3.7 s on 200 ms disks, and ejected their replicas.

**Cause.** The write waited for a checkpoint to free the extent, at the head of the one queue of the disk.

**Fix.** Such writes wait in a queue of their own, with the requests that overlap them. The write itself then still waited for the checkpoint, 2.4 s on a 300 ms disk. A full disk now reuses a discarded extent at once, and replay takes an extent from its other owner. Extents that a relocation freed, and those of a disk with retained sectors, still wait.

**Test.** The last test of tests/integration/disks/test_disk_space.py, `SmallStoreTest.WriteTakesADiscardedExtentWithoutACheckpoint`, and the crash scenarios of the store.
