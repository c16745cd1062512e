# A read after a host restart freed written zeroes (partly open)

**Found by** an independent model tester of the core.

**Symptom.** A guest had preallocated with writes of zeroes. After a restart and a read, its overwrites failed with ENOSPC.

**Cause.** The read's write-back stored zeroes as a discard.

**Fix.** Blocks that the reconciler has found allocated are written back as data. A read in the first moment after the restart precedes that query, and a resync
still copies zeroes as a discard.

**Test.** `test_read_keeps_written_zeroes_allocated` in `tests/integration/cases/test_mirror_space.py`.
