# One unreadable block in the intent failed every snapshot, and hung a revert

**Found by** an independent model tester.

**Symptom.** After a host's power loss, a block in the intent had read errors on both disks. `snapshot create` timed out, and a revert never started.

**Cause.** Both need equal replicas, and that block stayed unreconciled until the errors ended.

**Fix.** Equal stored checksums now prove that unreadable sectors are equal. If they differ, a revert first overwrites those blocks from the snapshot. A snapshot is then still refused until a guest overwrites the block, since its copies could return two versions once the errors end.

**Test.** `test_unreadable_block_in_the_intent_blocks_no_snapshot_and_no_revert`.
