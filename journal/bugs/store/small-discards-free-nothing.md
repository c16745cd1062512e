# Small discards freed no space on large disks

**Found by** an independent model tester of the store.

**Symptom.** On a 15 TiB disk, discarding 64 MiB in pieces of 32 KiB freed nothing.

**Cause.** A discard of a part of a unit only wrote zeroes.

**Fix.** The store remembers the discarded parts of valid units, and journals a discard of the whole unit once they cover it. Widening the last record was rejected, since the earlier ones may still be in flight and lost by a crash. The parts are only in memory, for 16,384 units: a unit whose discards a restart or that limit separates stays allocated.

**Test.** `StoreTest.SmallDiscardsFreeAUnitUnlessAWriteIntervenes` and tests/integration/disks/test_disk_space.py.
