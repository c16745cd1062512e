# A resync on a host without CPU time

## Problem

At 85% of the capacity, the old overload control had waited 4 s with limited servers, and 13 s with limited hosts. The new one had one run of each. Five runs each of
`bench/saturation.py --load-factors 0.85 --metadata-factor 0.25 --max-capacity-seconds 12 --steady-seconds 6`, side by side on five cores:

| Resource | Longest wait, s |
| --- | --- |
| `server-cpu` | 0.63, 0.60, 0.56, 0.57, 0.60 |
| `host-cpu` | 0.90, 0.82, **2.5**, **3.8**, **6.4** |

A server that lags gives background traffic a sixteenth. A host had no such rule, and kept 64 copies per volume outstanding beside the backlog of the freeze. A profile showed no single expensive function.

## Options

| Signal | Result |
| --- | --- |
| The thread's wait for a CPU, from the kernel | Not built. It is also high on a busy hypervisor whose guests are served in time, where a slow resync only adds risk. |
| The host's queue delay for a replica | Not built. It omits the requests that wait in the guest's socket. |
| **Every iteration for 100 ms has left a socket with more to transfer** | The event loop already knew that, for its batching. |

While the signal holds, each resync runs one copy at a time. That needs no timer and no rate, and always makes progress. If the resync itself fills the thread, the backlog ends at once and the window reopens.

## Result

Five pairs of runs, each pair at the same time, with `--max-capacity-seconds 10 --steady-seconds 4`.

| | Longest wait in the resync, s | Healed, s |
| --- | --- | --- |
| Before | 1.9, **3.5**, **2.2**, 1.9, 1.3 | 7, 14, 10, 9, 8 |
| One copy at a time | 0.6, **3.1**, 0.5, 1.8, **2.1** | 6, 10, 6, 13, 14 |

**Five of five is missed,** and the gain is within reach of the noise. In the second pair, the machine slowed down after the capacity was measured, and both builds waited over 2.5 s before any fault.

A trace at 90% showed that the signal holds throughout, and that the copies fall to 30-450 per second, beside about 14,000 guest requests on four hosts. The backlog still lasts, so the copies are not the rest.
In the profile of a resync, the dirty map's updates for guest writes take 4%, and the threads for status calls about 7%, of a host that has 0.15 cores. The benchmark polls the status twice per second.
