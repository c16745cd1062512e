# A read after a host crash needed space

**Found by** an independent model tester of request histories, and another of media faults.

**Symptom.** A read that crossed into a hole ejected the replica on a full disk, or waited 60 s if both were full.

**Cause.** Its write-back stored the hole as data.

**Fix.** A read writes back only its unreconciled blocks, and each 256 KiB separately, so a hole is written as zeroes.

**Test.** The two tests of a read across a hole in `tests/integration/disks/test_mirror_space.py`.
