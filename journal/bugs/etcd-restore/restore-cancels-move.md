# A restore cancelled an unfinished move

**Found by** an independent model tester who checked clients' records.

**Symptom.** After a reboot of the host, the volume was healthy on its old servers.

**Cause.** Only the host's layout said which replica was retiring.

**Fix.** Labels say it too.

**Wrong guesses.** The flag must not be adopted without the move's target, or the leader moves the replica to another disk of the same server.

**Test.** `test_unfinished_move_continues_after_a_reboot_of_the_host` in tests/integration/etcd_restore/test_restore_replicas.py.
