"""The store's open bugs, which tests/unit/store/open_bug_test.cc shows."""

from case_helpers import known_bug, run_disabled_test


@known_bug("a write mark only counts the holes below its bitmap",
           "Value of: is_mark_covered Actual: true Expected: false")
def test_snapshot_of_a_disk_that_lacks_an_overtaken_write_is_recognized():
    run_disabled_test("store_test",
                      "OpenBugTest.DISABLED_CopyThatLacksAWriteBelowItsHoleBitmapDoesNotCoverItsMark")


@known_bug("a checksum entry locates only one wrong sector",
           "Value of: are_other_sectors_readable Actual: false Expected: true")
def test_two_wrong_sectors_damage_no_other_sector():
    run_disabled_test("store_test", "OpenBugTest.DISABLED_TwoWrongSectorsDamageNoOtherSector")


@known_bug("nothing records which replicas a log block describes",
           "Value of: is_other_replica_flagged Actual: true Expected: false")
def test_loss_of_a_log_block_flags_only_the_replicas_that_it_describes():
    run_disabled_test("store_test", "OpenBugTest.DISABLED_LossOfALogBlockFlagsOnlyTheReplicasThatItDescribes")


@known_bug("a flush does not wait for the result of the durable writes in flight",
           r"Value of: IsFilledWith\(kReplicaId, \{0, kBlockSize\}, 2\) Actual: false Expected: true")
def test_late_error_of_a_durable_write_loses_nothing():
    run_disabled_test("store_test", "WriteErrorTest.DISABLED_LateErrorOfADurableWriteLosesNothing")
