# A vhost-user destination that was detached and attached again ran without its disk

**Found by** a developer who examined a report of an independent model tester of the clients: such a destination blocks if the source's disk was busy.

**Symptom.** With an idle disk, the destination ran, and its host refused its connection. Its requests hung, and libvirt would have destroyed the source.

**Cause.** A detach of the standby excludes that host's clients. The new attachment also deleted the file that blocks the socket keeper.

**Fix.** If that file exists, a new attachment first blocks the keepers of the excluded processes for good. So the destination never runs, and the source can resume.

**Test.** `test_destination_does_not_run_without_its_disk_after_it_is_attached_again` in `tests/integration/migration/test_migration_restarts.py`.

**Still open.** The migration does not continue (`test_destination_runs_after_it_is_attached_again_during_a_migration`, an expected failure). An attempt without the block
gave the symptom above with a busy disk too. The process would also have to be admitted again, but that detach is how an operator excludes the destination of a failed
migration. One that arrived paused has sent the same messages as one that still receives memory, and would then write over the data of the resumed source.

Since 3.0, [a proxy](../../vhost-user-proxy.md) keeps the connection open, and replaces the socket keeper.
