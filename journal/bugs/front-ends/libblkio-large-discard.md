# libblkio got EIO for a discard over 1 GiB

**Found by** an independent model tester of the clients.

**Symptom.** `qemu-io` with libblkio failed a large discard or write-zeroes.

**Cause.** The device enforced its advertised limit, which this client ignores.

**Fix.** It still advertises 1 GiB, but accepts 4 GiB.

**Test.** `tests/integration/guests/test_client_isolation.py`: `test_libblkio_zeroes_more_than_the_advertised_length`.
