# A huge required capacity made a server flood its own disk

**Found by** a reader of the code, as a lead.

**Symptom.** One poll made the server send 256 probe writes of 256 KiB at once. On a disk of 20 MiB/s, that is a queue of over 3 s ahead of every guest.

**Cause.** The probe derived its concurrency from the rate that the host had asked for.

**Fix.** Beyond its first eight writes, a probe obeys the device window, which grows only with completions.

**Test.** `StreamTest.HugeRequiredCapacityCausesNoLongQueue`.
