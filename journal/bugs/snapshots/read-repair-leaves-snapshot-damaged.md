# Damage that a guest's read had found stayed in the snapshot

**Found by** an independent model tester who followed leads; the developers had listed it as a limit.

**Symptom.** `declare-lost` of the intact server said that no data was at risk, and the sector was lost.

**Cause.** The repair wrote the head, and nothing recorded that the snapshot shared the sector.

**Fix.** The server remembers and reports it, and the host repairs the snapshot. See [the decision](../../known-damage.md).

**Cost.** One background read per snapshot.

**Test.** `GuestReadRepairsTheSnapshot` and `KnownDamageSurvivesAnOverwriteAndARestart` in tests/unit/mirror.
