# A vhost-user guest that was saved during a resize keeps the old size (open for QEMU 7.2)

**Found by** an independent model tester of the clients.

**Symptom.** After `virsh managedsave`, `volume resize` and a start, the guest got no configuration interrupt.

**Cause.** The restored QEMU reads the new size when it starts, and QEMU 7.2 interrupts its guest only for a change of the size that it has read. The [fix for migrations](paused-guest-misses-resize.md) takes the old size from the other host, and a restore has none.

**Fix.** A new QEMU that starts a used queue outside a migration gets a configuration change, as after a reconnect. QEMU 10.0 then interrupts its guest.

**Not fixed for QEMU 7.2,** which ignores that message. It reads the size before any message tells a restore from a boot, and the save of a paused VM sends the daemon nothing. Giving each new QEMU the last guest's size first would show the old size to every VM that boots after a resize, and a detach would lose it.

**Test.** `test_restored_guest_sees_a_resize_since_its_save` in tests/integration/guests/test_vhost_user.py, an expected failure with QEMU 7.2.

**Regression.** Another change of the same function dropped the fix. The full CI showed it, and it was restored.
