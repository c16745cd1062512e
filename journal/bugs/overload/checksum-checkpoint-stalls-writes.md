# Scattered writes collapsed in a burst

**Found by** an independent model tester of waits.

**Symptom.** On healthy 300 ms disks, 2,000 scattered writes a second fell to 20, guests waited up to 73 s, and with one slow side every replica was ejected.

**Cause.** One checkpoint read and rewrote up to 32,768 checksum pages, and only its end freed the journal. Its concurrency followed the writes inside the store, and so fell from 884 to 80 once writes were held outside it.

**Fix.** Pages are written by a pass that runs beside the checkpoints, which only append to the log. While writes wait for space, write-back keeps the concurrency that it had. Keeping the concurrency alone was not tried: by calculation, the checkpoint would still have outlasted the journal. The first case now has a longest wait of 0.69 s.

**Test.** tests/integration/overload/test_misaligned_writes.py.
