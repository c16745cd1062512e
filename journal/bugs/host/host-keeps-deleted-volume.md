# A host kept a deleted volume for good

**Found by** an independent model tester of the operator's tools.

**Symptom.** The volume's servers were destroyed, and its host was cut off during the deletion. That host's waiting request kept health critical.

**Cause.** An unknown volume was removed only once a server reported its replica as missing, since a restore may have lost it.

**Fix.** The event of its deletion is proof too, while it is among the 10,000 that are kept. A first attempt used the log of deletions, which forgets a volume when its name is deleted again.

**Test.** `test_host_drops_a_deleted_volume_whose_servers_are_down` in tests/integration/migration/test_client_admission.py.
