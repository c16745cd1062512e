# Damaged data of disk format 1 was returned beside an intact peer

**Found by** the developers, and reproduced by an independent model tester of media faults.

**Symptom.** After an upgrade and before the first scrub, 199 of 200 reads returned a flipped bit.

**Cause.** Such data has no checksums, and a read asked one replica.

**Fix.** While an in-sync replica may lack checksums, each guest read goes to all of them, and fails if they differ outside concurrent writes. Nothing tells which one is right, so the operator still chooses with `volume scrub --keep`. A replica that takes over 400 ms is not awaited, which keeps the 2 s bound. Cost: twice the reads, at the slower replica's latency, from the upgrade of a host until the volume's first scrub.

**Test.** `test_flipped_bit_in_format_1_data_is_not_returned` in tests/integration/cases/test_media_faults.py.
