# A restarted host waited for a replica that etcd had just dropped

**Found by** the simulator, with seed 100064 and forced power losses and disk faults.

**Symptom.** A host that restarted on a state file without copy detection waited for an ejected replica, although etcd no longer listed it.

**Cause.** The host read etcd's set once. The previous daemon's report of the ejection arrived after that.

**Fix.** Until it has decided, a restart adopts each record that it fetches, every second on such a file. Any record of etcd is valid evidence, since its set always contains the true one.

**Test.** `RecoveryTest.RestartStopsWaitingForAReplicaThatALateReportRemoves`.
