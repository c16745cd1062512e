# Two VMs that connected to both hosts at once were both admitted

**Found by** an independent model tester of the client guards.

**Symptom.** Two simultaneous hot plugs succeeded within five attempts, and both VMs wrote. Release 3.0.0 does the same.

**Cause.** Each host answered the other's exchange while its own VM still waited for one, and did not count that VM.

**Fix.** A new VM counts from before its exchange starts.

**Test.** `test_vms_that_connect_to_both_hosts_at_once_are_not_both_admitted`.

**Cost.** Both VMs can be refused, as in 6 of 20 simultaneous attempts.
