# The saturation grid before the redesign

[`bench/saturation.py`](../bench/README.md#saturation) on eight cores of a busy virtual machine, with up to three resources side by side on two to four cores each. Run 1 is 2.0.1 with the
accounting by purpose, and run 2 is the released bb4060c. These are all the runs at full size: two per resource, where the requirement asks for five. No read was wrong.

Both used `--max-capacity-seconds 60 --heal-timeout-seconds 60 --steady-seconds 8`. Bold figures fail.

| Resource | Run | C; without the frozen server | 0.85 C: longest wait, s | healed, s | 2 C: worst goodput ÷ C | false ejections | quiet wait, s | healed, s | 0.5 C after: p50; p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `disk` | 1 | 10,157; 12,216 | 0.55 | 3.3 | 1.57 | **8** | 0.59 | **over 60** | 6; 15 |
| | 2 | 8,395; 7,723 | 0.57 | 5.0 | 1.66 | **1** | 0.55 | **over 60** | 5; 14 |
| `loop-device` | 1 | 9,950; 24,681 | 0.66 | 6.8 | 1.58 | **18** | **6.6** | **over 60** | **86; 1,191** |
| | 2 | 9,304; 23,936 | 0.60 | 5.4 | 1.72 | **11** | **7.8** | **over 60** | **127; 1,762** |
| `real-disk` | 1 | 19,043; 36,721 | 0.54 | 4.6 | 1.40 | **7** | **6.6** | **over 60** | 5; **136** |
| | 2 | 22,732; 44,058 | 0.60 | 7.8 | **0.55** | **1** | **10.2** | 2.1 | 3; 92 |
| `server-cpu` | 1 | 16,068; 10,926 | 0.81 | 3.8 | **0.84** | 0 | 1.0 | **over 60** | 12; 124 |
| | 2 | 13,157; 12,646 | **3.8** | 11.0 | 1.04 | 0 | 0.83 | **over 60** | 3; 52 |
| `host-cpu` | 1 | 20,981; 18,841 | 0.84 | 9.4 | 1.31 | 0 | 1.3 | **over 60** | 5; 26 |
| | 2 | 20,298; 21,817 | **13.3** | **over 60** | 1.41 | 0 | 1.2 | **over 60** | 5; 39 |
| `link` | 1 | 8,485; 8,733 | 0.62 | 19.5 | 0.98 | 0 | 1.1 | **over 60** | 3; 22 |
| | 2 | 8,198; 8,633 | 0.69 | 20.1 | 1.02 | **1** | 1.1 | **over 60** | 1; 10 |

No run had a false ejection at 0.85 C. Run 2 of `loop-device` had **one** while C was measured. Of all 48, 46 were for a write "outside any queue", and two for a lack of capacity.

![The longest wait and the goodput against the load](saturation-baseline.png)

## Device operations per request

Run 1, while C was measured. The least is 1.65: two per write and one per read.

| Resource | All | Write-back | Checksum page reads; writes | Journal | Guest reads | Markers |
| --- | --- | --- | --- | --- | --- | --- |
| `disk` | 3.5 | 0.97 | 1.00; 0.45 | 0.61 | 0.28 | 0.05 |
| `loop-device` | 2.3 | 0.83 | 0.60; 0.28 | 0.23 | 0.28 | 0.03 |
| `real-disk` | 2.8 | 1.08 | 0.71; 0.32 | 0.22 | 0.31 | 0.07 |

**Checksum pages are 37-41% of all operations.** They come in passes: on `disk`, requests waited up to 2.3 s with no fault, although the load was held to a mean backlog of 100 ms. Between passes,
the same disks served twice C for 8 s with a p99 of 106 ms.

## What these runs do not show

- **The passes at 0.85 C are too easy.** The steady phase lasted 8 s, and a cycle of passes 12-30 s. The benchmark now runs that phase for as long as it measures C, and the grid has not been repeated since.
- **"Over 60" at 2 C is no proof of a resync without end.** Copying 4 s of writes with 5% of the capacity takes about 80 s. The default timeout is 120 s. But in run 1, copies were only 0.5-3.6% of the device operations.
- **C is low for `disk`**, because a pass on one disk slows the load of all. That is why goodput at 2 C exceeds it by far. A longer backlog would trigger today's probes and ejections inside the measurement.
- The failures at 0.85 C are both in the resync of a limited CPU, and are not diagnosed. Probably the resync takes more than its guaranteed share of that CPU, since nothing makes it yield there.
- The resync of 2.1 s is not explained. Both replicas were seconds late in that run, so the freeze probably ejected few.

## Choices

| Question | Choice | Rejected |
| --- | --- | --- |
| How to find C | Adjust an open loop's rate to keep a short backlog | A closed loop per volume, which moves traffic to idle disks. A bisection, which needs several whole cycles per step. |
| Metadata beyond the caches | 32 KiB in each extent: 512 MiB per disk for twice the cache | Dense data, which needs 8 GiB per disk |
| The backlog of 2 C | Discard what the generator has not sent | Draining it all, which takes longer than the overload |
| The purpose of an operation | From its area of the disk and its traffic class, below the store | A parameter through every layer of the store. It would also separate membership records from confirmations. |
