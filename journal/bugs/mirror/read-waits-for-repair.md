# A read waited over 2 s beside a healthy replica that had its data

**Found by** an independent model tester of recorded requests.

**Symptom.** One flipped bit, or a dead disk, made a read take three operations of a slow but healthy peer.

**Cause.** A damaged reply split the read in halves, which discarded its hedge. A read that had failed anywhere also waited for its write-back, and so for an ejection.

**Fix.** A read is split only once every replica has failed it, at all edges of the damage at once. No guest read waits for the rewrite of acknowledged data.

**Test.** `test_read_of_damage_keeps_its_hedge` in `tests/integration/disks/test_resync_damage.py`.
`test_read_does_not_wait_for_the_ejection_of_a_dead_disk` in `tests/integration/overload/test_request_progress.py`.
