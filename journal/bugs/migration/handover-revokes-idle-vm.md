# A handover revokes an idle VM although no other client has connected

**Found by** an independent model tester, on real processes of release 3.0.0.

**Symptom.** The volume of an idle NBD VM was detached, attached again, and handed over to a standby. The host then refused the VM permanently.

**Cause.** `GuestSockets::Listen` revokes every absent client from before `return_sequence` when the host becomes the standby, whether or not the peer has
written.

**Fix.** Open; none has been tried.

**Test.** `test_idle_vm_keeps_its_disk_after_a_reattach_and_a_handover`, an expected failure.
