"""Open bugs of a volume whose last copy is read-only."""

from case_helpers import known_bug, run_disabled_test


@known_bug("only an attach commits a record that its read-only members cannot store",
           r"Value of: WaitForReplacement\(\) Actual: false Expected: true")
def test_read_only_last_copy_of_an_attached_volume_is_rebuilt():
    run_disabled_test("mirror_test",
                      "FailedLastCopyTest.DISABLED_ReadOnlyLastCopyOfAnAttachedVolumeIsRebuilt")
