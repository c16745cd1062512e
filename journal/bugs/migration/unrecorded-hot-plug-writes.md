# A hot-plugged vhost-user disk of a replaced VM writes after an upgrade from before 2.0.1 (open)

**Found by** an independent model tester of the client guards.

**Symptom.** The VM reconnects as a new client, and repeats its write over newer data. The manual called this undetectable.

**Cause.** The daemon finds such VMs only by their command lines. Over vhost-user, the two histories differ: with QEMU 7.2, a new device sends `GET_CONFIG` before it starts a ring at index 0. A reconnect starts its ring first, at the guest's index.

**Open.** No fix was built. It needs a second admission at the first start of a ring, and must keep admitting the current VM, which reconnects in the same way.

**Test.** `test_vm_with_a_hot_plugged_disk_cannot_write_after_its_replacement` is an expected failure.
