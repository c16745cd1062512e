# A standby never learned its owner's new address

**Found by** an independent model tester of live migration.

**Symptom.** After the owner restarted on another port, a read took the volume from the source, or hung without a controller.

**Cause.** A new address raised no sequence, so it was neither delivered nor accepted.

**Fix.** The controller resends an assignment whose peer address is outdated, and the host adopts the address.

**Test.** `tests/integration/migration/test_standby.py`: `test_standby_follows_the_address_of_its_owner`.
