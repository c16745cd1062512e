# A downgraded host served an export as a writable volume

**Found by** an independent model tester.

**Symptom.** After a restart with 2.0.1, an export was writable, and ended with its change bitmap.

**Cause.** That release ignores `export_source`. Neither the state file's version nor the controller stopped it.

**Fix.** An export's state file has version 2, which 2.0.1 refuses, and a controller sends no export to such a host.

**Test.** `test_downgraded_host_serves_no_export`.
