# A repair attachment left a clean volume unclean

**Found by** an independent model tester of the operator's tools.

**Symptom.** A guest's attach displaced a repair that was still opening, and then waited for a silent server for good.

**Cause.** The repair's grant cleared the clean flag, and a mirror that never served reports no detach.

**Fix.** A repair writes no guest data, so the next grant is clean too (`IsUnwrittenSinceDetach`). That ends when a guest is assigned to the repair's host, whose mirror would serve it without another grant. It is stored as an assignment sequence, so that a controller of an earlier release invalidates it.

**Rejected.** Setting the clean flag at every forced end of a repair is unsafe: a mirror that missed its removal could later get a guest.

**Test.** `test_guest_displaces_a_repair_that_is_still_opening` in tests/integration/repairs/test_repair_progress.py, which fails at da9f91e. `MembershipModelTest.RepairAttachmentLeavesAVolumeClean` checks the rule.
