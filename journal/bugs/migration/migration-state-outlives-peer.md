# Records of an earlier migration could block or fail the next one

**Found by** an independent model tester of live migration, from the code.

**Symptom.** The open dirty log of a source QEMU that died could block a later destination. A wait that a takeover ended could later fail a client's writes.

**Cause.** Neither record was cleared when the peer changed.

**Fix.** Both end with the peer.

**Test.** `MigrationRouterTest.NothingOfAnEarlierMigrationAffectsTheNext`.
