# The store did not report the sectors that it poisoned

**Found by** an independent model tester of the store.

**Symptom.** Write-back found a lost write while it completed a block, and stored poison. No health check failed, nothing was repaired, and `ok-to-stop` accepted the peer.

**Cause.** The suspect ranges had only unreadable blocks and checksum pages. The same gap hid the poison from a damaged journal payload, from a parent layer and from a merge.

**Fix.** The store keeps those sectors in a set until they are overwritten or discarded, reports them, and lists them in each checkpoint. The intermediate commit has the list too, since a replay would verify the stored poison.
The poison of `WriteUnreadable` is omitted, because its caller knows that the data is lost.

**Cost.** One optional field in the checkpoint. It takes at most a quarter of the slot's free space, which is about 300,000 ranges on an ordinary disk of 4 GiB or more. After a restart, only a scrub finds further ranges, and
the poison that an earlier release has stored.

**Test.** `DamageReportTest`.
