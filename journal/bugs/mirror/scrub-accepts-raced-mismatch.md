# A write to an adjacent sector hid a mismatch from the scrub

**Found by** two independent model testers, of the core and of the operator's tools.

**Symptom.** The scrub reported no difference and cleared `SCRUB_MISMATCH`. After an upgrade it also gave the damaged sector a valid checksum, so a guest read wrong data with health ok.

**Cause.** Differing hashes were excused by any concurrent write in the 4 KiB block, and the scrub took that for equality.

**Fix.** If writes cover such a block only in part, the comparison reads the data and compares the other sectors. Comparing again later was rejected, since a busy block can race every time.

**Test.** `test_write_to_an_adjacent_sector_hides_no_mismatch` in tests/integration/disks/test_comparison.py, which fails at da9f91e.
