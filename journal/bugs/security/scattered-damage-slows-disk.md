# One volume's scattered damage slows the other volumes of its disk

**Found by** an independent model tester of the tracking of damage.

**Symptom.** While an owner stored every second sector as unreadable, up to 500,000, another volume's writes took a median of 279 ms and up to 0.85 s. Release 3.0.0 took 20 ms and at most 0.1 s.

**Cause.** After each change, `DamageTracker::StoreCover` copies, sorts and merges all ranges of the replica on the disk's thread, up to every 10 ms. Nothing bounds their number.

**Fix.** The [tracked ranges are bounded](../../known-damage.md), and the pause between passes grows with their number. Widened damage counts as unverified, so its digest equals no other.

**Cost.** A replica with more damage than that never counts as equal to a peer.

**Test.** `test_scattered_unreadable_sectors_delay_no_other_volume` in `tests/integration/security/test_snapshot_abuse.py`.
