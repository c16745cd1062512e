# The measurements of release 3.0.0

[The manual](../docs/performance.md#method) has the method and the figures. This page says which commit each is of, and lists the runs that it does not show.
Each series had a fresh machine. The code still changed between them.

| Series | Commit | Benchmarks |
| --- | --- | --- |
| 1 | 7855c914 | The mass freeze with and without snapshots, `host_restart.py`, `server_restart.py`, `fleet_scale.py` without racks, one pair of `device_capacity.py` |
| 2 | 01ff0d9b | `cpu_cost.py`, two pairs of `device_capacity.py`, one full `burst.py` |
| 3 | ef37b3e1 | Three pairs of `burst.py` and one full run, `resync_storm.py`, `partial_stall.py`, `host_daemon.py` |
| 4 | 173d5e1f | `fleet_scale.py`, the cold cases of `full_volumes.py` |
| 5 | 586cfdd8 | The cached cases of `full_volumes.py`, `bulk_copy.py`, `volume_operations.py` |
| 6 | 7a54eb70 | Three runs of `burst.py`, on a machine that built the code at half the speed of the others |
| 7 | 7a54eb70 | `burst.py`, the mass freeze on tmpfs and on the nearly saturated device |

`saturation.py`, `quorum_reads.py` and the idle variants of the burst on a quiet machine were not run on the last code, for lack of time.

## The burst

| Series | Program | Withheld cores | Longest wait, s: both sides; one side; constant; pauses | Ejections |
| --- | --- | --- | --- | --- |
| 2 | 01ff0d9b, full length | 0.3-3.8 | 6.8; 1.8; 6.6; 6.4 | 0 |
| 3 | bb4060c, three runs | 0-0.6 | 1.3-1.4; 1.0; 1.1-1.3; 1.3-1.7 | 0 |
| 3 | ef37b3e1, alternating with those | 0-1.3 | 1.1-2.0; 1.0-3.1; 6.3-6.9; 1.5-3.5 | 0 |
| 3 | ef37b3e1, full length | 7-14 | 16.2; 7.3; 10.7; 9.6 | 12 |
| 6 | 7a54eb70, three runs | 2-7 | 8.2-12.5 in all | 0 |
| 7 | 7a54eb70, two runs | 0 | 1.1-1.3; 1.0; 6.5-6.8; 1.3-1.4 | 0 |
| 7 | bb4060c, between those | 0 | 1.1; 1.0; 1.1; 1.4 | 0 |
| 7 | 7a54eb70 | 11-14 | 8.6; 7.4; 10.2; 6.4 | 0 |

A variant ends once a request has waited 5 s, so longer waits are lower bounds. No run reached the 10 million writes of the full length.

The failure of series 2 looked like withheld CPU time. Only the alternating runs of series 3 showed a regression, 20 minutes later. Series 6 repeated the mistake: without bb4060c beside it, it says nothing about the code.

[The change to checkpoints](write-back-window.md) came between series 3 and 7. After it, the variants with tails kept the 2 s on a quiet machine, but the constant 300 ms still failed within 5 s.
That variant ran third here, so its journals were already in use. Whether that is why `test_slow_disks.py` misses the failure was not tested.

## Other runs

| Benchmark | Result |
| --- | --- |
| Mass freeze on tmpfs, series 1 | Longest write 573 ms, read 31 ms, healthy after 2.5 s |
| The same with snapshots | 14.3 GiB of resync, against 2.3 GiB in the resync storm. All snapshots were ready 58 s after the volumes. One read took 86 ms before the freeze. |
| `device_capacity.py`, k IOPS | Series 1: 11.4 against 19.5 for bb4060c. Series 2: 13.0 and 20.2, against 15.2 and 19.0. Write-back took one device operation per request, the journal 0.3, reads 0.3 and probes 0.1. |
| The same beyond the checksum caches | Did not finish in 150 s |
| Mass freeze on the nearly saturated device | All 8 false ejections were for no disk progress. The second run also started two automatic moves. Both ran with `--heal-timeout-seconds 45`. bb4060c did not run beside them. |
| `fleet_scale.py`, series 1, without moves | Created and attached in 66 s; `status` in 0.3 s |
