# A detach took a silent host for an unused one

**Found by** independent model testers.

**Symptom.** `volume detach` removed a mounted device while its host's check timed out behind another device's resize, or while the standby's daemon was down. Cinder deleted a volume whose client was on a silent standby.

**Cause.** A failed call counted as an empty status, and only an owner had to answer. The check also waited for the driver's netlink mutex.

**Fix.** Every detached host must answer, and its check no longer calls the driver. `--host STANDBY` is exempt if that has no device and the owner has a client.

**Test.** `test_detach_passes_a_silent_standby_only_if_the_owner_keeps_the_client`, and `check_missed_detach_of_standby` in `test_kernel_block_device`.

**Cost.** The other detaches of a dead standby need `--force`.
