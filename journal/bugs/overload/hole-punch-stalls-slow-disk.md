# A hole punch could stall a slow disk

**Found by** a model review of the code. No stall was reproduced on a real device.

**Symptom.** A file system blocks all I/O to a file while it waits for the operations in flight and punches a hole. At 300 ms per operation, that exceeds the stall timeout.

**Cause.** The trimmer limited its share of the time, but started 8 MiB at any latency.

**Fix.** It first times one durable write, and waits 5 s if that takes over 50 ms. It starts with one extent, and doubles that only while a punch is as fast. Cost: a disk that is always slower returns no space to its file system.

**Test.** `StoreTest.SlowDiskGetsNoHolePunchUntilItIsFast`.
