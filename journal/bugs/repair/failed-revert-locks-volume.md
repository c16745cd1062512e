# A failed revert locked its volume permanently

**Found by** an independent model tester.

**Symptom.** A revert to a snapshot with one damaged sector failed at each attempt, and only `volume delete` remained. If the snapshot lost its last copy, the revert neither ended nor failed.

**Cause.** Only a success ended a revert. The reverter could not store an unreadable sector, and its `NOT_FOUND` was retried like a host's lack of the attachment.

**Fix.** A sector that is damaged in every copy is written as unreadable. A read error may be temporary, so it is retried for 30 s and then fails the revert, as the loss of the last copy does at once. `snapshot revert --abandon` ends a failed revert. A revert is refused if no in-sync replica is available.

**Rejected.** Letting `snapshot delete` end a failed revert needs no new call, but a retention job would then expose a partly reverted volume. A flag of `RevertSnapshot` would start a revert on a controller that ignores it.

**Tests.** `test_sector_that_no_copy_can_read_fails_the_scrub_and_costs_a_revert_that_sector`, `test_revert_that_read_errors_stop_can_be_repeated_or_abandoned` and `RevertWithoutACopyFailsAndCanBeAbandoned`. The first replaces a test that required the failure, whose checks moved to the second.
