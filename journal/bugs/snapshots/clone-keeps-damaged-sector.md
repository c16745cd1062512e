# A clone lost a sector that its snapshot's other copy had

**Found by** an independent model tester who followed leads.

**Symptom.** A clone or export that was created while one server was down returned `EIO` for a sector that was damaged on the other.

**Cause.** No repair of a clone reads another copy of its source, and the source never learned of the damage.

**Fix.** The clone's read marks the source's snapshot, whose repair also repairs the clone's replica on that disk. The server then tells the clone's host, or the leader scrubs the clone. See [the decision](../../known-damage.md).

**Cost.** The sector fails until that repair, and is lost if the snapshot is deleted before its other copy returns.

**Test.** `ReadOfACloneRepairsItsSource` in tests/unit/mirror.

**Open.** If the snapshot is deleted before its other copy returns, that copy is freed, and the clone loses the sector. No fix was tried: the deletion would have to wait until every clone has an intact replica.
One case of `test_clone_gets_a_sector_that_only_the_absent_copy_has` is expected to fail.
