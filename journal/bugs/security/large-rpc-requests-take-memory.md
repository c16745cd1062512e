# Any certificate holder could make a daemon buffer gigabytes

**Found by** a model tester, as a lead from the code.

**Symptom.** Two requests of 200 MiB from a host, both refused for its role, took 1.2 GiB on a server.

**Cause.** gRPC receives and parses a request before the handler checks the role, and had no memory quota.

**First attempt.** A size limit of 16 MiB bounds nothing, since gRPC 1.51 checks the size only after it has buffered the message. A quota for each gRPC server does, but it cancels the calls of any caller, and a controller's must be 4 GiB, because gRPC counts up to 1 MiB of spare buffers per connection.

**Fix.** `RequestMeter` reads the HTTP/2 frame headers as gRPC decrypts them, and counts the bytes of incomplete requests for each role and name. Beyond 64 MiB, that caller's connection is closed. It overrides `SSL_read`, since gRPC has no hook there. The quota remains for the sum of all callers.

The first limits, 32 MiB and 16 KiB per call, closed the connection of a client that started over 2,048 small calls at once, as an independent model tester found. The limit is now about 16,000 calls, eight times what a controller runs at once.

**Rejected.** A check of the role before the request is read leaves every method that the role may call. TCP's byte counters cannot tell a slow, endless request from a long series of small ones. Terminating TLS outside gRPC would replace the authentication of all control traffic.

**Test.** `tests/integration/security/test_daemon_input.py`, and `tests/unit/service/request_meter_test.cc`.
