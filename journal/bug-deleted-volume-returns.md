# Deleted volumes returned after a restore

**Found by** an independent model tester of restores.

**Symptom.** One returned as stalled after a former disk was replaced. Another, deleted while a server was down, stayed unverified for ever.

**Cause.** A deletion was recognized only if every disk of the snapshot answered and none had a replica.

**Fix.** One disk that has freed its replica suffices if no other has one. A server also remembers the volumes that it has deleted. After its restart, a disk that covers the write mark of an absent in-sync replica proves the same.

**Wrong guesses.** The first version took any absent in-sync replica of a detached volume for deleted. Once the simulator had an empty etcd, it lost five volumes in 12,000 seeds that way, to disks that had lost the replica.

**Test.** `test_deleted_volume_stays_deleted_after_its_disk_is_replaced` and `test_volume_that_was_deleted_while_a_server_was_down_stays_deleted` in tests/integration/cases/test_restore_names.py.
