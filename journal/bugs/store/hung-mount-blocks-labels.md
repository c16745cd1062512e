# One disk that hung in its mount blocked resizes and rebuilds on its server's other disks

**Found by** an independent model tester of the latest fixes.

**Symptom.** Every machine rebooted, and one disk hung in its mount. A volume on another disk of that server could not be resized, and was not rebuilt after the loss of its other server, until `controller confirm-etcd`.

**Cause.** A regression of the second fix in journal/bugs/etcd-restore/undeclared-restore-undoes-resize.md. No label was written to a server before its audit, and an audit is incomplete while any disk is mounting.

**Fix.** An incomplete audit stores the disks that it has covered (`ServerRecord.partial_audit`), and their labels may be written. The attach of a detached volume still waits for the whole server.

**Test.** `UnconfirmedRestartTest.HungMountDoesNotBlockTheLabelsOfAnotherDisk` in tests/unit/policy/restore_scenario_test.cc.
