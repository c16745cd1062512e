# A disk that libvirt 9.0 hot-plugs never reconnects (open)

**Found by** an independent model tester of the clients.

**Symptom.** After `virsh attach-device` with the printed XML, the next restart of the daemon hung the guest's disk for good.

**Cause.** libvirt 9.0 sends `"reconnect":0` in `chardev-add`, although the XML has a timeout. On QEMU's command line it passes the timeout. In libvirt's current source, one function builds both forms and passes it; the first release with that fix was not determined.

**Not fixed.** The daemon cannot make QEMU connect, and libvirt 9.0 cannot reconnect to NBD either. A fix needs the next daemon to take over the connection of a running device. The note above the printed XML and the manual now name the fault. A save and a restore of the VM start a QEMU that reconnects.

**Test.** `test_hot_plugged_disk_reconnects` in tests/integration/guests/test_guest_config.py: it passes with a save and a restore, and is an expected failure without them.

Since 3.0, [a proxy](../../vhost-user-proxy.md) keeps the connection open, and replaces the socket keeper.
