# A stalled read made a write fail with `ENOSPC`

**Found by** an independent model tester of leads.

**Symptom.** At `overcommit_ratio = 1`, reads of a last copy stalled while the guest overwrote the same extents and filled its volume. A write got `ENOSPC`.

**Cause.** A replaced extent that a read pins is neither in use nor released, so the store expected no free extent.

**Fix.** The extent map tracks the extents that only pins keep. A write waits for them, and their release admits it.

**Cost.** That write waits as long as the read does.

**Test.** `WriteErrorTest.WriteWaitsForAnExtentThatAStalledReadPins`.
