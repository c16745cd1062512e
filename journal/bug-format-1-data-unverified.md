# Damaged data of disk format 1 was returned beside an intact peer

**Found by** the developers, and reproduced by an independent model tester of media faults.

**Symptom.** After an upgrade and before the first scrub, 199 of 200 reads returned a flipped bit.

**Cause.** Such data has no checksums, and a read asked one replica.

**Fix.** While an in-sync replica may lack checksums, each guest read goes to all of them, and fails if they differ outside concurrent writes. Nothing tells which one is right, so the operator still chooses with `volume scrub --keep`. A replica that takes over 400 ms is not awaited, which keeps the 2 s bound. Cost: twice the reads, at the slower replica's latency, from the upgrade of a host until the volume's first scrub.

**Test.** `test_flipped_bit_in_format_1_data_is_not_returned` in tests/integration/cases/test_media_faults.py.

## A slow peer, and a host restart

**Symptom.** Beside a 500 ms peer the flipped bit was returned. After a host restart, the reconciliation copied it over the intact version if the guest had just written the next sector.

**Fix.** A read waits for every replica that is still healthy, up to `request_deadline`, and also compares the reconciled part of a partly unreconciled range. The reconciliation writes back only the sectors of the intent,
which is exact unless a server has just restarted. The layout carries the ranges of the last scrub's mismatch, whose reads are always compared. Cost: until the first scrub, the first reads after a freeze wait 1 s instead of 400 ms, and later ones not at all.

**Failed attempt.** Leaving the mismatch's ranges out of the reconciliation. An independent model tester showed that the list ends at 64 ranges, and that a block which the guest had overwritten since then read as new and later as old.

**Regression.** Copies of finished reads queued without a bound for a slow replica, and a later read waited 4 s behind them, as an independent model tester showed. A replica without credit now gets none once its oldest read is 1 s old (`ComparedReadTest`).

Writing back by sector in data with checksums too made one read wait 9 s for thousands of small writes, so that stays by block (`ResyncPacingTest.ReadWritesBackScatteredSectorsTogether`).

**Rejected.** Treating every difference in data without checksums as a mismatch: each write in flight at a host crash would then read as EIO.

**Open.** A single copy has nothing to be compared with, and refusing its reads would stop every degraded volume during the upgrade. If a server restarts too, damage within 64 KiB of a recent write looks like that write, unless a scrub has listed it: such a server also reports its exact recent writes,
and the rest of a listed range is not reconciled. An unacknowledged write to that very range, which a checkpoint has taken out of the journal, then stays a mismatch.

**Test.** tests/integration/cases/test_format_1_damage.py.
