# Old data was read after a disk reverted a sector and its checksum page

**Found by** the developers, as the remainder of [an earlier fix](lost-sector-and-checksum-writes.md).

**Symptom.** A disk returned a checksum page correctly after a flush, and later reverted both it and a sector. Reads returned the old sector.

**Cause.** Nothing recorded which version of a page was current.

**Fix.** Disk format 4 stamps each sector of a page with the version of its pass, and keeps a table of minimum versions whose sum is in the checkpoint. A digest of each page was rejected on paper: one flipped bit would have cost 512 KiB, and a torn page could not have been verified. The table fits into checksum pages that were never used, so no disk loses capacity. Costs: checksums have 31 bits instead of 32; 8 MiB of memory per TiB; one more round of writes per pass; and a reverted page makes all its 512 KiB read as damaged. A crash between a write of the table and the next checkpoint leaves the sum too low, which can hide the reversion of both its copies.

**Test.** `DamageTest.SectorAndChecksumPageThatRevertAfterTheReadBackAreDamage` and the two tests after it.
