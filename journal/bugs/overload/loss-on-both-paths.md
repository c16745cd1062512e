# Guests wait for seconds under 15% packet loss on both paths (open)

**Found by** a model developer of an earlier round, in the simulator.

**Symptom.** A volume that writes 16 KiB 300 times a second waits 5 to 8 s, and its backlog grows.

**Cause.** TCP cannot carry that load, so neither replica is healthy, and an ejection gains nothing. A local cluster confirmed it, with an MTU of 1,500 and a firewall rule that drops 15% of the data ports' packets in each direction. One run of 15 s per row:

| Retransmission timeout | Writes per second served, of 30 | Longest wait | Served, of 300 |
| --- | --- | --- | --- |
| Linux's default: at least 200 ms, doubling | 9 | 10.8 s | 8 |
| Linear for thin streams | 11 | 10.1 s | 11 |
| Linear, at least 50 ms | 28 | 1.7 s | 20 |
| Linear, at least 5 ms | 29 | 0.9 s | 76 |

**Attempt.** No setting serves the test's load. The linear timeouts alone change nothing. The 5 ms were not made a socket option: they are below a peer's delayed acknowledgements and the pauses of a busy machine, so healthy connections would time out too. That effect was not measured. An operator can set them for a lossy network.

**Test.** `LossyLinkTest.DISABLED_LossOnBothPaths`, which tests/integration/overload/test_open_overload_bugs.py runs.
