# A superseded block device failed all writes permanently

**Found by** an independent model tester.

**Symptom.** A destination's device whose waiting write the source had superseded was never replaced, although the volume was healthy.

**Cause.** A superseded client may write again once it disconnects, which a device never does.

**Fix.** The host replaces a superseded device, also one that an earlier daemon has left.

**Test.** `check_superseded_destination` in `test_kernel_block_device`.
