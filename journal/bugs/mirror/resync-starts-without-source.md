# A resync started without a source

**Found by** the developers, while testing salvage.

**Symptom.** With the only in-sync replica down, the stale one showed as resyncing, and its new record aborted a running salvage.

**Cause.** A resync needed only an open target.

**Fix.** It also needs a readable source before it flags the target.

**Test.** `ResyncTest.DoesNotStartWithoutASource`.
