# An upgraded host trusted a copy of an old state file

**Found by** an audit; an independent model tester of media faults reproduced it.

**Symptom.** With only the stale replica reachable, the guest read old data.

**Cause.** A file without copy detection counted as the witness of the last committed record.

**Fix.** Until its first commit, such a start needs every replica of etcd's set, or without etcd of the layout. The membership model had assumed that rule, and now runs it.

**Cost.** The first start after an upgrade from 4ed11a3 waits for an unreachable replica that may be in sync.

**Test.** `test_copy_of_a_state_file_of_the_first_release_is_no_witness` in `tests/integration/mirroring/test_lost_evidence.py`.

**A second cause** was found by the simulator, once it copied state files back again (1 of 8,000 seeds with forced disk errors). A record above the file's counted as only prepared, so the replica that it had ejected
stayed a member. If the survivor then failed writes, that stale replica became the only one in sync. A file that may be a copy now adds no member. `RecoveryTest.OldStateFileDoesNotKeepAnEjectedReplicaIfTheSurvivorFailsWrites` shows it.
