# A server with half of its peer's CPU time lost all 45 replicas

**Found by** the developers. An unrelated change shifted the simulator's random numbers, and `LaggingServerWithHalfTheCpuStays` missed a target. Ten seeds of it were then run.

**Symptom.** Eight of them ejected the slower server at 1.3 s, for a lack of capacity. The test's own seed was one of the other two.

**Cause.** At the start of the overload, that server's first load report took over 800 ms. The host compared the peer with the last report, which did not exist or was from an earlier overload, and so with a rate of zero.

**Fix.** Only a report of the last 2 s is evidence of a backlog on a link or a CPU. None of the ten seeds ejects now. Cost: a server that sends no report is not probed or ejected for its capacity, which leaves the request deadline and the stall rule.

**Still open.** One of the ten seeds has a busy volume wait 2.2 s, against a target of 2 s. And one run ejected the slower server at `request_deadline` while its backlog drained: a volume with under 2 MiB outstanding does that once the peer no longer lags.

**Test.** `OverloadTest.MissingReportShowsNoLackOfCapacity`.
