# A large NBD request starved among busy connections

**Found by** an independent model tester of the clients.

**Symptom.** A read of 32 MiB took 18.8 s, until the other load ended.

**Cause.** Smaller requests took each released part of the shared memory first.

**Fix.** The last 32 MiB are reserved for connections that hold no shared memory, in the order of their requests.

**Test.** `tests/integration/guests/test_client_isolation.py`: `test_large_request_is_admitted_among_busy_connections`.
