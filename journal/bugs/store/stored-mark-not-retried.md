# A mount did not notice that old journal records were destroyed

**Found by** the simulator (seeds 941324999 and 1710052962).

**Symptom.** A disk lost journal records that had been durable for seconds, and mounted without flagging its replicas.

**Cause.** A failed write of the stored mark was not repeated on an idle disk. Both traces have a short period of write errors just after the last record; misdirected writes, the first guess, play no part in the first. The cause was inferred from the traces, since any fix changes what a seed does. A mount also ignored the remapping of the mark's block, and did not notice the loss of both remap tables.

**Fix.** The mark is written until it reads back, and is read through the remap table. The checkpoint stores that table's size. Cost: one read whenever a disk becomes idle.

**Test.** `DamageTest.StoredMarkOutlastsAFailedLostOrRemappedWrite` and `DamageTest.DetectsTheLossOfTheRemapTable`.
