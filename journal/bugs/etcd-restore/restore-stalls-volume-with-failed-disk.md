# `declare-restore` stalled a detached volume with a failed disk

**Found by** an independent model tester of operations.

**Symptom.** Its attach and its rebuild waited beside an intact replica.

**Cause.** The verification always cleared the clean flag, and the failed disk cannot be fenced.

**Fix.** The flag stays if every in-sync replica is listed with nothing later, and only one has a working disk. The recovery first probes the disks of such volumes, and gives one that returns errors the 2 s that it needs to count as failed.

**Wrong guesses.** Keeping it for every unchanged volume is unsafe: a host may hold a clean grant from the lost history that it has not used yet.

**Test.** `test_unchanged_volume_with_a_failed_disk_attaches` in tests/integration/etcd_restore/test_restore_replicas.py.
