# A replica that etcd knew to be stale served after a restore

**Found by** an independent model tester of the operator's tools.

**Symptom.** After `declare-restore` the stale replica counted as in sync, so `status --wait` returned early. After `declare-lost` of its peer it served old data.

**Cause.** The rebuilt set names every replica that might have rejoined, and health took that for the in-sync set.

**Fix.** A replica that the highest found record omits is stale until an owner says otherwise. A declaration then lists the volume as lost, and lets no attach skip the peer.

**Cost.** The record may be of an ejection that was never committed. If its survivor is then destroyed before an owner has reported, the intact replica needs `volume salvage`.
The simulator reported that as a hang (seed 4009807). No rule avoids it: the owner has lost power, and the nodes hold the same final record whether or not it had acknowledged writes without
the ejected replica. `FoundEjectionTest` runs both histories. The simulator already accepted this wait for a final record on a disk, and now also for one that only etcd has kept.
Asking a surviving owner was tried, and changes nothing, since that owner's next report replaces the found record anyway.

**Test.** `test_replica_that_etcd_knows_to_be_stale_does_not_serve_after_a_restore` in tests/integration/etcd_restore/test_restore_replicas.py.
