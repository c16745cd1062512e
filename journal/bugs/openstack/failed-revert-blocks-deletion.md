# A volume whose revert had failed could not be deleted through Cinder

**Found by** an independent model tester, with Debian's Cinder.

**Symptom.** After a revert had stopped at a full disk, every deletion ended in `error_deleting`.

**Cause.** Cinder deletes the snapshots first, and `DeleteSnapshot` refuses the target of an unfinished revert.

**Fix.** The driver calls `AbandonRevert` before it deletes the target of a failed revert. The target of a running one is still refused.

**Test.** `test_volume_is_deleted_after_a_failed_revert` in `tests/openstack/test_cinder_refusals.py`.
