# One unreadable sector hid all further damage

**Found by** an independent model tester who followed leads.

**Symptom.** `ok-to-stop` accepted the only intact replica of another 64 KiB, and the announced scrub never started.

**Cause.** The controller ignored reports of damage while a volume had any unreadable sector, since it could not tell the two apart.

**Fix.** It compares the replicas' digests of their damage. See [the decision](../../known-damage.md).

**Cost.** None.

**Test.** `UnreadableSectorHidesNoFurtherDamageOfTheHead` in tests/unit/policy.
