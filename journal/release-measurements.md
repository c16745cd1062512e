# The measurements of release 3.0.0

[The manual](../docs/performance.md#method) has the method and the figures. This page says which commit each is of, and lists the runs that it does not show.
Each series had a fresh machine. The code still changed between them.

| Series | Commit | Benchmarks |
| --- | --- | --- |
| 1 | 7855c914 | The mass freeze with and without snapshots, `host_restart.py`, `server_restart.py`, `fleet_scale.py` without racks, one pair of `device_capacity.py` |
| 2 | 01ff0d9b | `cpu_cost.py`, two pairs of `device_capacity.py`, one full `burst.py` |
| 3 | ef37b3e1 | Three pairs of `burst.py` and one full run, `resync_storm.py`, `partial_stall.py`, `host_daemon.py` |
| 4 | 173d5e1f | `fleet_scale.py`, the cold cases of `full_volumes.py` |
