# A rebuild waited for a dead replica to supply an unreadable block

**Found by** an independent model tester of media faults.

**Symptom.** The rebuild of an idle volume was unfinished 30 s after its second server was declared lost.

**Cause.** The 20 s timeout for a failing source did not apply to one without a connection, so the copy waited for its ejection after 90 s.

**Fix.** The timeout applies to both.

**Test.** `test_rebuild_passes_an_unreadable_block_once_the_peer_is_declared_lost` in `tests/integration/disks/test_resync_damage.py`.
