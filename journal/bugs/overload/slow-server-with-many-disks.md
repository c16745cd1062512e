# A server whose 24 disks were all slow was never ejected

**Found by** an independent model tester of waits.

**Symptom.** Each disk had 3% of its peer's bandwidth. Nothing was ejected, and guests waited 5.8 s.

**Cause.** Saturated disks may share one limit, so each reported their sum as its capacity. One peer disk had to show 96 times the slow disk's rate.

**Fix.** A second proof holds whether or not the limit is shared: the peer's disk shows four times the slow disk's rate, and the peer's server four times the sum. The peer probes for that lower rate once it has failed or declined the sum.

Traces showed three gaps in the first version. The disks' probes overlap only in part, so the server now keeps its best total for 4 s. One disk's failed probe made the others decline theirs. And a probe for the sum that failed late blocked the next probe for 2 s.

If the peers were spread over lightly loaded servers, none showed four times the sum, and guests waited 6 s. A peer disk that has shown its own part now asks all disks of its server to probe for theirs.

**Late ejection**, found by CI on a machine with slower cores: a guest waited 2,146 ms. On two cores, the test waited 3.6 to 8.7 s. Traces showed six causes.

- Each peer disk first probed for the whole sum, which failed after 250 ms and made its server lag. It now starts with its own part, at once, and counts the guests' operations towards it.
- A server that lagged by over 100 ms reported no capacity. It now divides the delivered rate by the time in which the device certainly had work.
- A peer that lagged was never faster. It now is while it also completes twice the real writes.
- One pause of 150 ms of the peer's thread failed its probe, and the next was due 2 s later. A probe now leaves out the time in which its thread did not run (`SlowServerTest.LagOfBothServersHidesNoSlowDisks`).
- A window of one or two large writes hid the saturation for up to 400 ms, which cost the confirmation twice that. A measurement now stands for 1 s while requests wait. Keeping it for devices with a long latency too ejected replicas behind a foreign queue.
- A confirmed lack of capacity waited until 1.6 s. It now ejects at 1.3 s, unless the peer has a queue too.

Two cores that run much slower than usual cannot serve this load at all: without any slow disk, guests then waited 2.5 s. Later traces agree. On two free cores, six of six runs passed. With one to three busy loops beside them, eight of eight waited 7 to 10 s: the peer's server lagged by 200 to 1,200 ms, and nearly always had a queue itself. An earlier ejection would then favour a replica that cannot keep up either, so the rule stays.

**Limit.** The slow disks stay if the peer's whole server lacks four times their sum. Inferring independence from the order of completions was rejected on paper, since a controller need not serve its disks in order.

**Test.** tests/unit/overload/slow_server_test.cc, and `test_server_whose_disks_are_all_slow_is_ejected` in tests/integration/overload/test_overloaded_servers.py.
