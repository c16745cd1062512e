"""Open bugs of old copies of disks and of etcd."""

from case_helpers import known_bug, run_disabled_test


@known_bug("a restart trusts the marks of a state file that was overwritten in place",
           r"Expected equality of these values: world_.violation\(\) Which is: \"wrong read: .* "
           r"returned write 1 at offset=0, expected write 3 .*")
def test_peer_exposes_a_disk_copy_that_matches_an_old_state_file():
    run_disabled_test("mirror_test", "OldCopyTest.DISABLED_PeerExposesACopyThatMatchesAnOldStateFile")


@known_bug("entries without a revision hide a new Raft log",
           r"Value of: IsRestoreDetected\(200\) Actual: false Expected: true")
def test_repeated_restore_of_etcd_is_detected_after_many_failed_starts():
    run_disabled_test("policy_test", "RepeatedRestoreTest.DISABLED_RestoreIsDetectedAfterManyFailedStarts")
