# Deleted volumes returned after a restore

**Found by** an independent model tester of restores.

**Symptom.** One returned as stalled after a former disk was replaced. Another, deleted while a server was down, stayed unverified for ever.

**Cause.** A deletion was recognized only if every disk of the snapshot answered and none had a replica.

**Fix.** One disk that has freed its replica suffices if no other has one. A server also remembers the volumes that it has deleted. After its restart, a disk that covers the write mark of an absent in-sync replica proves the same.

**Wrong guesses.** The first version took any absent in-sync replica of a detached volume for deleted. Once the simulator had an empty etcd, it lost five volumes in 12,000 seeds that way, to disks that had lost the replica.

**Test.** `test_deleted_volume_stays_deleted_after_its_disk_is_replaced` and `test_volume_that_was_deleted_while_a_server_was_down_stays_deleted` in tests/integration/etcd_restore/test_restore_names.py.

**Replaced disks.** An independent model tester of the operator's tools saw a deleted volume return as a stalled record with two missing replicas, after both of its disks in the snapshot were replaced.
Replacing a disk restarts the daemon, which kept its list of deleted volumes only in memory. The list is now a file in `run_directory` (`test_deleted_volume_stays_deleted_after_its_disk_is_replaced`).

**Open.** If both machines have also rebooted, the nodes hold the same state as for a live volume whose two disks were pulled and may return. The recovery keeps the record, and `volume delete` removes it.
A case of the same test is expected to fail.
