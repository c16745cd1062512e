# A scrub or move of a sparse volume blocked its host's thread for 10 s

**Found by** an independent model tester of the core.

**Symptom.** With 3 GiB of scattered 4 KiB blocks in a 500 GiB volume, guests waited 8 to 11 s without any fault.

**Cause.** `Comparison` listed and reported each of the 780,000 unallocated runs in one loop iteration.

**Fix.** It passes the unallocated blocks as one set, which its three users subtract. The longest wait during a move was then 0.04 s in one run.

**Test.** `test_scrub_of_scattered_blocks_does_not_block_the_host` in tests/integration/disks/test_comparison.py, which fails at da9f91e.
