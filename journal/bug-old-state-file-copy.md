# An upgraded host trusted a copy of an old state file

**Found by** an audit; an independent model tester of media faults reproduced it.

**Symptom.** With only the stale replica reachable, the guest read old data.

**Cause.** A file without copy detection counted as the witness of the last committed record.

**Fix.** Until its first commit, such a start needs every replica of etcd's set, or without etcd of the layout. The membership model had assumed that rule, and now runs it.

**Cost.** The first start after an upgrade from 4ed11a3 waits for an unreachable replica that may be in sync.

**Test.** `test_copy_of_a_state_file_of_the_first_release_is_no_witness` in `tests/integration/cases/test_lost_evidence.py`.
