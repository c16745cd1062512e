# A write waited for ever when one file system held both replicas and filled

**Found by** an independent model tester of the data path.

**Symptom.** The write that filled the file system got no answer, in 8 of 8 runs.

**Cause.** One replica took the last space for the write, and the other failed it. Such a write completes when the survivor has stored the ejection, but the survivor had no space for that record.

**Fix.** Once every survivor has failed the record for 1 s, a write that another replica failed for lack of space counts as failed on all of them. The guest gets `ENOSPC`, and the range is reconciled like that of any failed write. Nothing is ejected.

**Still open.** A model tester of the fix saw a write wait until space was freed in 3 of about 130 fills, against 2 of 12 before. Earlier writes had failed or a range was unreconciled each time. It repeated in 1 of 12 fills: the write got `ENOSPC` as soon as space was freed, so it had probably failed on both replicas and waited behind an overlapping write. The cause is not traced, and no test shows it.

**Test.** `FullDiskTest.WriteFailsIfItsOnlyHolderCannotStoreTheEjectionOfAFullReplica`, and `test_write_fails_if_one_file_system_holds_both_replicas_and_fills` in tests/integration/cases/test_disk_space.py.
