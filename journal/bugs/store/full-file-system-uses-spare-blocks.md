# One bad block on a full file system used up all spare blocks

**Found by** an independent model tester of the store, by reading the code.

**Symptom.** The write of a spare block got `ENOSPC`, and the store tried every other spare block in turn. The disk then had none left, also once the file system had room.

**Cause.** `MoveBlocks` took any error of a spare block for a bad block, and kept reporting the original error.

**Fix.** `ENOSPC` fails the write, and the next attempt takes the same spare block.

**Test.** `BadBlockDiskTest.FullFileSystemDoesNotUseUpTheSpareBlocks`, and `test_bad_block_on_a_full_file_system_takes_one_spare_block`.
