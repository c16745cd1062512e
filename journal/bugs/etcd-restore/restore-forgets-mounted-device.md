# After a restore, a detach removed a mounted block device

**Found by** an independent model tester of the operator's tools.

**Symptom.** A volume got a block device after the snapshot, and its host's daemon was paused while the restore was verified. The device kept working, but `device_path` was empty. `volume detach` then succeeded without `--force`, and
the mounted file system lost an unwritten file.

**Cause.** Only a host that answers the verification gets back into `device_hosts` (`RaiseClientSequences`), and no later heartbeat adds it. `CheckDevicesUnmounted` asks only the hosts in that list.

**Fix.** A detach asks every host that it removes.

**Still open.** `device_path` stays empty, since no heartbeat restores the entry. That was not tried.

**Test.** `test_restore_keeps_later_changes_of_block_devices`. Only its check of `device_path` is expected to fail.
