# Two simulator checks of snapshots could not fail where it mattered

**Found by** an independent model review of the tests.

**Symptom.** No run with a damaged disk checked that snapshots survive, and any backfill error excused an idle volume that stayed on a failed disk.

**Cause.** Both exemptions applied to the whole run.

**Fix.** A lost snapshot is excused only if a replica with one of its last copies was destroyed or given up. The excuse for backfill errors is gone: a snapshot that the failed disk holds, or that the others have only with damage, must lack an intact copy elsewhere.

**Cost.** None.

**Test.** `sidewinder-simulate --snapshots`.
