# A reported mismatch was served from one replica (partly open)

**Found by** an independent model tester.

**Symptom.** A scrub had listed a range of format 1 data, and its reads failed. Once the other server stopped, they returned the flipped bit.

**Cause.** A read failed only if two replies differed.

**Fix.** With fewer than two replies, a read of a listed range fails unless a guest has overwritten it. The host keeps those overwrites in memory, and [finds them again](overwritten-mismatch-fails-reads.md) beside the peer.

**A rebuild** copied the remaining version. The two copies then agreed, so reads returned it and the next scrub cleared the mismatch. A rebuilt replica has checksums and an original one has none there, so equal replies now count only
if not exactly one of them lacks checksums. A scrub keeps such a range listed until it is overwritten or `--keep` accepts it.

**Cost.** With one such replica, a range that a guest overwrote before the host's last restart reads as `EIO` until `--keep`.

**Open.** Only the first 64 ranges are listed, so further ones are served from one replica. Failing every read beyond the last listed range would stop the guest. After a second rebuild no replica lacks checksums, and the version is served.
Both need the ranges to be stored on the disks. Writing them as unreadable to the new replica does not work, since the next read repairs them from the source.

**Tests.** `test_reported_mismatch_fails_reads_of_one_replica_until_it_is_overwritten` and `test_rebuild_does_not_resolve_a_reported_mismatch`; `test_unlisted_range_of_a_reported_mismatch_is_not_served` is expected to fail.
