# A VM that reconnected wrote under a device's page cache

**Found by** an independent model tester.

**Symptom.** After a detach and an attach with `--frontend kernel-nbd`, the former VM reconnected and wrote. Buffered reads of the device returned older data.

**Cause.** A reconnect skipped the checks of a new client, and only the writes of tools were refused beside a device.

**Fix.** A device refuses every VM's connection and every process's write, and none is created while a VM uses a socket.

**Test.** `AbsentVmDoesNotReconnectBesideADevice`.
