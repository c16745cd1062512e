# A host daemon's restart took longer with the guest memory that it had touched

**Found by** an independent model tester of the clients.

**Symptom.** With 24 GiB of touched vhost-user guest memory, guests waited 4–7 s for a restart.

**Cause.** The kernel unmaps each page before it releases the locks and reports the exit.

**Rejected.** Releasing the locks first helps no crash, and systemd still waits for the exit.

**Fix.** A thread drops the page table entries of all guest mappings whenever they cover over 1 GiB. With 8 GiB touched, the stop took 0.16 s instead of 0.9 s. The cost is a page fault for each page beyond that: a second pass of reads into 8 GiB took 13.6 s, almost as long as the first.

**Test.** `SharedMappingTest.TouchedPagesBeyondTheLimitLeaveThePageTable`.
