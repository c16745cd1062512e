# A detach missed a device's mounts and writers

**Found by** an independent model tester, and the manual for a QEMU or a container.

**Symptom.** Under the packaged unit, `volume detach` removed a device that was mounted below `/home`. It also removed one that a container had mounted or a QEMU had open. Their unwritten pages were lost.

**Cause.** The host read only its own mount namespace, from which `ProtectHome` removes those mounts.

**Fix.** A child process opens the device exclusively and writes its dirty pages back, and the daemon searches `/proc` for writers. [client-guards.md](../../client-guards.md) has the options.

**Test.** `check_detach_guard` in `test_kernel_block_device`.

**Cost.** The package grants `CAP_SYS_PTRACE`. A device on a stalled volume can need `--force`.
