# A re-plugged vhost-user disk used a memory module that had been removed

**Found by** an independent model tester of the clients.

**Symptom.** After `device_del`, the replacement of a DIMM and `device_add` with the same chardev, a write stored the old DIMM's bytes.

**Cause.** QEMU keeps the connection, and the new device adds all regions without removing any. The session kept the old ones, and used the first match.

**Fix.** `SET_OWNER`, which starts each device's initialization, empties the memory table.

**Test.** `tests/integration/guests/test_memory_hotplug.py`.
