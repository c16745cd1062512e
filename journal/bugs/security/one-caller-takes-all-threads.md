# One certificate holder could take all of a daemon's threads and descriptors

**Found by** a model developer, from the code, while the memory of requests was being limited.

**Symptom.** In a unit test, one host's blocked calls took every thread of a gRPC server, and another host's call failed with `RESOURCE_EXHAUSTED`.

**Cause.** gRPC limits only the total number of threads. Nothing counted the connections of a caller, on either port.

**Fix.** A host or server gets half of the threads that the others leave free. A fixed half let two certificates take all. gRPC's global callbacks count a call until its reply is sent, since a caller that reads nothing blocks the thread there. A further call is cancelled, and the role check ends its handler. `RequestMeter` charges 16 KiB for each gRPC connection, which allows 4,096. `AccessControl` allows 16,384 data connections for each host.

**Rejected.** A fixed limit of 256 calls is too low for a controller: a host abandons a handover call after 2 s and repeats it, while the first one still waits for a frozen peer. Controllers and administrators get no call limit, since they may stop any volume anyway.

**Not covered.** Each stolen certificate still halves the free threads, so about ten leave none for other nodes. Connections without a certificate to a gRPC port last until gRPC's handshake timeout.

**Tests.** `RpcTest.HostsCannotTakeAllThreads`, `RequestMeterTest.LimitsTheIdleConnectionsOfACaller` and `AccessControlTest.LimitsTheDataConnectionsOfEachHost`.
