# A destination that reached no server took the volume and kept it

**Found by** an independent model tester of live migration.

**Symptom.** The source's guest hung beside two healthy replicas. Starting the destination QEMU was enough.

**Cause.** A standby requested the handover unconditionally, and an owner released a volume only after it had opened it.

**Fix.** A standby first probes the servers. A new owner that reaches no replica for 1.2 s gives the volume back on request.

**Test.** `tests/integration/migration/test_standby.py`: `test_source_resumes_if_destination_reaches_no_server`, `test_qemu_on_isolated_standby_does_not_stop_the_source`.
