# Any certificate holder could make a daemon buffer gigabytes

**Found by** a model tester, as a lead from the code.

**Symptom.** Two requests of 200 MiB from a host, both refused for its role, took 1.2 GiB on a server.

**Cause.** gRPC receives and parses a request before the handler checks the role, and had no memory quota.

**Fix.** Requests are limited to 16 MiB. That alone bounds nothing, since gRPC 1.51 checks the size only after it has buffered the message, so each gRPC server also has a quota, beyond which it cancels calls. Six requests of 250 MiB then took 368 MiB on a server. A controller's quota is 4 GiB, because gRPC also counts up to 1 MiB of spare buffers per connection; so there the bug is only bounded.

**Test.** `tests/integration/cases/test_rpc_message_size.py`; its controller case is expected to fail.
