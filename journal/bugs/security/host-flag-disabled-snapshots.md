# A host made all snapshots of its volume unusable

**Found by** an independent model tester.

**Symptom.** After the host had flagged both replicas as rolled back, no clone or export could be made.

**Cause.** The host's flag counted like the server's own evidence.

**Fix.** The server keeps the two apart. Copies with only a host's flag are the last resort of clones and exports.

**Test.** `test_snapshot_survives_a_hosts_claim_of_a_rollback`, `HostsClaimOfARollbackLeavesItsSnapshotsUsable`.
