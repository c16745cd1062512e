# Overlapping writes and reads blocked a host's thread during a freeze

**Found by** an independent model tester of the core.

**Symptom.** With 256 writes and 256 reads of one range beside a frozen server, the volume waited 13 s, and other volumes of its thread over 3 s.

**Cause.** To tell which unacknowledged writes a read contains, the host searched all of them for each sector of each write.

**Fix.** One pass from the latest write to the oldest remembers which sectors are explained, and ends after 16 times the read's length. The read waits for any older write. The tester's script then showed 0.7 s.

**Test.** `RequestCostTest.OverlappingRequestsCostLittleMoreThanDistinctOnes`.
