# A host that was downgraded to 4ed11a3 served no volume

**Found by** an independent model tester of restores and upgrades.

**Symptom.** With TLS and upgraded servers, every request hung.

**Cause.** That release presents no grant.

**Fix.** A connection without a signed grant gets the access of the grant that the replica has stored, if that names the host of its certificate. Only a controller can issue that grant, and every former owner has kept an equivalent one.

**Cost.** Such a host's attach waits for the servers' next heartbeats.

**Test.** `test_downgraded_host_serves_its_volume` in tests/integration/mirroring/test_host_restart.py.
