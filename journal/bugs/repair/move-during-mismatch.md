# A move during a scrub mismatch deleted the correct copy

**Found by** an independent model tester of the operator's tools.

**Symptom.** A drain copied the wrong data and retired the right replica. `scrub --keep` was refused, and the next scrub cleared the mismatch, which deleted that replica.

**Cause.** Only the final deletion looked at the mismatch. The host retired the replica by itself.

**Fix.** `VolumeLayout.has_mismatch` makes the host keep every replica in sync, also in a move that has already started. A scrub that skips a stale replica does not clear a mismatch without `--keep`.

**Rejected.** Only refusing to start a move would not cover a mismatch that is found during one.

**Test.** `test_move_waits_until_a_mismatch_is_resolved` in tests/integration/repairs/test_replica_deletion.py, which fails at da9f91e.
