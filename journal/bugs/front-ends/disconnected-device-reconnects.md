# A mounted device keeps working after another program has disconnected it

**Found by** an independent model tester, on real processes of release 3.0.0.

**Symptom.** On Linux 6.1, `qemu-nbd -d` disconnected a device with a mounted ext4. A later `fsync` of a file that had been written before succeeded, and after
a remount its content was gone. On Linux 6.12 the device failed as documented.

**Cause.** The kernel drops the dirty pages, but keeps the configuration of a mounted device. The session only closes at `NBD_CMD_DISC`, so `DeviceMapping`
reconnects the same device.

**Fix.** The kernel's `NBD_CMD_DISC` revokes the device.

**Still open** if the daemon is down at that moment. The message is then lost, and no attribute in sysfs is known to show the disconnect.

**Test.** `test_fsync_fails_after_another_program_disconnects_a_mounted_device`. Its case with `is_daemon_down` is an expected failure.
