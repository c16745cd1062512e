# One bad block on a full file system uses up all spare blocks

**Found by** an independent model tester of request histories.

**Symptom.** A disk file had one unwritable block while its file system was full. All 332 spare blocks were lost, and none was remapped. After space was freed, the disk failed writes with `EIO` although it was reported as `up`.

**Cause.** `BadBlockDisk::MoveBlocks` discards a spare block after any error of its write, and spare blocks are holes in the file. It also keeps the first error, so `DiagnoseFailure` does not see the `ENOSPC` and tries the next spare block. Successful probes reset the error count that would report the disk as failed.

**Fix.** Open; none has been tried.

**Test.** `test_bad_block_on_a_full_file_system_takes_one_spare_block`, an expected failure.
