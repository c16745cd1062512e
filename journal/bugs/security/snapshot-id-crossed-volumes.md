# A reused snapshot id replaced the data of another volume's clones

**Found by** an independent model tester.

**Symptom.** 19 of 34 clones of an image read a host's data. In the other order, the host's clones read the image.

**Cause.** The host chose the id, and the id alone named the contents of copy volumes and the origin of clones.

**Fix.** Both use a hash of the volume's id and the snapshot's; see [the orders](../../snapshot-orders.md).

**Test.** `IsNotKeptForAnotherVolumesSnapshotWithTheSameId`, `test_server_refuses_every_copy_without_an_order`.

**Cost.** The copy volumes of 3.0.0 are deleted, and its clones are no longer spread.
