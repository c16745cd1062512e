# A restore of etcd on servers of 4ed11a3 detaches the volumes of a rebooted host (open)

**Found by** an independent model tester of the operator's tools.

**Symptom.** The controllers and hosts were upgraded, but not yet the servers. etcd was restored while a host rebooted, and its volume was detached although the snapshot had it attached. No data was lost.

**Cause.** Those servers store no grant, and a reboot erases the host's list of detaches.

**Fix.** None exists. A detach after the snapshot, followed by the reboot, leaves every node in the same state, so keeping the owner would undo that detach instead.

**Test.** `test_rebooted_host_keeps_its_volume_on_servers_without_grants` in tests/integration/cases/test_status_gaps.py, expected to fail.
