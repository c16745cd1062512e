# The Cinder driver deleted a volume under a client on a silent standby

**Found by** an independent model tester, with Debian's Cinder.

**Symptom.** After Cinder's attachment records were reset, a deletion detached a standby that had a client but did not answer.

**Cause.** `refreshed` covered only the owner, so the driver took `has_client=false` for the standby's answer.

**Fix.** `GetVolume` sets `is_unconfirmed` for each host that has not reported the volume, and the driver then refuses. That `DetachVolume` requires the standby to answer was not enough: one that missed the
query's 1 s and then answered the detach still lost its client.

**Test.** `test_standby_that_answers_late_keeps_its_volume` in `tests/openstack/test_cinder_refusals.py`.

**Rejected.** Clearing `refreshed` needs no new field, but `volume wait` would then hang on a dead standby.
