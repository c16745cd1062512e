# A UEFI guest could not load a boot image over 32 MiB from a vhost-user disk

**Found by** an independent model tester of the clients.

**Symptom.** OVMF stayed in the firmware. The same volume booted over NBD.

**Cause.** OVMF ignores the advertised segment size, and the daemon failed requests over 32 MiB.

**Fix.** Such a request runs as consecutive parts of 32 MiB, so the memory bounds hold.

**Test.** `tests/integration/guests/test_guest_limits.py`: `test_vhost_user_request_may_exceed_the_advertised_size`.
