# A host filled its disks to 100%

**Found by** an independent model tester.

**Symptom.** Other guests got `ENOSPC` at `overcommit_ratio = 1`, even from a host that had only an export.

**Cause.** The limit of 95% covered only `Write`, not unreadable sectors. And only the host made an export read-only.

**Fix.** The limit covers every write to a filling copy. An export's grant names the range in which its clones store only repairs.

**Test.** `UnreadableSectorsOfBackfillsCannotFillDisk`, `test_servers_store_no_write_to_an_export`.
