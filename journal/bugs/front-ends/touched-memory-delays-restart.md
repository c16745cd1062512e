# A host daemon's restart took longer with the guest memory that it had touched

**Found by** an independent model tester of the clients.

**Symptom.** With 24 GiB of touched vhost-user guest memory, guests waited 4–7 s for a restart.

**Cause.** The kernel unmaps each page before it releases the locks and reports the exit.

**Rejected.** Releasing the locks first helps no crash, and systemd still waits for the exit.

**Fix.** A thread drops the page table entries of all guest mappings whenever they cover over 2 GiB, which takes up to 0.6 s to unmap. With 8 GiB touched, the stop took 0.24 s instead of 1.05 s. The cost is a page fault for each page of a larger working set: repeated reads into 8 GiB took 5.4 µs of the daemon's CPU time per 4 KiB instead of 2.3–2.9 µs, on a busy machine.

**Test.** `SharedMappingTest.TouchedPagesBeyondTheLimitLeaveThePageTable`.
