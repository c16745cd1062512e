# A failed revert could not be abandoned after a restore had lost its target

**Found by** an independent model tester.

**Symptom.** A snapshot lost its last copy during a revert, and etcd was restored from before the snapshot. The revert failed again, but `--abandon` answered that the snapshot does not exist, so the volume stayed locked.

**Cause.** The labels keep the target's id, but only a copy keeps its name, and `AbandonRevert` required the name.

**Fix.** If the catalog lacks the target, any name that no snapshot of the volume has selects it. `volume show` prints its id, so that `--wait` and `volume wait` see the revert.

**Test.** `test_failed_revert_is_abandoned_after_a_restore_has_lost_its_target`.
