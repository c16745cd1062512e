# In quorum mode, a returning host made a frozen replica the only one

**Found by** an independent model tester.

**Symptom.** An ejection waited for etcd, and the survivor froze meanwhile. The host reported the ejection when the partition healed. The survivor then died, and no takeover could use the complete replica.

**Cause and fix.** The report waited only for a survivor with an open stream. It now also waits while the survivor is stalled. Only the time of the report changes, which the quorum model leaves free.

**Test.** `QuorumTest.ReturningOwnerDoesNotMakeAFrozenReplicaTheOnlyOne`.
