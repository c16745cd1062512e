# A write waited for ever when one file system held both replicas and filled

**Found by** an independent model tester of the data path.

**Symptom.** The write that filled the file system got no answer, in 8 of 8 runs.

**Cause.** One replica took the last space for the write, and the other failed it. Such a write completes when the survivor has stored the ejection, but the survivor had no space for that record.

**Fix.** Once every survivor has failed the record for 1 s, a write that another replica failed for lack of space counts as failed on all of them. The guest gets `ENOSPC`, and the range is reconciled like that of any failed write. Nothing is ejected.

**A second hang.** A model tester of the fix still saw a write wait until space was freed, after earlier writes had failed. A read, here the reconciliation's, waited for such a write. That makes its holder a suspect too,
so the two replicas became the survivor in turn, every 500 ms, and each new proposal restarted the 1 s. The time of the first failure now carries over to the next reduction, until a replica stores a record.
The tester's script hung in 6 of 14 runs before, and in none of 8 after.

**Wrong guess.** That the write had failed on both replicas and waited behind an overlapping one.

**Test.** `FullDiskTest.WriteFailsIfItsOnlyHolderCannotStoreTheEjectionOfAFullReplica`, `FullDiskTest.WriteFailsIfNeitherReplicaCanStoreAnEjection`, and `test_write_fails_if_one_file_system_holds_both_replicas_and_fills` in tests/integration/disks/test_disk_space.py.
