# A reported mismatch was served from one replica (partly open)

**Found by** an independent model tester.

**Symptom.** A scrub had listed a range of format 1 data, and its reads failed. Once the other server stopped, they returned the flipped bit.

**Cause.** A read failed only if two replies differed.

**Fix.** With fewer than two replies, a read of a listed range fails unless a guest has overwritten it. The host keeps those overwrites in memory, so after its restart such a read fails until the peer returns or a scrub clears the range.

**Open.** A rebuild copies the remaining version, and the two copies then agree. Only the first 64 ranges are listed, so further ones are served too. Both need the ranges to be stored as unreadable on the disks, with the data kept for `--keep`.

**Tests.** `test_reported_mismatch_fails_reads_of_one_replica_until_it_is_overwritten`; `test_rebuild_does_not_resolve_a_reported_mismatch` is expected to fail.
