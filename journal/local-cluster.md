# The local cluster

Tests run many clusters at once on one machine, some with 400 hosts, and users run them without root. All figures are
from a shared 32-core VM under other load.

## Addresses

A stopped cluster must get its ports back, so a port that is free now is not enough.

| Option | Result |
| --- | --- |
| Bind port 0 and record it | Not built: a stopped node's port goes to the next outgoing connection. |
| A registry of port ranges in /tmp | Not built: it needs cleanup, and sharing between users. |
| A random address in 127.0.0.0/8 per cluster | Chosen. Two clusters draw the same one once in 16 million, and also need overlapping random ports to collide. |

Outgoing connections still come from 127.0.0.1, and etcd checks that against a peer's certificate, which therefore
lists both addresses.

## Partitions

Firewall rules need root and can outlive a crashed test. A network namespace would hide the metrics and the dashboard
from other programs. So nodes advertise the ports of a relay. It finds the sender of a connection through `sock_diag`
and `/proc/PID/fd`, which leaves the daemons without any test hook.

Median of 4 KiB writes at depth 1, memory-backed disks, three alternating runs:

| Cluster | µs |
| --- | --- |
| Default | 193, 236, 162 |
| `--enable-partitions` | 328, 377, 287 |
| `--enable-power-loss` | 197, 231, 156 |

The relay costs 1.6 to 1.8 times the latency, so it is off by default. The volatile cache was expected to show too, but
its second disk round is free in memory. It stays off so that benchmarks use the production disk path.

The relay differs from a real partition in two ways. `connect` succeeds and the silence starts afterwards. In a one-way
partition the open direction keeps flowing, where real TCP would stall without its acknowledgements.

## Threads

An idle host had 46 threads, 32 of them a pool that gRPC sizes by the core count. They looked harmless: 0.2% of a core
and 6 MB of anonymous memory for the whole daemon. But 400 hosts then take 18,000 of the 32,768 process ids, and `fork`
failed in an unrelated test while large clusters ran. gRPC 1.51 has no setting for the pool, so `service/rpc.cc`
overrides the function that reports the core count. A host now has 19 threads.

## Start time

`cluster up` took 1.4 s with 3 servers, 1.6 s with 20, and 4.8 s with 20 servers and 400 hosts (one run each). With 20
servers the directory holds 124 MB. `sidewinder --version` takes 26 ms, nearly all in the kernel and the dynamic loader.

## Keys that a local cluster sets, and a deployed one does not by default

These defaults were chosen for safety, and not by measurement.

| Key | Why it is off by default |
| --- | --- |
| `create_disk_size` | A mistyped path or an unmounted file system would become a new, empty disk instead of an error. |
| `metrics_address` | The endpoint speaks plain HTTP without authentication, so the operator must choose who can reach it. |
| `dashboard_address` | The page speaks plain HTTP, and shows the names of all volumes and nodes. |
