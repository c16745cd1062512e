# A stale sector rejoined because neither replica could read it

**Found by** an independent model tester of request histories.

**Symptom.** A sector was damaged on the source, and had a temporary read error on the target, during the comparison after a host restart. The target rejoined, and later served the old data.

**Cause.** Equal damage compared as equal, although a read error can end.

**Fix.** Servers report whether a read error, of data or of checksums, causes the damage. Such damage on a stale replica, or on two in-sync ones, is not equal. The resync then treats the sector like any that its source cannot read.

**Rejected.** Never treating damage as equal: a sector that is lost for good on both replicas would stop every later resync that compares it. Making the target's sector unreadable: it may be the only intact copy.

**Regression.** A block with read errors on both in-sync replicas stayed unreconciled, and so stopped scrubs and rejoins, as an independent model tester showed. It now stops neither. It keeps its intent, and is compared every 5 s.

**Cost.** Such a target stays stale until the source can read the sector, or the guest overwrites it.

**Test.** `test_sector_that_neither_replica_can_read_does_not_rejoin_stale` and `test_scrub_and_move_end_beside_an_unreconciled_block_with_read_errors` in tests/integration/disks/test_resync_damage.py.
