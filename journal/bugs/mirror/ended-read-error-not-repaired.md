# A sector stayed on one replica after its read error had ended

**Found by** an independent model tester of request histories.

**Symptom.** A read error of 6 s on the source made a resync store the sector as unreadable. The source recovered, but was later declared lost with "no data at risk", and the sector was gone.

**Cause.** The host never read a sector again that no in-sync replica could read.

**Fix.** It retries up to 16 such ranges every 5 s, where a server has reported that the damage may be temporary. A successful read lets the usual repair run. A restarted host knows no damage until a read or a scrub finds it.

**Test.** `test_sector_is_repaired_once_the_read_error_of_a_resync_ends` in tests/integration/disks/test_resync_damage.py.
