# A resize failed beside another change of the layout

**Found by** an independent model tester.

**Symptom.** Beside `volume limit`, 4 of 40 resizes failed with "has not stored the new size", although both servers were healthy. With 3.0.0, none failed.

**Cause.** A server now refuses a label of an earlier layout, and the resize took that refusal for a silent server.

**Fix.** If a label is not stored and etcd has a later layout, the resize starts again, up to eight times. The announcement of a move had the same mistake, and now returns `ABORTED`, which the move retries. That path has no test of its own.

**Test.** `test_resizes_succeed_beside_changes_of_the_limit`.
