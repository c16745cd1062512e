# A server whose 24 disks were all slow was never ejected

**Found by** an independent model tester of waits.

**Symptom.** Each disk had 3% of its peer's bandwidth. Nothing was ejected, and guests waited 5.8 s.

**Cause.** Saturated disks may share one limit, so each reported their sum as its capacity. One peer disk had to show 96 times the slow disk's rate.

**Fix.** A second proof holds whether or not the limit is shared: the peer's disk shows four times the slow disk's rate, and the peer's server four times the sum. The peer probes for that lower rate once it has failed or declined the sum.

Traces showed three gaps in the first version. The disks' probes overlap only in part, so the server now keeps its best total for 4 s. One disk's failed probe made the others decline theirs. And a probe for the sum that failed late blocked the next probe for 2 s.

If the peers were spread over lightly loaded servers, none showed four times the sum, and guests waited 6 s. A peer disk that has shown its own part now asks all disks of its server to probe for theirs.

**Limit.** The slow disks stay if the peer's whole server lacks four times their sum. Inferring independence from the order of completions was rejected on paper, since a controller need not serve its disks in order.

**Test.** tests/unit/overload/slow_server_test.cc, and `test_server_whose_disks_are_all_slow_is_ejected` in tests/integration/cases/test_overloaded_servers.py.
