# A revert can wait permanently for a lost server or a read-only disk

**Found by** an independent model tester. **Open.**

**Symptom.** The revert neither ends nor fails, so `--abandon` and attaches are refused.

**Cause.** For a damaged sector, the reverter waits until every replica that can rejoin is listed. `declare-lost` adds a replica to `lost_replica_ids` only if it may have later writes, so the owner keeps waiting for any other until a replacement removes it. If every in-sync disk is read-only, neither the label nor the copy can be stored, and no error ends the revert.

**Options.** No fix was tried. `RevertAttachment` could name the replicas whose servers are declared lost. Adding them to `lost_replica_ids` would be final, and would give up an intact copy if the server returns.

**Tests.** `test_revert_past_a_damaged_sector_does_not_wait_for_a_lost_server` and `test_revert_on_read_only_disks_is_refused_or_fails`.
