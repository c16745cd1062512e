# The loss of both copies of a log block flags every replica of the disk (open)

**Found by** the developers.

**Symptom.** Both copies of one block of the checksum log are lost. Every replica of the disk is flagged as rolled back, so a last copy needs a salvage even if the block did not describe it.

**Cause.** Nothing records which extents a log block describes. It may have held markers, and without those the entries of an extent's previous owner verify that owner's data. For the same reason, a salvage of a flagged
replica can copy discarded data or data of another volume into units that were partly written. That also holds after the loss of both checkpoint slots.

**Considered, and not built.**

| Option | Drawback |
| --- | --- |
| Flag nothing, and rely on the checksums | A lost marker gives wrong data without an error. |
| Store each block's range of extents in the checkpoint | A block has up to 250 scattered writes, so its range covers most of the disk. |
| Store a Bloom filter of each block's replicas | It spares only idle replicas, and adds up to 256 KiB to each commit. |
| Seed each entry with its extent's owner | It also ends the exposure, but changes the format, and a merge would have to rewrite the entries of adopted extents. |

**Test.** `test_loss_of_a_log_block_flags_only_the_replicas_that_it_describes`, expected to fail.
