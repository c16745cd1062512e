# A host replaces the contents of a confirmed snapshot (open)

**Found by** an independent model tester of the orders for snapshots.

**Symptom.** An owner flagged one replica as rolled back, stored other data in the copy that the rebuild added, and then flagged the other replica. Both original copies were deleted within 25 s. The snapshot was `ready`, a scrub found nothing, and a clone had the host's data.

**Cause.** An order fixes a copy's description, but not its data. The leader takes each confirmed copy for the equal of the original, and an owner can cause the rebuilds itself.

**Why it stays.** No fix has been tried. Keeping a replica whose rollback only a host claims is not enough, since an owner can also eject a replica until it is rebuilt. The servers would have to compute a digest of each copy, which the leader compares before it deletes one.

**Test.** `test_host_replaces_no_contents_of_a_snapshot` in `tests/integration/security/test_snapshot_abuse.py`, expected to fail.
