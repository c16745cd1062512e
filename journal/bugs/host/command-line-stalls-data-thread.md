# A client's memory lock stalled the host's other volumes

**Found by** an independent model tester.

**Symptom.** Writes waited 5 s while a client of another volume connected and populated its memory.

**Cause.** The data thread read `/proc/PID/cmdline`, which waits for the lock of that process's memory map.

**Fix.** A thread pool reads it, once per use. The registry's file stores the result, so a restart reads it only for the records of an earlier release.

**Test.** `test_client_whose_command_line_blocks_delays_no_other_client`.
