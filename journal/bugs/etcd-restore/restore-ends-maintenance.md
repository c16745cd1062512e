# A restore ended a maintenance and a pause of automatic moves

**Found by** an independent model tester of the operator's tools. **Open.**

**Symptom.** `server maintenance` and `server pause-moves` followed the snapshot. After the restore, the stopped server's replicas were rebuilt after `rebuild_delay`, and automatic moves were on. docs/api.md lists neither as lost.

**Cause.** Only etcd stores them. `MakeServerList` hands neither to the servers.

**Fix.** None was tried.

**Test.** `test_restore_keeps_a_later_maintenance_and_pause_of_moves`, expected to fail.
