# A restore of etcd on servers of 4ed11a3 detaches the volumes of a rebooted host (obsolete)

**Found by** an independent model tester of the operator's tools.

**Symptom.** The controllers and hosts were upgraded, but not yet the servers. etcd was restored while a host rebooted, and its volume was detached although the snapshot had it attached. No data was lost.

**Cause.** Those servers store no grant, and a reboot erases the host's list of detaches.

**Fix.** None exists. A detach after the snapshot, followed by the reboot, leaves every node in the same state, so keeping the owner would undo that detach instead.

Since 3.0, a rolling upgrade starts from 2.0.1, whose servers store grants. The test was removed.
