# A read after a host restart, or a resync, freed written zeroes

**Found by** an independent model tester of the core.

**Symptom.** A guest had preallocated with writes of zeroes. After a restart and a read, or after a resync, its overwrites failed with ENOSPC.

**Cause.** The read's write-back and the resync's copy stored zeroes as a discard.

**Fix.** Both ask the replica that they read for its allocation, and discard only its holes. A concurrent write decides for its own sectors. Cost: a resync transfers written zeroes, and takes one more round trip for a hole.

**Failed attempt.** Using the reconciler's allocation query missed the reads that precede it, and the resync.

**Test.** `test_read_keeps_written_zeroes_allocated` and `test_resync_keeps_written_zeroes_allocated` in `tests/integration/disks/test_mirror_space.py`.
