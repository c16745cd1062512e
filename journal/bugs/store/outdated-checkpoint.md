# An outdated checkpoint exposed another volume's data

**Found by** an independent model tester of the store. The variant in a merge was a lead of the same tester.

**Symptom.** A disk lost the writes of both checkpoint slots, or one bit of the newer slot flipped after a crash. The replica stayed in sync, and the unwritten parts of new
units read as discarded data or as data of another volume.

**Cause.** The mount took the newer extent table with the older checkpoint, which lacks the log blocks with the units' `inherit` markers. Replay found the units valid, and did
not mark them again. One flipped bit sufficed because the commit before the table pages went to one slot only.

**Fix.** Every commit writes both slots. A mount flags all replicas if its checkpoint is older than a table sector, or than the number in a record that removes a merged layer.
It stores the flag with its first commit, and continues with numbers above the table's versions. See [the design](../../mount-evidence.md).

**Cost.** One more durable write per checkpoint that changes the table or lists split blocks.

**Test.** `MountEvidenceTest.OutdatedCheckpointIsFlaggedOnceAndAlsoIfItsMountCrashes`, `MountEvidenceTest.LostCheckpointOfAMergeIsFlagged` and `MetadataFaultTest`.
