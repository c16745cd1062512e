# Repairs and `scrub --keep` bypassed the 20% limit

**Found by** an independent model tester of recorded requests, and another of the core.

**Symptom.** They took 38% and 78% of a server's bandwidth.

**Cause.** Their reads and writes used the guest path unmetered.

**Fix.** Every rewrite pays in advance, as reconciliation did. **Cost.** The charge is six times the length, so repairs run at about 3% of the bandwidth.

**Test.** `test_rewrites_of_a_scrub_stay_within_the_background_limit` in `tests/integration/disks/test_resync_damage.py`.
