# A rebuild kept a transient read error, and ok-to-stop relied on the new replica

**Found by** an independent model tester of the operator's tools.

**Symptom.** A range of the only source was unreadable for 1 s during the rebuild of a detached volume. The new replica joined with those sectors marked as unreadable, and nothing repaired them from the intact source. `status` showed
`DATA_UNREADABLE`, but `server ok-to-stop` accepted the source, and reads of 4 of 32 MiB then failed.

**Cause.** `BlockCopier` marks the target's sectors after one failed read. `IsRepairActive` lets the repair detach before the host has retried that read, and the host's damage map is then lost. No scrub is planned for such sectors, and
`DependsOnServers` ignores them.

**Fix.** Both servers [remember and report the sectors](../../known-damage.md). The source reads them again, and once its damage differs from the new replica's, that one is not reliable and the leader scrubs the volume. A read error counts as such a difference for its first 10 s.

**Cost.** A move from a disk with a bad sector ends 10 s later. An error that ends after those 10 s is noticed at the next retry, at most 60 s later.

**Test.** `test_stop_after_a_rebuild_with_transient_read_errors_keeps_the_data`.
