# A transient read error destroyed the data of a checksum page

**Found by** an independent model tester of the store.

**Symptom.** One failed read of a checksum page made 512 KiB unreadable for good. If a checkpoint met the error, the volume still showed as healthy, and the loss of the peer lost the data.

**Cause.** The bad block layer returned poison with an OK status. The checksum cache took it for the page, and checkpoints wrote it over the intact page.

**Fix.** A read error now has its own variant of poison, which is never cached or stored. The changes of such a page stay in the checksum log, which became a ring for that (disk format 3), and are retried every 5 s. The server reports the range to the host and the controller. The same mistake gave checksums to unreadable format 1 data. A first version relied on a scheduled scrub for the repair; in 2 of 1,500 seeds a move then never ended, so the host now repairs the range at once.

**Test.** `DamageTest.UnreadableChecksumPageIsNeitherCachedNorOverwritten`, and the first two tests of tests/integration/disks/test_media_faults.py.
