# A mount forgot the page versions that the table had no room for

**Found by** the developers, who had documented it as a limit.

**Symptom.** On a disk under 64 MiB, or one that format 1 had filled, a block and its checksum page reverted together. After a mount, the old data passed its checksum.

**Cause.** The reserved area of such a disk lacks room for a part of the version table, so those versions existed only in memory.

**Fix.** Each checkpoint stores them. A version is set once its page is durable, so any stored value is a valid lower bound. Earlier releases ignore the field.

**Cost.** Up to 5 bytes per slot in each checkpoint of such a disk. The list takes at most a quarter of the slot's free space, about 800,000 versions on an ordinary disk of 4 GiB or more. That covers
the block pages of 1.6 TB, and larger disks have extents that always leave room for the table. Sector pages beyond 400 GB stay uncovered until their conversion.

**Test.** `UnversionedPageTest.BlockAndPageThatRevertTogetherAreDamageAfterAMount`.
