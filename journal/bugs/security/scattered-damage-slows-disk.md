# One volume's scattered damage slows the other volumes of its disk (open)

**Found by** an independent model tester of the tracking of damage.

**Symptom.** While an owner stored every second sector as unreadable, up to 500,000, another volume's writes took a median of 279 ms and up to 0.85 s. Release 3.0.0 took 20 ms and at most 0.1 s.

**Cause.** After each change, `DamageTracker::StoreCover` copies, sorts and merges all ranges of the replica on the disk's thread, up to every 10 ms. Nothing bounds their number.

**Why it stays.** No fix has been tried. Fewer passes would bound neither one pass nor the memory. Merging ranges would, but two copies with different damage must then never report the same digest.

**Test.** `test_scattered_unreadable_sectors_delay_no_other_volume` in `tests/integration/security/test_snapshot_abuse.py`, expected to fail.
