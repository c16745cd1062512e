# A migrated VM hung if its daemon was down while the source was detached

**Found by** an independent model tester of the clients.

**Symptom.** The daemon returned as the owner, and held the requests in the rings until the guest added one.

**Cause.** Only a report of the peer could show that the peer had not written since, and the peer was gone.

**Rejected.** Taking the detach as proof would let the stopped QEMU of an earlier migration replay old writes.

**Fix.** Each report names the owner's last write sequence. If the in-sync replicas have no higher one when the new owner opens them, that report was complete. The requests still wait if the peer has written since its last report.

**Test.** `tests/integration/migration/test_migration_restarts.py`: `test_request_runs_after_an_outage_that_covers_the_detach_of_the_source`.
