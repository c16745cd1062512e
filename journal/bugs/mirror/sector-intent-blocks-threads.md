# The intent by sector blocked the threads of disks and hosts

**Found by** an independent model tester of the core.

**Symptom.** 4,096 unaligned discards of 1 GiB made another host's volume wait 2.5 s and lose a healthy replica. And after 800,000 scattered sector writes and a host restart, the start of a resync blocked the host for 5 s.

**Cause.** The server recorded the whole of an unaligned request by sector, in 32,768 regions per GiB. The host tested each of 2 million sectors in one event, with a query that scans a bitmap.

**Fix.** Only a request's partial blocks are recorded by sector. The store's intent for data without checksums had the same cost, and now takes units of up to a block for a range over 128 MiB. The host intersects whole sets, and tests a single block directly.
The tester's scripts then showed 0.19 s and 0.01 s.

**Test.** `StreamTest.IntentOfALargeDiscardHasOnlyItsEdgesBySector`, `IntentMapTest.LargeRangeTakesUnitsOfABlock` and `ResyncCostTest`.
