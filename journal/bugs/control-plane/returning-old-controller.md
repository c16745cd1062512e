# A controller that returned with release 2.0.1 destroyed snapshots

**Found by** an independent model tester.

**Symptom.** One controller was down during the upgrade. It later led, and deleted moved replicas before their snapshots were copied.

**Cause.** Only the controllers with a lease were checked, and only when a feature was first used. The records had the format version of 2.0.1.

**Fix.** Every release stops at a value with an unknown version. The leader writes one such value, `/sidewinder/format`, once a volume uses a feature that 2.0.1 lacks. It waits while a controller of 3.0.0 runs, so that a rolling upgrade keeps all controllers. A stopped controller still holds its lease, so it comes last in the election.

**Rejected.** A new version on each affected record would need a rewrite of all of them, and the same wait. Writing the key in every cluster would end the downgrade of controllers that use no new feature.

**Test.** `test_returning_controller_stops_by_itself`.

**Cost.** A downgrade of the controllers needs the key's deletion.
