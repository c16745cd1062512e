# `volume delete` deleted an attached volume during a recovery

**Found by** an independent model tester of the operator's tools.

**Symptom.** The guest of a host that was cut off kept writing to a volume that no longer existed.

**Cause.** Only a host's answer counted as an attachment.

**Fix.** The owner in the record or in the latest grant counts too.

**Test.** `test_volume_whose_host_does_not_answer_cannot_be_deleted` in tests/integration/etcd_restore/test_restore_hosts.py.
