# A restore disconnected a guest during its handover

**Found by** an independent model tester of restores.

**Symptom.** The guest got ENOTCONN if the snapshot lacked its volume.

**Cause.** The request for a grant of an unknown volume was denied for good.

**Fix.** It is answered with UNAVAILABLE while a search is pending or the controller has just started.

**Test.** `test_guests_stay_connected_while_their_volumes_are_handed_over` in tests/integration/etcd_restore/test_restore_hosts.py.
