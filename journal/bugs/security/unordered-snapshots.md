# A host could create snapshots without an order

**Found by** the project's own documents, and reproduced by an independent model tester.

**Symptom.** A host filled its disks to 85% with snapshots of its own, which were listed.

**Cause.** A grant permitted every seal and fill.

**Fix.** Both need a controller's signature; see [the orders](../../snapshot-orders.md).

**Test.** `test_server_refuses_a_snapshot_that_no_controller_has_ordered`, `test_server_refuses_every_copy_without_an_order`, `OrderPermitsOnlyItsOwnCopies`.

**Cost.** A backfill needs a controller to start. A 3.0.0 host cannot create or copy snapshots on a 3.1.0 server.
