# A revert could wait permanently for a lost server or a read-only disk

**Found by** an independent model tester.

**Symptom.** The revert neither ends nor fails, so `--abandon` and attaches are refused.

**Cause.** For a damaged sector, the reverter waits until every replica that can rejoin is listed. `declare-lost` adds a replica to `lost_replica_ids` only if it may have later writes, so the owner keeps waiting for any other until a replacement removes it. If every in-sync disk is read-only, neither the label nor the copy can be stored, and no error ends the revert.

**Fix.** `RevertAttachment` names the replicas that are declared lost or missing, and the reverter does not wait for them. The leader fails a revert if no in-sync replica has a working disk, and `--abandon` then does not wait for their labels. In plaintext, a restore of etcd could repeat that revert if a disk recovers and a guest writes before the leader's next pass has labelled it.

**Rejected.** Adding those replicas to `lost_replica_ids` would be final, and would give up an intact copy if the server returns.

**Tests.** `test_revert_past_a_damaged_sector_does_not_wait_for_a_lost_server` and `test_revert_on_read_only_disks_is_refused_or_fails`.
